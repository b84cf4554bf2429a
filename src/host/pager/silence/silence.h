#pragma once

#include <absl/container/flat_hash_map.h>

#include <future>
#include <memory>
#include <random>
#include <vector>

#include "base/time.h"
#include "bpf/object.h"
#include "pager/silence/call_hook.h"
#include "pager/silence/silence_call.h"

namespace keyspan::pager {

// Tells whether a process can have told anybody anything, other than through a segment. See
// pages::Memory::begin_silence.
//
// Its hooks slow every system call of the machine by about 0.2 µs, so they are attached only while it is
// used. Both changes wait for a lock of the whole machine, which others can hold for longer than a lease. So
// other threads make them, and no silence begins until all the hooks are in place.
class SilenceWatch {
 public:
  SilenceWatch();

  // `memory` is the process's SpaceState::memory.
  bool begin(uint32_t process, uint64_t memory, Time now);
  bool is_silent(uint32_t process, Time now);
  void end(uint32_t process);

  // Detaches the hooks if nobody has asked for long.
  void sweep(Time now);
  bool needs_sweeps() const { return !hooks_.empty() || attaching_.valid(); }

 private:
  struct Watched {
    uint64_t memory = 0;
    uint64_t mark = 0;
    uint64_t skips = 0;
  };

  void attach();
  void adopt_hooks(Time now);
  uint64_t count_skips() const;
  bool passes(int check, uint64_t memory);

  std::shared_ptr<const bpf::Object> object_;
  int check_threads_ = object_->program("check_threads");
  int check_isolation_ = object_->program("check_isolation");
  SilenceCall* call_ = object_->map_call<SilenceCall>();
  std::future<std::vector<CallHook>> attaching_;
  bool is_late_ = false;
  std::vector<CallHook> hooks_;                                  // all or none
  uint64_t last_mark_ = uint64_t{std::random_device()()} << 32;  // unlike other agents'
  Time used_;
  absl::flat_hash_map<uint32_t, Watched> watched_;  // by process
};

}  // namespace keyspan::pager
