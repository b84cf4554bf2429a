#pragma once

#include <absl/container/flat_hash_map.h>

#include "programs/waits.h"
#include "x86/lookahead/process.h"

namespace keyspan::pager {

// Remembers why proofs from each place in a thread's code found few pages, so that a profile can say so. Most
// misses at such a place get no proof.
class Verdicts {
 public:
  using Obstacle = programs::Obstacle;

  struct Verdict {
    Obstacle obstacle = Obstacle::None;
    uint64_t code = 0;  // its address, if it has one
  };

  // The others are about this miss. `rip` is 0 inside a system call.
  void on_miss(uint64_t rip) { place_ = rip; }

  Verdict latest() const {
    const auto found = places_.find(place_);
    return found != places_.end() ? found->second : Verdict();
  }

  void set(Obstacle obstacle, uint64_t code = 0) {
    if (places_.size() > kMostPlaces) places_.clear();
    places_[place_] = {obstacle, code};
  }

  void on_proof(const x86::ahead::Proof& proof, uint64_t misses_spared) {
    if (misses_spared >= kEnoughSpared) return set(Obstacle::None);
    if (proof.miss.rip != 0) return set(obstacle_of(proof.miss.why), proof.miss.rip);
    // One that was cut short on purpose says nothing new.
    if (proof.stop != x86::ahead::Stop::Content) set(obstacle_of(proof.stop), proof.stop_rip);
  }

 private:
  static constexpr size_t kMostPlaces = 1024;
  static constexpr uint64_t kEnoughSpared = 16;

  static Obstacle obstacle_of(x86::ahead::Stop stop) {
    switch (stop) {
      using enum x86::ahead::Stop;
      case SystemCall:
        return Obstacle::SystemCall;
      case Atomic:
        return Obstacle::Atomic;
      case ForeignStore:
        return Obstacle::ForeignStore;
      case WildStore:
        return Obstacle::DataAddress;
      case DataBranch:
        return Obstacle::DataBranch;
      case DataLoop:
        return Obstacle::DataLoop;
      case UnknownTarget:
      case Instruction:
        return Obstacle::Instruction;
      case Handler:
        return Obstacle::Handler;
      case Far:
        return Obstacle::None;
      default:
        return Obstacle::LongGap;
    }
  }

  absl::flat_hash_map<uint64_t, Verdict> places_;
  uint64_t place_ = 0;
};

}  // namespace keyspan::pager
