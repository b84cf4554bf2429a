#pragma once

#include "cli/admin_client.h"

namespace keyspan::cli {

// Each node's memory budget under its name, as far as the nodes have answered.
Json memory_of(const Json& roll_call);

// A node's cell in a table: the part of its room for objects that is taken.
std::string memory_cell(const Json& memory, const Json& name);

// Shard copies that wait for room.
int64_t refused_copies(const Json& memory);

// Says nothing unless memory is short.
void print_memory(const Json& memory);

// A listed key space's use of its quota, in MB, or "-" if it has none.
std::string quota_cell(const Json& space);

}  // namespace keyspan::cli
