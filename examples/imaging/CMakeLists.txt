find_package(PNG REQUIRED)
set(library ${PROJECT_SOURCE_DIR}/bench/programs/lib)
add_executable(imaging earth.c ipc.c job.c main.c master.c migrate.c picture.c worker.c ${library}/handlers.c)
target_include_directories(imaging PRIVATE ${library})
target_compile_definitions(imaging PRIVATE _GNU_SOURCE)
# Without fused multiply-adds, every float operation used here is exactly rounded on any machine.
target_compile_options(imaging PRIVATE -O3 -ffp-contract=off -fno-math-errno -fwrapv)
target_link_libraries(imaging PRIVATE PNG::PNG m)

keyspan_test(imaging.bare_kernel CORES 4 COMMAND ${PYTEST} ${CMAKE_CURRENT_SOURCE_DIR}/imaging_test.py)
