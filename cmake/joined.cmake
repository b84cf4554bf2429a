# Most of a file's compile time goes to headers that its neighbours share, so these targets compile several files
# as one unit. Their file-local names must therefore differ. The libraries of the small helper programs stay apart,
# since a joined unit would make each helper load what any of its files needs.
option(KEYSPAN_JOINED "Compile several files as one unit; OFF makes a change to one file quicker to build" ON)
set(joined
  ks_agent ks_council ks_links ks_listings ks_node ks_pager ks_pages ks_profile ks_programs ks_replication ks_sim
  ks_sysv ks_transport ks_x86 keyspan_objects keyspan-doctor keyspan-profile
  council_test links_test pager_test pages_test programs_test replication_test sysv_test
  differential history_checker history-record plain_recorder)
set_target_properties(${joined} PROPERTIES UNITY_BUILD ${KEYSPAN_JOINED})
# GCC takes an included source for a header, in which a file-local type would be a mistake.
set_property(TARGET ${joined} APPEND PROPERTY COMPILE_OPTIONS $<$<CXX_COMPILER_ID:GNU>:-Wno-subobject-linkage>)

# The simulator replaces the objects that have planted bugs, and each file of the table is as slow as a unit.
get_property(planted GLOBAL PROPERTY KEYSPAN_PLANTED_SOURCES)
set_source_files_properties(${planted} src/core/sysv/home/table.cpp src/core/sysv/home/table_codec.cpp
  TARGET_DIRECTORY ${joined} PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
