keyspan_library(base absl::cord absl::btree absl::flat_hash_map absl::flat_hash_set absl::inlined_vector
  cereal::cereal fmt::fmt spdlog::spdlog)
