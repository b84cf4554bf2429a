#pragma once

#include <linux/seccomp.h>
#include <sys/syscall.h>
#include <sys/types.h>

#include <algorithm>
#include <atomic>
#include <bitset>
#include <map>

#include "abi/marshal.h"
#include "tracer/process.h"
#include "tracer/routes.h"

namespace keyspan::tracer {

// The ids that a worker from another node had there, which its tracer gives in place of this machine's. And
// the calls that its filter holds for its runner.
struct Guest {
  struct Circle {
    std::atomic<pid_t> here;  // as the tracer numbers it
    pid_t at_origin = 0;
  };

  using File = Mapping::File;

  using Streams = std::bitset<64>;

  // What a forwarded file is to the worker. These are bits. The last is no file, and every worker has it.
  enum Kind : uint8_t {
    kRegular = 1,
    kInput = 2,
    kOutput = 4,
    kFastOutput = 8,
    kTerminal = 16,
    kReadable = 32,  // beside kRegular
    kParent = 64
  };

  // From the tracer to the runner, with the listener. The runner answers it.
  struct HeldCall {
    seccomp_notif notice;
    Streams streams;
  };

  // It stores its result, at the address that becomes its twin's fourth argument.
  static constexpr int kLongSeek32 = 140;

  // A 32-bit call that is held gets the number of its 64-bit twin, and any other gets -1.
  static programs::SystemCall native_call_in(const seccomp_notif& notice);
  std::vector<int> held_32_bit_calls() const;

  static bool is_about_process(const programs::SystemCall& call);  // so it is held for the worker alone
  static bool is_poll(const programs::SystemCall& call);
  static bool is_splice(const programs::SystemCall& call);                      // or one of its kin
  static std::pair<int, int> ends_of_splice(const programs::SystemCall& call);  // its source and its sink

  void add_stream(File file, uint32_t stream, uint8_t kind);

  // A filter sees only a descriptor's number, and any number may become a copy of a forwarded file. So it
  // holds these calls on every descriptor, and the tracer lets those go that concern none.
  std::vector<Route> held_routes() const;
  bool holds(const programs::SystemCall& call) const;
  Streams streams_in(pid_t thread, const programs::SystemCall& call) const;

  pid_t pid = 0;
  std::atomic<pid_t> host_pid;
  std::atomic<pid_t> parent;
  Circle group;
  Circle session;

  // These do not change once the tracer has started.
  uint8_t kinds = kParent;
  std::map<File, std::pair<uint32_t, uint8_t>> streams;
};

// Empty if it cannot be read.
template <class Item>
std::vector<Item> peek_array(pid_t thread, uint64_t address, uint64_t count) {
  std::vector<Item> items(std::min<uint64_t>(count, 1 << 20));
  if (!peek(thread, address, items.data(), items.size() * sizeof(Item))) items.clear();
  return items;
}

// In memory that the caller shares with a tracer that it forks afterwards.
Guest& make_guest();

// Null in the tracer of a `keyspan run`.
const Guest* own_guest();

}  // namespace keyspan::tracer
