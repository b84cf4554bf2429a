#pragma once

#include <sys/syscall.h>
#include <sys/uio.h>

#include <optional>
#include <vector>

#include "abi/marshal.h"

namespace keyspan::spread {

// The system call behind a FUSE request. The thread must not be in an exec, whose lock the look would await.
class Caller : public programs::SystemCall {
 public:
  explicit Caller(pid_t thread);

  bool is_marked() const;  // so it is Keyspan's own
  bool is_truncate() const { return number == SYS_truncate || number == SYS_ftruncate; }
  bool is_shims_close() const { return number == SYS_close && is_marked(); }

  // Whether it is one of the calls that a stream serves. Others name offsets, or keep what they read.
  bool may_read() const;
  bool may_write() const;
  bool is_splice() const;  // or a sendfile

  // The rest is for those. The offset is empty if the call uses the file's own.
  std::optional<int64_t> offset() const;
  int write_flags() const;  // such as RWF_APPEND, by the names that `open` has

  // 0 if it has no buffers, or they cannot be found.
  int64_t size() const;

  // Of the start of its buffers that its mappings allow the access to.
  int64_t room(bool is_written) const;
  bool touches_segment() const;

 private:
  bool is_at_offset() const;
  std::vector<iovec> buffers() const;

  pid_t thread_;
  uint64_t address_ = 0;
};

// Whether a thread that closes a file will go on with its program: it is not in an exit or an exec.
bool runs_program(pid_t thread);

}  // namespace keyspan::spread
