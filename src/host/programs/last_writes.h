#pragma once

#include <sys/types.h>

#include <cstdint>
#include <functional>
#include <map>
#include <vector>

namespace keyspan::programs {

// The saves that are under way for processes that have left a segment. Whoever learns of a process's end
// waits for its saves, and for those of its own job, but for no bystander's. See journal/saving-at-exit.md.
class LastWrites {
 public:
  struct Writer {
    pid_t job = 0;  // see Process::job
    int32_t pid = 0;
  };

  // Returns what to call when the save is done.
  std::function<void()> begin(Writer writer);

  // Calls `done` once the saves that have begun, of that job or that pid, are done; perhaps at once.
  void when_saved(Writer writer, std::function<void()> done) { await(writer, last_, std::move(done)); }

 private:
  struct Save {
    Writer writer;
    std::vector<std::function<void()>> waiters;
  };

  void await(Writer writer, uint64_t last, std::function<void()> done);

  std::map<uint64_t, Save, std::greater<>> saves_;  // the latest first
  uint64_t last_ = 0;
};

}  // namespace keyspan::programs
