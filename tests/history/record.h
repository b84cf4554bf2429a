// The file that each recorded process leaves: a Header, then Records up to the first of kind None.
#pragma once

#include <cstdint>

#include "history/plan.h"

namespace history {

using Nanos = int64_t;
inline constexpr Nanos kMillisecond = 1'000'000;
inline constexpr Nanos kSecond = 1000 * kMillisecond;

enum class Kind : uint8_t {
  None,
  //              object   detail               value, extra
  Acquire,    // set      locks
  Release,    // set      locks
  Inspect,    // set      locks held           Snapshot::pack()
  Send,       // queue    type                 message
  Receive,    // queue    msgtyp               message, type
  Create,     // key                           id
  Find,       // key                           id
  Stat,       // key                           id
  Remove,     // key                           id
  Load,       // page     word                 value read
  Store,      // page     word                 value written
  Increment,  // page     word                 value written
  ProbeCall,  // a semop that never has to wait, on a set of the caller's own
  ProbePage,  // the first read of a page that nobody writes
  Complaint,  // object   Complaint            the evidence
};

// What a process can tell is wrong without the other records.
enum class Complaint : int16_t { Open, ImpossibleSet, DamagedMessage, Reordered, WentBack, DamagedPage };

enum Flag : uint8_t {
  kWatched = 1,  // every call on this object is recorded; others only if slow or failed
  kNoWait = 2,
  kTimed = 4,
  kSignalled = 8,  // a signal handler ran during the call
};

inline constexpr uint8_t kBusError = 255;

struct Record {
  Nanos start = 0;
  Nanos end = 0;  // 0 while in flight
  uint64_t value = 0;
  uint64_t extra = 0;
  uint32_t object : 24 = 0;
  uint32_t error : 8 = 0;  // errno, or kBusError
  int16_t detail = 0;
  uint8_t flags = 0;
  Kind kind = Kind::None;

  bool returned() const { return end != 0; }
  bool succeeded() const { return returned() && error == 0; }
  bool watched() const { return (flags & kWatched) != 0; }
  bool is_access() const {
    return kind == Kind::Load || kind == Kind::Store || kind == Kind::Increment || kind == Kind::ProbePage;
  }
};
static_assert(sizeof(Record) == 40);

enum class Role : uint32_t { Mixer, Receiver, Sleeper, Holder, Bumper, Litmus, Racer, Prober, Auditor };

// The messages of the queues that are not watched.
struct Tally {
  uint64_t count = 0;
  uint64_t fingerprints = 0;
};

struct Header {
  static constexpr uint64_t kMagic = 0x3230'7473'6968'736b;

  uint64_t magic = kMagic;
  Plan plan;
  uint32_t node = 0;
  uint32_t life = 0;  // counts the runs of the recorder on this node
  uint32_t slot = 0;
  Role role = Role::Mixer;
  Nanos began = 0;
  Nanos finished = 0;  // 0 if it was killed or hangs
  uint64_t semops = 0;
  uint64_t sends = 0;
  Tally sent;
  Tally received;
  Record unwatched;  // the latest call on an object that is not watched

  uint32_t id() const { return node << 20 | life << 12 | slot; }
};

// Spreads the bits of a number (the finaliser of SplitMix64).
inline uint64_t fingerprint(uint64_t x) {
  x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9;
  x = (x ^ x >> 27) * 0x94d049bb133111eb;
  return x ^ x >> 31;
}

}  // namespace history
