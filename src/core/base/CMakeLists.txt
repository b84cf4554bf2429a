keyspan_library(base absl::cord absl::btree absl::flat_hash_map absl::flat_hash_set absl::inlined_vector
  fmt::fmt)
# spdlog.cpp takes the place of spdlog's library.
target_compile_definitions(ks_base PUBLIC $<TARGET_PROPERTY:spdlog::spdlog,INTERFACE_COMPILE_DEFINITIONS>)
