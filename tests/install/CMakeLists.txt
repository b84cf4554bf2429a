keyspan_pytests(install CORES 4 LONG package)
# It compiles Keyspan again, on every core.
set_tests_properties(install.clone PROPERTIES RUN_SERIAL ON TIMEOUT 3600)
