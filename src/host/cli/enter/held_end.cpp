#include "cli/enter/held_end.h"

#include <fmt/format.h>

#include <algorithm>

#include "os/proc.h"
#include "warden/lines.h"

namespace keyspan::enter {

bool is_end_held(pid_t process) {
  return std::ranges::any_of(os::threads_of(process), [&](pid_t thread) {
    if (!warden::is_dying(os::open_proc(process, fmt::format("task/{}", thread)).get())) return false;
    const std::string place = os::read_proc(process, fmt::format("task/{}/wchan", thread));
    return place.starts_with("request_wait_answer") || place.find("fuse_") != std::string::npos ||
           place.find("acct_") != std::string::npos;
  });
}

}  // namespace keyspan::enter
