# Plain programs, which neither include nor link Keyspan's own code. They go to bin/programs.
enable_language(Fortran)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin/programs)
set(CMAKE_Fortran_MODULE_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/modules)
set_directory_properties(PROPERTIES COMPILE_OPTIONS "")
add_compile_options(-Wall -Wextra -Werror $<$<COMPILE_LANGUAGE:C>:-Wno-missing-field-initializers>
  -O3 -fopenmp-simd -fassociative-math -fno-signed-zeros -fno-trapping-math)
add_compile_definitions(_GNU_SOURCE)
add_custom_target(programs)

foreach(transport ipc net)
  add_library(programs_${transport} STATIC lib/job.c lib/trace.c lib/${transport}.c)
  target_include_directories(programs_${transport} PUBLIC lib)
  target_link_libraries(programs_${transport} PUBLIC m)
endforeach()
add_library(programs_fortran STATIC lib/job.f90)
target_link_libraries(programs_fortran PUBLIC programs_ipc)

# plain_program(LIBRARY SOURCE...) makes a program that is named after its first source.
function(plain_program library source)
  cmake_path(GET source STEM name)
  add_executable(program_${name} ${source} ${ARGN})
  set_target_properties(program_${name} PROPERTIES OUTPUT_NAME ${name})
  target_link_libraries(program_${name} PRIVATE programs_${library})
  add_dependencies(programs program_${name})
endfunction()

foreach(name transpose inversion table ring slab first_reads ping_pong)
  plain_program(ipc ${name}.c)
endforeach()
plain_program(ipc stencil.c wave.c)
plain_program(net stencil_tcp.c wave.c)
plain_program(ipc farm.c survey.c)
plain_program(net farm_tcp.c survey.c)
plain_program(ipc pipeline.c flow.c)
plain_program(net pipeline_tcp.c flow.c)
plain_program(net link_tcp.c)
plain_program(fortran stencil_fortran.f90)

keyspan_test(bench.programs CORES 4 COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run all --twins
  --binaries ${CMAKE_RUNTIME_OUTPUT_DIRECTORY} --nodes 3 --ranks-per-node 2 --size 0.003 --length 0.02 --repeats 1)
