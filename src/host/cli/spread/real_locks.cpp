#include "cli/spread/real_locks.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>

#include "shim/runtime/kernel.h"

namespace keyspan::spread {
namespace {

using namespace std::chrono_literals;
using shim::marked;
using Verb = LockCall::Verb;

constexpr auto kLongestPause = 32ms;

std::tuple<dev_t, ino_t, uint64_t> file_and_owner(const LockCall& call) {
  struct stat file{};
  marked(SYS_fstat, call.descriptor, &file);
  return {file.st_dev, file.st_ino, call.owner};
}

}  // namespace

void RealLocks::serve(const LockCall& call) {
  if (call.verb == Verb::Interrupt) {
    if (waiting_.erase(call.number) != 0) send_(FileAnswer{call.number, -EINTR});
  } else if (call.verb == Verb::Release) {
    holders_.erase(file_and_owner(call));
    send_(FileAnswer{call.number});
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

FileAnswer RealLocks::attempt(const LockCall& call) {
  if (call.verb == Verb::Flock) {
    const int operation = call.type == F_RDLCK ? LOCK_SH : call.type == F_WRLCK ? LOCK_EX : LOCK_UN;
    return {call.number, marked(SYS_flock, call.descriptor, operation | LOCK_NB)};
  }
  const int holder = holder_for(call);
  if (holder < 0) return {call.number, -ENOLCK};
  struct flock lock{static_cast<short>(call.type), static_cast<short>(call.whence), call.start, call.length};
  if (call.whence == SEEK_CUR) {  // the holder has another offset
    lock.l_whence = SEEK_SET;
    if (__builtin_add_overflow(call.start, marked(SYS_lseek, call.descriptor, 0, SEEK_CUR), &lock.l_start))
      return {call.number, -EOVERFLOW};
  }
  const long result = marked(SYS_fcntl, holder, call.verb == Verb::Set ? F_OFD_SETLK : F_OFD_GETLK, &lock);
  return {call.number, result, std::string(reinterpret_cast<const char*>(&lock), sizeof lock)};
}

int RealLocks::holder_for(const LockCall& call) {
  if (call.owner == 0) return call.descriptor;
  os::Fd& holder = holders_[file_and_owner(call)];
  const std::string path = fmt::format("/proc/self/fd/{}", call.descriptor);
  for (const int access : {O_RDWR, fcntl(call.descriptor, F_GETFL) & O_ACCMODE}) {
    if (!holder) holder = os::Fd(shim::to_libc(marked(SYS_open, path.c_str(), access | O_CLOEXEC)));
  }
  return holder.get();
}

}  // namespace keyspan::spread
