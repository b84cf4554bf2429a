#pragma once

#include <absl/container/flat_hash_map.h>

#include "programs/thread.h"
#include "sysv/loans/key_borrower.h"

namespace keyspan::programs {

// Shows the node's borrowed keys to the threads that keep asking for them, so that their gets need no agent.
// A thread's copy is hidden before anything can change an answer, and never outlasts the loan.
class KeyDisplay {
 public:
  KeyDisplay(const Clock& clock, sysv::KeyBorrower& keys);
  KeyDisplay(const KeyDisplay&) = delete;
  ~KeyDisplay();

  // A loan has answered a get of this thread, which is still held.
  void on_hit(Thread& thread);

  // Frees the copies that are of no more use.
  void sweep();
  void forget(Thread& thread);

 private:
  void show(Thread& thread);
  void count_gets(Thread& thread);

  const Clock& clock_;
  sysv::KeyBorrower& keys_;
  const ino_t time_namespace_;
  uint32_t showings_ = 0;
  absl::flat_hash_map<Thread*, Time> copies_;  // and when each ends
};

}  // namespace keyspan::programs
