# Copies the libraries whose versions differ between distributions, with their licences. The others, OpenSSL among
# them, stay the system's, and so get its security updates.
file(GET_RUNTIME_DEPENDENCIES EXECUTABLES ${programs} RESOLVED_DEPENDENCIES_VAR libraries
  PRE_INCLUDE_REGEXES ${bundled} PRE_EXCLUDE_REGEXES .)
foreach(library ${libraries})
  # Not from the bundle of a Keyspan that is installed here.
  cmake_path(GET library FILENAME name)
  file(REAL_PATH ${system_libraries}/${name} original)
  file(INSTALL ${original} DESTINATION ${bundle} RENAME ${name})
  execute_process(COMMAND dpkg-query --search ${original} OUTPUT_VARIABLE owner COMMAND_ERROR_IS_FATAL ANY)
  string(REGEX MATCH "^[^:]+" package ${owner})
  file(INSTALL /usr/share/doc/${package}/copyright DESTINATION /usr/share/doc/keyspan/bundled RENAME ${package})
endforeach()
