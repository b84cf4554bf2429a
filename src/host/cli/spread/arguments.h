#pragma once

// Reading a system call out of the thread that waits in it.

#include <sys/types.h>
#include <sys/uio.h>

#include <algorithm>
#include <climits>
#include <vector>

#include "abi/marshal.h"
#include "tracer/process.h"

namespace keyspan::spread {

// Its number is -1 if the thread is in none. Empty while the thread runs.
std::optional<programs::SystemCall> call_of(pid_t thread);

// Empty if it cannot be read.
template <class Item>
std::vector<Item> read_array(pid_t thread, uint64_t address, uint64_t count) {
  std::vector<Item> items(std::min<uint64_t>(count, IOV_MAX));
  if (!tracer::peek(thread, address, items.data(), items.size() * sizeof(Item))) items.clear();
  return items;
}

bool is_read(const programs::SystemCall& call);
bool is_write(const programs::SystemCall& call);

// Of a call of those two kinds. The offset is empty if the call uses the file's own.
std::optional<int64_t> offset_of(const programs::SystemCall& call);
std::vector<iovec> buffers_of(pid_t thread, const programs::SystemCall& call);
uint64_t size_of(const std::vector<iovec>& buffers);

}  // namespace keyspan::spread
