#pragma once

#include <memory>

#include "model/machine.h"

namespace keyspan::sysv {

// The state of one object shard: the sets, queues and segment records whose home it is.
std::unique_ptr<Machine> make_table(const Birth& birth);

}  // namespace keyspan::sysv
