#pragma once

// An entry of a thread's robust list whose word lies on an unread page of the agent's file. So the thread's
// exit or exec waits for the agent; see programs/exit_words.h. A thread can do without one.

#include <cstdint>

namespace keyspan::shim {

// All zeros is none.
class ExitWord {
 public:
  // Gives the calling thread one, unless it has this already. `file` may be negative.
  void arm(int file);

  // Gives one to another thread of the process. False unless that has glibc's robust list, and it is empty.
  bool arm_other(int32_t tid, int file);

  // Once its thread has ended.
  void unmap();

 private:
  bool map(int file);
  void link(int file);

  uintptr_t pages_;  // the file's, and then one for the entry
};

// Only a thread itself can register a robust list, and Go's and musl's have none. Before the first thread
// makes another, this gives it an empty one, for arm_other().
void prepare_for_thread();

}  // namespace keyspan::shim
