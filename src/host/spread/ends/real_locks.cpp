#include "spread/ends/real_locks.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>

#include "shim/runtime/kernel.h"

namespace keyspan::spread {
namespace {

using namespace std::chrono_literals;
using shim::marked;
using Verb = LockCall::Verb;

constexpr auto kLongestPause = 32ms;

FileAnswer attempt(const LockCall& call) {
  if (call.verb == Verb::Flock) {
    const int operation = call.type == F_RDLCK ? LOCK_SH : call.type == F_WRLCK ? LOCK_EX : LOCK_UN;
    return {call.number, marked(SYS_flock, call.descriptor, operation | LOCK_NB)};
  }
  struct flock lock{static_cast<short>(call.type), static_cast<short>(call.whence), call.start, call.length};
  const long result =
      marked(SYS_fcntl, call.descriptor, call.verb == Verb::Set ? F_OFD_SETLK : F_OFD_GETLK, &lock);
  return {call.number, result, std::string(reinterpret_cast<const char*>(&lock), sizeof lock)};
}

}  // namespace

void RealLocks::serve(const LockCall& call) {
  if (call.verb == Verb::Interrupt) {
    if (waiting_.erase(call.number) != 0) send_(FileAnswer{call.number, -EINTR});
  } else if (call.waits) {
    waiting_[call.number] = call;
    pause_ = 0ms;
    retry();
  } else {
    send_(attempt(call));
  }
}

int RealLocks::retry() {
  std::erase_if(waiting_, [&](const auto& entry) {
    const FileAnswer answer = attempt(entry.second);
    if (answer.result != -EAGAIN) send_(answer);
    return answer.result != -EAGAIN;
  });
  pause_ = std::clamp(2 * pause_, 1ms, kLongestPause);
  return waiting_.empty() ? -1 : static_cast<int>(pause_.count());
}

}  // namespace keyspan::spread
