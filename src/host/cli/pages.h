#pragma once

#include "cli/admin_client.h"

namespace keyspan::cli {

inline constexpr std::chrono::milliseconds kBriefPatience{300};

// The cluster's lost and hot pages, each with its segment's "shmid" and "key" where the object shards answer.
// Null if the node is not serving. Page shards that take longer than `patience` are counted as silent.
Json ask_pages(const std::filesystem::path& run_dir, std::chrono::milliseconds patience);

// Prints nothing if no page is lost or hot.
void print_pages(const Json& pages);

}  // namespace keyspan::cli
