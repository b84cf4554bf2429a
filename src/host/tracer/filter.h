#pragma once

#include <linux/filter.h>

#include <vector>

namespace keyspan::tracer {

// The seccomp filter that tracer::serve needs. libseccomp could not make it: it tests a call's address.
std::vector<sock_filter> filter();

}  // namespace keyspan::tracer
