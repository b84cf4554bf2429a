find_package(PNG REQUIRED)
add_executable(imaging earth.c ipc.c job.c main.c master.c migrate.c picture.c worker.c)
target_compile_definitions(imaging PRIVATE _GNU_SOURCE)
# Without fused multiply-adds, every float operation used here is exactly rounded on any machine.
target_compile_options(imaging PRIVATE -O3 -ffp-contract=off -fno-math-errno -fwrapv)
target_link_libraries(imaging PRIVATE PNG::PNG m)

add_test(NAME imaging.bare_kernel
  COMMAND /usr/bin/python3 -B -m pytest -q -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR}/imaging_test.py)
set_tests_properties(imaging.bare_kernel PROPERTIES
  ENVIRONMENT "KEYSPAN_BUILD=${PROJECT_BINARY_DIR};PYTHONPATH=${PROJECT_SOURCE_DIR}/tools")
