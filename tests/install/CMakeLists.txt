keyspan_pytests(install CORES 4 LONG package clone)
# It compiles Keyspan again.
set_tests_properties(install.clone PROPERTIES TIMEOUT 3600)
