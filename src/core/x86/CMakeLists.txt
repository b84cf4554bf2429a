keyspan_library(x86 ks_base absl::flat_hash_map absl::node_hash_map absl::inlined_vector absl::btree fmt::fmt Zydis)
