# CPack reads this once for each format.
set(scripts ${CMAKE_CURRENT_LIST_DIR}/scripts)

if(CPACK_GENERATOR STREQUAL DEB)
  set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
  set(CPACK_DEBIAN_PACKAGE_SECTION admin)
  # Ubuntu 24.04 and Debian 13 have the names that end in t64.
  string(JOIN ", " CPACK_DEBIAN_PACKAGE_DEPENDS "libc6 (>= 2.34)" libgcc-s1 "libstdc++6 (>= 11)" libsystemd0 zlib1g
    "libdw1t64 | libdw1" "libelf1t64 | libelf1" "libpng16-16t64 | libpng16-16" "libssl3t64 | libssl3")
  set(CPACK_DEBIAN_PACKAGE_SUGGESTS "iproute2, nftables")
  set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
  file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${scripts}/* ${CMAKE_CURRENT_LIST_DIR}/conffiles)
elseif(CPACK_GENERATOR STREQUAL RPM)
  set(CPACK_RPM_FILE_NAME RPM-DEFAULT)
  set(CPACK_RPM_PACKAGE_DESCRIPTION ${CPACK_PACKAGE_DESCRIPTION})
  set(CPACK_RPM_PACKAGE_REQUIRES_POST coreutils)
  set(CPACK_RPM_PACKAGE_REQUIRES_POSTUN "coreutils, findutils")
  set(CPACK_RPM_PRE_INSTALL_SCRIPT_FILE ${scripts}/preinst)
  set(CPACK_RPM_POST_INSTALL_SCRIPT_FILE ${scripts}/postinst)
  set(CPACK_RPM_PRE_UNINSTALL_SCRIPT_FILE ${scripts}/prerm)
  set(CPACK_RPM_POST_UNINSTALL_SCRIPT_FILE ${scripts}/postrm)
  file(STRINGS ${CMAKE_CURRENT_LIST_DIR}/conffiles CPACK_RPM_USER_FILELIST)
  list(TRANSFORM CPACK_RPM_USER_FILELIST PREPEND "%config(noreplace) ")
  # Other packages own these folders, some with other modes.
  set(CPACK_RPM_EXCLUDE_FROM_AUTO_FILELIST_ADDITION /etc/ssh /etc/ssh/ssh_config.d /etc/ssh/sshd_config.d /usr/sbin
    /usr/lib/systemd /usr/lib/systemd/system /usr/share/bash-completion /usr/share/bash-completion/completions
    /usr/share/man /usr/share/man/man1 /usr/share/man/man5 /usr/share/man/man8)
  set(CPACK_RPM_SPEC_MORE_DEFINE "%global __requires_exclude ${CPACK_KEYSPAN_BUNDLED}
%global __provides_exclude_from ^/usr/lib/keyspan/
%global __os_install_post %{nil}
%global _build_id_links none")
else()
  set(CPACK_PACKAGE_FILE_NAME keyspan-${CPACK_PACKAGE_VERSION}-x86_64)
  set(CPACK_SET_DESTDIR ON)
  set(CPACK_INSTALL_PREFIX /usr)
  set(CPACK_INSTALLED_DIRECTORIES ${CMAKE_CURRENT_LIST_DIR}/tarball . ${scripts} scripts)
endif()
