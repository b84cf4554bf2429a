#pragma once

// What FUSE cannot do for a spread worker's forwarded files, and the worker's own process can. See
// abi/forwarded_files.h. Results are a call's own, or -errno.

#include <sys/uio.h>

#include <atomic>
#include <optional>
#include <span>

#include "abi/marshal.h"
#include "abi/visit.h"
#include "shim/runtime/kernel.h"

namespace keyspan::shim {

// Until the process is known to have started with none.
inline constinit std::atomic<bool> may_have_forwarded = true;

// One of these is for the program's start. The second leads the calls that libc makes by itself to the shim.
inline void expect_no_forwarded() { may_have_forwarded = false; }
void divert_libc();

bool is_forwarded(long descriptor);

// Empty unless the call is on a forwarded file, and needs the shim. None of these waits for a pipe.
std::optional<long> forwarded_call(const programs::SystemCall& call);

// A request keeps its buffer's pages from other nodes, and can fill them after its worker's stop has been
// reported. So a buffer in a segment goes through a copy, which `move` reads or writes. Empty if none does.
using Move = long(long descriptor, const iovec& copy, const void* context);
std::optional<long> through_copy(long descriptor, std::span<const iovec> parts, bool reads, Move* move,
                                 const void* context = nullptr);

// The same, for a call with a buffer or a list of them.
std::optional<long> through_copy(const programs::SystemCall& call, Move* move, const void* context = nullptr);

// The same, for a traced thread's read, readv, write or writev. The result can be a restart, for the tracer.
std::optional<long> visit_through_copy(const Visit& visit);

// The kernel tells the runner of a last close only afterwards, and an output pipe's has no flush by which to
// keep its thread. So a process waits here after whatever may have closed a forwarded pipe, or shown it that
// another process has.
void await_closes();
bool may_close_pipe(long descriptor);

// For a wrapper of libc's function, which `make` calls to close that descriptor.
template <class Make>
auto closing(long descriptor, Make make) {
  const bool is_pipe = may_close_pipe(descriptor);
  const auto result = make();
  if (is_pipe) await_closes();
  return result;
}

// For mmap: opens the real file by its path, with the same access. It says why if that cannot be done.
long open_to_map(int forwarded, int flags);
void close_real_file(int real);

// For an epoll_wait, which looks only at the pipes that it has heard of.
void catch_up_with_pipes();

// The two halves of forwarding(). A call at an offset needs the shim only once the kernel has refused it.
std::optional<long> forward_first(const programs::SystemCall& call);
bool is_refused_offset(const programs::SystemCall& call);

// For a wrapper of libc's function, which `make` calls. Returns as that does.
template <class Make>
long forwarding(const programs::SystemCall& call, Make make) {
  if (!may_have_forwarded.load(std::memory_order_relaxed)) return make();
  if (const std::optional<long> result = forward_first(call)) return to_libc(*result);
  // Another thread may put one file in the other's place meanwhile.
  const int error = errno;
  for (int tries = 8;; errno = error) {
    if (const long result = make(); result != -1 || !is_refused_offset(call) || --tries == 0) return result;
    if (const std::optional<long> result = forwarded_call(call)) return errno = error, to_libc(*result);
  }
}

template <class Function, class... Arguments>
auto forwarding(long number, Function* function, Arguments... arguments) {
  return static_cast<decltype(function(arguments...))>(
      forwarding({number, {(long)arguments...}}, [&] { return function(arguments...); }));
}

}  // namespace keyspan::shim
