# The files that depend on the prefix, which is known only when installing.
foreach(template keyspan.service ssh.service.conf sshd.conf)
  configure_file(${source}/${template} ${scratch}/${template} @ONLY)
endforeach()
file(INSTALL ${scratch}/sshd.conf DESTINATION ${CMAKE_INSTALL_PREFIX}/share/keyspan)
file(INSTALL ${scratch}/keyspan.service DESTINATION ${CMAKE_INSTALL_PREFIX}/lib/systemd/system)
foreach(unit ssh sshd)  # Debian's name, and EL's
  file(INSTALL ${scratch}/ssh.service.conf DESTINATION ${CMAKE_INSTALL_PREFIX}/lib/systemd/system/${unit}.service.d
    RENAME 00-keyspan.conf)
endforeach()

foreach(page keyspan.1 keyspan.toml.5 keyspand.8)
  string(REGEX MATCH ".$" section ${page})
  execute_process(COMMAND gzip -9nc ${source}/man/${page} OUTPUT_FILE ${scratch}/${page}.gz COMMAND_ERROR_IS_FATAL ANY)
  file(INSTALL ${scratch}/${page}.gz DESTINATION ${CMAKE_INSTALL_PREFIX}/share/man/man${section})
endforeach()

if(NOT EXISTS $ENV{DESTDIR}/etc/keyspan/keyspan.toml)
  file(INSTALL ${source}/keyspan.toml DESTINATION /etc/keyspan)
endif()

file(INSTALL ${source}/ssh-space.conf DESTINATION /etc/ssh/ssh_config.d RENAME keyspan-space.conf)
file(INSTALL ${source}/sshd-space.conf DESTINATION /etc/ssh/sshd_config.d RENAME keyspan-space.conf)

# The package leaves this to its postinst, since the site may have a script of its own.
if("$ENV{DESTDIR}" STREQUAL "" AND NOT EXISTS /etc/ssh/sshrc)
  file(MAKE_DIRECTORY /etc/ssh)
  file(CREATE_LINK ${CMAKE_INSTALL_PREFIX}/share/keyspan/sshrc /etc/ssh/sshrc SYMBOLIC)
endif()
