#pragma once

#include <sys/types.h>

#include <array>
#include <cstdint>
#include <map>

namespace keyspan::tracer {

// Lets a static program's System V calls reach the resident shim without a stop. Where a call is made by
// `mov $NUMBER, %eax; syscall`, the first instruction becomes a jump to a few more, which are put in the
// unused end of the executable's last page of code.
//
// They are open only while the memory has one thread. With more, code cannot be changed safely, and
// cancellation would have to unwind the shim's frames, which libc cannot find.
class Shortcuts {
 public:
  // `address` follows the instruction by which the thread has made the call `number`.
  void open(pid_t thread, uint64_t address, uint32_t number, uint64_t entry);
  void close_all(pid_t thread);

 private:
  using Instruction = std::array<uint8_t, 5>;

  struct Site {
    Instruction original{};
    uint64_t detour = 0;  // 0 if it can have none
    bool is_open = false;
  };

  uint64_t make_detour(pid_t thread, uint64_t address, const Instruction& original, uint64_t entry);

  std::map<uint64_t, Site> sites_;  // by the address of the move
  uint64_t next_detour_ = 0;
  uint64_t end_of_room_ = 0;
};

}  // namespace keyspan::tracer
