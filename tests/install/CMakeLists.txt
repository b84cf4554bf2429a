keyspan_pytests(install)
# It compiles Keyspan again, on every core.
set_tests_properties(install.clone PROPERTIES RUN_SERIAL ON TIMEOUT 3600)
