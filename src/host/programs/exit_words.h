#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "fuse/mount.h"
#include "programs/lives.h"

namespace keyspan::programs {

// Holds a process at the start of its exit or exec, where it keeps no other process waiting.
//
// The shim puts a word on each calling thread's robust list, which lies on an unread page of this file; see
// shim/process/exit_word.h. The kernel reads it as the thread gives up its memory. One held thread is enough
// to keep its process's files open and its parent waiting. But the first thread's end shows in /proc, and any
// thread's shows to its children, so every word of an ending process is held.
class ExitWords final : fuse::Mount, fuse::File {
 public:
  // Throws std::system_error.
  ExitWords(os::EventLoop& loop, Lives& lives, const std::filesystem::path& run_dir);

  int descriptor() const { return opened_.get(); }  // for programs to map

  // Server::hold_exit. The gate holds the node's later exits too, so a process stays there only if none of
  // its other threads is held at a word, or could still come to one.
  void on_gate(int32_t pid, std::function<void()> let_go);

  void poll(Time now);
  Time next_look() const { return std::min(next_look_, spent_.empty() ? kNever : spent_.front().due); }

  // Holds nobody from now on.
  void let_go();
  bool has_let_go() const { return has_let_go_; }

 private:
  struct Held {
    std::vector<fuse::Request> requests;  // several only if the process is ending
    pid_t host_pid = 0;
    Time since;
    uint64_t offset = 0;     // of the first request
    bool has_begun = false;  // until then it waits for its process's other threads
  };

  struct AtGate {
    int32_t pid = 0;
    Time since;
    std::function<void()> let_go;
  };

  // A word that a living thread has read, as mlockall does. It holds nobody until its page is dropped.
  struct Spent {
    uint64_t offset = 0;
    Time due;
  };

  void on_read(fuse::Request request, uint64_t offset, uint32_t size) override;
  void look_at(int32_t pid, Time now);
  void look_at_gate(Time now);
  void look_again(Time since, Time now);
  void renew_spent(Time now);
  void release(int32_t pid);
  void answer(fuse::Request request);

  os::EventLoop& loop_;
  Lives& lives_;
  const os::Fd opened_;
  const std::filesystem::path marks_;  // see abi/undo_marks.h
  absl::btree_map<int32_t, Held> held_;
  std::optional<AtGate> at_gate_;  // it waits for its process's other threads
  std::deque<Spent> spent_;
  Time next_look_ = kNever;
  bool has_let_go_ = false;
};

}  // namespace keyspan::programs
