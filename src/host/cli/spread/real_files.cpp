#include "cli/spread/real_files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/ioctl.h>
#include <sys/ipc.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <utility>

#include "cli/spread/room.h"
#include "shim/runtime/kernel.h"

namespace keyspan::spread {
namespace {

using shim::marked;
using Verb = FileCall::Verb;

// We have the worker's limits on memory, and need some for the messages too.
bool fits(const std::invocable auto& allocate) try {
  std::string slack;
  slack.reserve(16 * Channel::kLargestPiece);
  allocate();
  return true;
} catch (const std::bad_alloc&) {
  return false;
}

}  // namespace

FileAnswer RealFiles::serve(FileCall& call) {
  FileAnswer answer{call.number};
  answer.result = run(call, answer.bytes);
  return answer;
}

int64_t RealFiles::run(FileCall& call, std::string& bytes) {
  const int file = call.descriptor;
  if (rlimit size{};
      call.may_grow() && getrlimit(RLIMIT_FSIZE, &size) == 0 && size.rlim_cur != call.size_limit) {
    size.rlim_cur = std::min(call.size_limit, size.rlim_max);
    setrlimit(RLIMIT_FSIZE, &size);
  }
  switch (call.verb) {
    case Verb::Echo:
      return 0;
    case Verb::Open: {
      const long opened =
          marked(SYS_open, fmt::format("/proc/self/fd/{}", file).c_str(), call.flags | O_CLOEXEC);
      if (opened >= 0)
        marked(SYS_fcntl, opened, F_SETFL, call.flags & ~O_APPEND);  // each write says that itself
      return opened;
    }
    case Verb::Flush: {  // NFS reports a full disk at the close of any copy
      const long copy = marked(SYS_dup, file);
      return copy < 0 ? copy : marked(SYS_close, copy);
    }
    case Verb::Close:
      return marked(SYS_close, file);
    case Verb::Read: {
      bytes.resize(call.size);
      const iovec all{bytes.data(), bytes.size()};
      const ssize_t size = preadv2(file, &all, 1, call.offset, 0);
      const int64_t result = size < 0 ? -errno : size;
      bytes.resize(std::max<ssize_t>(size, 0));
      return result;
    }
    case Verb::ReadWhole: {
      untaken_ = {};
      whole_read_.reset();
      if (!fits([&] { whole_read_ = std::make_unique_for_overwrite<char[]>(call.size); })) return -ENOMEM;
      const long size = marked(SYS_read, file, whole_read_.get(), call.size);
      untaken_ = {whole_read_.get(), static_cast<size_t>(std::max(size, 0L))};
      return size;
    }
    case Verb::TakePiece:
      bytes = untaken_.substr(0, call.size);
      untaken_.remove_prefix(bytes.size());
      if (untaken_.empty()) whole_read_.reset();
      return std::ssize(bytes);
    case Verb::Collect:
      if (call.size == 0 && !fits([&] { collected_.reserve(call.offset); })) return -ENOMEM;
      collected_.resize(call.size);
      collected_ += call.bytes;
      return 0;
    case Verb::Write: {
      std::string earlier = call.size == 0 ? "" : std::exchange(collected_, {});
      const iovec parts[] = {{earlier.data(), earlier.size()}, {call.bytes.data(), call.bytes.size()}};
      const int flags =
          ((call.flags & O_APPEND) != 0 ? RWF_APPEND : 0) | ((call.flags & O_SYNC) != 0 ? RWF_SYNC : 0);
      const ssize_t size = pwritev2(file, parts, 2, call.offset, flags);
      return size < 0 ? -errno : size;
    }
    case Verb::Splice: {
      const std::optional<int> source = pipes_.source_for_splice(call.flags);
      if (!source) return -EINVAL;
      return shim::raw(SYS_splice, *source, nullptr, file, call.offset < 0 ? nullptr : &call.offset,
                       call.size, SPLICE_F_NONBLOCK);
    }
    case Verb::Seek:
      return marked(SYS_lseek, file, call.offset, call.flags);
    case Verb::Status:
      bytes.resize(sizeof(struct stat));
      return marked(SYS_fstat, file, bytes.data());
    case Verb::Key: {
      const key_t key = ftok(fmt::format("/proc/self/fd/{}", file).c_str(), 0);
      return key < 0 ? -errno : key;
    }
    case Verb::Truncate:
      return marked(SYS_ftruncate, file, call.size);
    case Verb::Allocate:
      return marked(SYS_fallocate, file, call.flags, call.offset, call.size);
    case Verb::Reserve:
      return reserve(file, call.offset, static_cast<int64_t>(call.size));
    case Verb::SetMode:
      return marked(SYS_fchmod, file, call.flags);
    case Verb::SetTimes:
      return marked(SYS_utimensat, file, nullptr, call.bytes.data(), 0);
    case Verb::GetFlags:
      return marked(SYS_fcntl, file, F_GETFL);
    case Verb::SetNonblocking:
      return marked(SYS_ioctl, file, FIONBIO, &call.flags);
    case Verb::SetFlags:
      return marked(SYS_fcntl, file, F_SETFL, call.flags & (O_APPEND | O_NONBLOCK | O_NOATIME));
    case Verb::CountUnread: {
      uint32_t count = 0;  // beyond the end it is negative, yet no error
      const long result = marked(SYS_ioctl, file, FIONREAD, &count);
      return result < 0 ? result : count;
    }
    case Verb::Sync:
      return marked(SYS_fsync, file);
    case Verb::SyncAll:
      return marked(SYS_syncfs, file);
  }
  return -EINVAL;
}

}  // namespace keyspan::spread
