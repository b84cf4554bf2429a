#pragma once

#include <cstdint>

#include "model/ids.h"

namespace keyspan {

// A call by which a thread synchronizes with others, as the page layer sees it. A thread's work between two
// such calls is an *interval*.
struct SyncCall {
  enum class Move : uint8_t {
    Other,    // a wait for zero, a message, or a mix
    Take,     // only lowers semaphores
    Give,     // only raises them
    Exclude,  // waits for zero and raises: the other way to take a lock
  };

  uint32_t thread = 0;
  uint32_t process = 0;
  uint64_t object = 0;  // names the set or queue
  uint64_t key = 0;     // and also the semaphores
  Move move = Move::Other;
  bool releases = false;  // others can learn from it that the thread's work is done
  KeySpaceId space = 0;

  bool may_lock() const { return move == Move::Take || move == Move::Exclude; }
  bool unlocks(const SyncCall& earlier) const {
    return key == earlier.key && earlier.may_lock() &&
           move == (earlier.move == Move::Take ? Move::Give : Move::Take);
  }
};

// How a call is ordered against the saving of its process's writes.
enum class Saving : uint8_t {
  None,
  First,  // it goes when they are saved
};

}  // namespace keyspan
