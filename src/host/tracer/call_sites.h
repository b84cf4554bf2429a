#pragma once

// Finds the `syscall` instructions that may disturb a segment: those whose call the filter would report only
// from an executable. Each function gives the offset of the first. A false find costs only time.
// They can look for the stat family instead.

#include <functional>
#include <optional>
#include <string_view>
#include <vector>

#include "shim/memory/foreign_code.h"

namespace keyspan::tracer {

using shim::Sought;

// Any place at or after `from` with that instruction's two bytes, or npos.
size_t find_system_call_code(std::string_view code, size_t from);

// `code` starts at a function's start. Data may follow the function.
std::optional<size_t> find_call_in_function(std::string_view code, Sought sought = Sought::SegmentCalls);

// A futex call that may be a shared wait or wake, and a way to lead it elsewhere. All are offsets.
struct WaitSite {
  size_t from = 0;  // the instruction to replace by a jump; those from there to the call can run anywhere
  size_t call = 0;
  std::optional<size_t> padding;  // if there is room only for a short jump: five unused bytes in its reach

  // From 2.41, glibc has one function make every call at which a thread can be cancelled. `call` then calls
  // that.
  std::optional<size_t> maker;

  bool operator==(const WaitSite&) const = default;
};

// Unless the process has only one thread, a jump replaces only one instruction, so others may be anywhere.
// `never_returns` takes the offset that a call leads to.
std::vector<WaitSite> find_waits_in_function(std::string_view code, bool has_one_thread,
                                             const std::function<bool(size_t)>& never_returns);

// If the function ends with a call, the offset that it leads to. That one never returns.
std::optional<size_t> find_last_call(std::string_view code);

// For bytes in which nothing shows where an instruction starts.
std::optional<size_t> find_call_in_bytes(std::string_view code, Sought sought = Sought::SegmentCalls);

}  // namespace keyspan::tracer
