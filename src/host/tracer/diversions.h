#pragma once

#include <linux/seccomp.h>
#include <sys/types.h>
#include <sys/user.h>

#include <map>
#include <optional>
#include <string>

#include "os/fd.h"

namespace keyspan::tracer {

// A stand-in's first three variables start so. They have the job's plan, the path that was executed, and a
// descriptor of the file that the kernel ran. The fourth preloads the shim. The worker's own follow, and
// those that the stand-in's loader would heed have this in front too.
inline constexpr char kStandInMark[] = "KEYSPAN_STAND_IN=";

// Makes each program that `keyspan run --spread` names execute its stand-in, as libc sets the thread pointer.
// By then the exec has succeeded, however it was made, and no code of the program's own has run.
class Diversions {
 public:
  explicit Diversions(int listener) : listener_(listener) {}

  // True if the process is now being diverted. The notice must be answered either way.
  bool begin(const seccomp_notif& notice);

  // A stand-in is about to run this file of its own by its path. If the path has changed by then, the process
  // is diverted to the file.
  void keep_program(pid_t process, int descriptor);
  void drop_program(pid_t process);

  // For a forked child that is about to move. Returns its new descriptor of keyspan-spread, or -1.
  int give_stand_in(const seccomp_notif& notice) { return give(notice, stand_in()); }

  // Takes what waitpid has given, unless the thread is none of its own.
  bool on_status(pid_t thread, int status);

 private:
  struct Diversion {
    int file = -1;  // to execute, as a descriptor of the process's
    uint64_t arguments = 0;
    std::string plan;  // empty if the file is the worker's own
    std::string program;
    std::optional<user_regs_struct> saved;  // once the first call is set up
    int stops = 0;                          // at the two calls: an open, and then the exec
  };

  struct Placed {
    uint64_t birth = 0;
    os::Fd program;  // see keep_program
    uint64_t argument_count = 0;
  };

  const os::Fd& stand_in();
  int give(const seccomp_notif& notice, const os::Fd& file) const;
  bool undo_replacement(const seccomp_notif& notice);
  std::optional<std::string> plan_of(pid_t process);
  bool is_first_time(pid_t process, uint64_t birth);
  const char* seize(const seccomp_notif& notice, Diversion& diversion, const os::Fd& file);
  static bool set_up_open(pid_t process, Diversion& diversion);
  static bool set_up_exec(pid_t process, const Diversion& diversion);
  static bool advance(pid_t process, Diversion& diversion);

  const int listener_;
  os::Fd stand_in_;
  bool has_seen_plan_ = false;
  std::map<pid_t, Diversion> open_;
  std::map<pid_t, Placed> placed_;
  size_t prune_at_ = 0;
};

}  // namespace keyspan::tracer
