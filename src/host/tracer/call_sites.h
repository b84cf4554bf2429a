#pragma once

// Finds the `syscall` instructions that may disturb a segment: those whose call the filter would report only
// from an executable. Each function gives the offset of the first. A false find costs only time.
// They can look for the stat family instead.

#include <optional>
#include <string_view>

#include "shim/memory/foreign_code.h"

namespace keyspan::tracer {

using shim::Sought;

// Any place at or after `from` with that instruction's two bytes, or npos.
size_t find_system_call_code(std::string_view code, size_t from);

// `code` starts at a function's start. Data may follow the function.
std::optional<size_t> find_call_in_function(std::string_view code, Sought sought = Sought::SegmentCalls);

// For bytes in which nothing shows where an instruction starts.
std::optional<size_t> find_call_in_bytes(std::string_view code, Sought sought = Sought::SegmentCalls);

}  // namespace keyspan::tracer
