#pragma once

#include "programs/marshal.h"

namespace keyspan::shim {

// Makes a call for which programs::is_marshalled holds. Returns its value or -errno.
long perform(const programs::SystemCall& call);

}  // namespace keyspan::shim
