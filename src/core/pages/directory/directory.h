#pragma once

#include <memory>

#include "model/machine.h"

namespace keyspan::pages {

// The state of one page shard: for each of its extents, the saved pages, who holds them and who waits.
std::unique_ptr<Machine> make_directory(const Birth& birth);

}  // namespace keyspan::pages
