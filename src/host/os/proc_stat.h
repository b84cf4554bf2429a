#pragma once

#include <sys/types.h>

#include <cstdint>
#include <string>

#include "os/proc.h"

namespace keyspan::os {

// The text of /proc/PID/stat. For a process that has gone, every field is empty or 0.
class ProcStat {
 public:
  // As proc(5) numbers them.
  enum Field : uint8_t {
    State = 3,
    Parent = 4,
    Flags = 9,
    UserTime = 14,
    SystemTime = 15,
    Threads = 20,
    Birth = 22,
    StackStart = 28
  };

  explicit ProcStat(pid_t process) : text_(read_proc(process, "stat")) {}
  explicit ProcStat(std::string text) : text_(std::move(text)) {}

  std::string name() const {
    const size_t start = text_.find('(') + 1;
    return text_.substr(start, text_.rfind(')') - start);
  }
  char state() const { return *from(State); }
  uint64_t number(Field field) const { return strtoull(from(field), nullptr, 10); }

  // From its taking of a fatal signal on. The flags are the kernel's PF_EXITING and PF_SIGNALED.
  bool is_dying() const { return text_.empty() || (number(Flags) & (0x4 | 0x400)) != 0; }

 private:
  // The name is the program's to choose, so the count starts at its end.
  const char* from(Field field) const {
    size_t at = text_.rfind(')');
    for (int passed = 2; passed < field && at != std::string::npos; ++passed) at = text_.find(' ', at + 1);
    return at == std::string::npos ? "" : text_.c_str() + at + 1;
  }

  std::string text_;
};

}  // namespace keyspan::os
