#pragma once

#include <linux/seccomp.h>
#include <sys/uio.h>

#include <optional>
#include <string>
#include <vector>

#include "abi/marshal.h"

namespace keyspan::spread {

// A system call whose thread waits in the guest's filter until the runner answers.
class HeldCall : public programs::SystemCall {
 public:
  // It borrows the listener.
  HeldCall(int listener, const seccomp_notif& notice);

  pid_t thread() const { return static_cast<pid_t>(notice_.pid); }
  bool is_alive() const;

  // Without a result, the call goes on to this machine's kernel.
  void answer(std::optional<long> result = std::nullopt) const;

  bool is_read() const;
  bool is_write() const;

  // The rest is for calls of those two kinds. The offset is empty if the call uses the file's own.
  std::optional<int64_t> offset() const;
  bool has_flag(int flag) const;  // such as RWF_APPEND
  int64_t size() const { return size_; }

  // These start so many bytes into the call's buffers, and give a count or -errno. They wait for a segment's
  // pages.
  int64_t copy_from_caller(int64_t skipped, int64_t most, std::string& bytes) const;
  int64_t copy_to_caller(int64_t skipped, std::string_view bytes) const;

 private:
  int64_t copy(decltype(process_vm_readv) call, uint64_t skipped, std::string_view bytes) const;

  int listener_;
  seccomp_notif notice_;
  std::vector<iovec> buffers_;  // none if the kernel would refuse them
  int64_t size_ = 0;
};

}  // namespace keyspan::spread
