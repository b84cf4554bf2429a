#pragma once

// The files of semaphores that libc has made for a program without the shim. Each stands under a claim in the
// cluster, so that no other node makes a second one. A file can outlive its claim, which ends with its key
// space, so it is marked, and each opener claims it again. A result is empty if the call may go on to the
// kernel.

#include <optional>
#include <string_view>

#include "abi/marshal.h"

namespace keyspan::shim {

// Not so in a nested namespace or a jail, where there can be no segment either.
bool names_may_span_nodes();

// Before libc gives the file at `draft` the semaphore's name.
std::optional<long> refusal_to_link(uintptr_t draft, std::string_view name);

std::optional<long> refusal_to_open(const char* path, std::string_view name);

// For a file that exists. Drops its claim unless it refuses.
std::optional<long> refusal_to_unlink(const char* path, std::string_view name);

// As semaphore_file_call, for a path that is not one of glibc's.
std::optional<long> musl_file_call(const programs::SystemCall& call, const char* path);

}  // namespace keyspan::shim
