#pragma once

#include "cli/admin_client.h"

namespace keyspan::cli {

// The cluster's lost and hot pages, each with its segment's "shmid" and "key" where the object shards answer.
// Null if the node is not serving.
Json ask_pages(const std::filesystem::path& run_dir);

// Prints nothing if no page is lost or hot.
void print_pages(const Json& pages);

}  // namespace keyspan::cli
