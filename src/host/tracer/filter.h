#pragma once

#include <linux/filter.h>
#include <linux/seccomp.h>

#include <optional>
#include <vector>

#include "abi/marshal.h"

namespace keyspan::tracer {

// The seccomp filter that tracer::serve needs. libseccomp could not make it: it tests a call's address.
std::vector<sock_filter> filter();

programs::SystemCall call_in(const seccomp_notif& notice);

// Without a result, the call goes on to the kernel.
void answer(int listener, const seccomp_notif& notice, std::optional<long> result);

}  // namespace keyspan::tracer
