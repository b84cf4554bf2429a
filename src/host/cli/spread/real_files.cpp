#include "cli/spread/real_files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <utility>

#include "shim/runtime/kernel.h"

namespace keyspan::spread {

using shim::marked;
using Verb = FileCall::Verb;

FileAnswer RealFiles::serve(FileCall& call) {
  FileAnswer answer{call.number};
  answer.result = run(call, answer.bytes);
  return answer;
}

int64_t RealFiles::run(FileCall& call, std::string& bytes) {
  const int file = call.descriptor;
  switch (call.verb) {
    case Verb::Echo:
      return 0;
    case Verb::Open:
      return marked(SYS_open, fmt::format("/proc/self/fd/{}", file).c_str(), call.flags | O_CLOEXEC);
    case Verb::Close:
      end_write(file);
      return marked(SYS_close, file);
    case Verb::Read: {
      bytes.resize(call.size);
      const iovec all{bytes.data(), bytes.size()};
      const ssize_t size = preadv2(file, &all, 1, call.offset, 0);
      const int64_t result = size < 0 ? -errno : size;
      bytes.resize(std::max<ssize_t>(size, 0));
      return result;
    }
    case Verb::Write:
      return add_to_write(call);
    case Verb::Seek:
      return marked(SYS_lseek, file, call.offset, call.flags);
    case Verb::Status:
      bytes.resize(sizeof(struct stat));
      return marked(SYS_fstat, file, bytes.data());
    case Verb::Truncate:
      return marked(SYS_ftruncate, file, call.size);
    case Verb::Sync:
      return marked(SYS_fsync, file);
  }
  return -EINVAL;
}

// The pieces go to the file in one call, so that nobody else's output lands between them.
int64_t RealFiles::add_to_write(FileCall& call) {
  if (call.is_first) end_write(call.descriptor);
  Write& write =
      writes_.try_emplace(call.descriptor, Write{call.offset, (call.flags & O_APPEND) != 0}).first->second;
  write.bytes.reserve(write.bytes.size() + call.size);
  write.bytes += call.bytes;
  if (call.size <= call.bytes.size()) return end_write(call.descriptor);
  write.promised = write.bytes.size();
  return std::ssize(call.bytes);
}

// Gives the result for its last piece.
int64_t RealFiles::end_write(int descriptor) {
  const auto entry = writes_.extract(descriptor);
  if (!entry) return 0;
  Write& write = entry.mapped();
  const iovec all{write.bytes.data(), write.bytes.size()};
  const ssize_t size = pwritev2(descriptor, &all, 1, write.offset, write.appends ? RWF_APPEND : 0);
  if (std::cmp_greater_equal(size, write.promised)) return size - static_cast<ssize_t>(write.promised);
  const int error = size < 0 ? errno : ENOSPC;
  if (write.promised != 0) lost_ = error;
  return -error;
}

int RealFiles::finish() {
  while (!writes_.empty()) end_write(writes_.begin()->first);
  return lost_;
}

}  // namespace keyspan::spread
