#pragma once

#include "cli/admin_client.h"

namespace keyspan::cli {

// Prints a Summary's report for a reader.
void print_profile(const Json& report);

}  // namespace keyspan::cli
