#pragma once

// What a program says to the pager. The shim includes this too, so it is plain data.
//
// There are two channels. Requests that carry arguments or descriptors go over a short-lived connection to
// kSocketName, one at a time. The rest need no descriptor: the process faults on a page of its *door*, a
// small mapping that the pager guards, and the pager fills the page when it has done what that page stands
// for.

#include <cstdint>

namespace keyspan::pager {

inline constexpr char kSocketName[] = "pager.sock";

// A segment's memfd is named this, followed by the key as 8 hex digits.
inline constexpr char kFilePrefix[] = "/SYSV";

// The door's pages, in order. A child of fork finds them empty.
enum class Bell : uint8_t {
  Settle,   // answered once the homes know of every change to the node's mappings
  Recount,  // the same, after looking for mappings that were split or merged
};
inline constexpr uint64_t kDoorSize = uint64_t{2} * 4096;

// Names an address space, and proves that the sender can read it. Each filled page of the door starts with
// it.
struct Token {
  uint64_t space;
  uint64_t secret;
};

enum class Verb : uint32_t {
  Device,  // the reply carries /dev/userfaultfd
  Guard,   // carries a new userfaultfd; `address` is the door
  Attach,  // `id` and `flags` are shmat's; the reply is the size, and carries the memfd
  Mapped,  // the memfd is mapped at `address`, with no access yet
  Cancel,  // it could not be mapped
  Zero,    // MADV_REMOVE of `length` bytes at `address`, within one mapping
};

struct Request {
  Verb verb;
  int32_t id;
  int32_t flags;
  uint32_t unused;
  uint64_t address;
  uint64_t length;
  Token token;
};

struct Reply {
  int64_t value;     // or -errno; -EAGAIN means ask again shortly
  char reason[248];  // if not empty, this process can never be served, and should say so
};

}  // namespace keyspan::pager
