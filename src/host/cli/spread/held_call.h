#pragma once

#include <linux/seccomp.h>
#include <sys/uio.h>

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "abi/marshal.h"

namespace keyspan::spread {

// A system call whose thread waits until the runner answers.
class HeldCall : public programs::SystemCall {
 public:
  using Done = std::function<void(std::optional<long> result)>;

  // Beside RWF_NOWAIT in a step's flags: a read leaves its bytes in the pipe.
  static constexpr int kPeek = 1 << 30;

  static constexpr uint64_t kLargestTransfer = 0x7fff'f000;  // Linux's

  // One that the guest's filter holds. It borrows the listener.
  HeldCall(int listener, const seccomp_notif& notice);

  // One that waits for RemoteFiles.
  HeldCall(pid_t thread, const SystemCall& call, Done done);

  // A read or write that is a step of this call. It is a preadv2 or pwritev2, but names one buffer as
  // `read` does. That is the runner's, and `done` must keep it.
  HeldCall step(const SystemCall& call, Done done) const;

  pid_t thread() const { return static_cast<pid_t>(notice_.pid); }
  bool is_alive() const;
  bool is_32_bit() const;
  size_t size_of_offset() const;  // to which a splice, or one of its kin, points

  // Without a result, the call goes on to this machine's kernel.
  void answer(std::optional<long> result = std::nullopt) const;

  // For a call that stores its result in an int, unless that is an error.
  void answer_at(uint64_t address, long result) const;

  void answer_seek(int64_t offset) const;

  bool is_read() const;
  bool is_write() const;

  // The rest is for calls of those two kinds. The offset is empty if the call uses the file's own.
  std::optional<int64_t> offset() const;
  bool has_flag(int flag) const;  // such as RWF_APPEND
  int write_flags() const;        // those that `open` has too, by its names
  int64_t size() const { return size_; }
  int listener() const { return listener_; }

  // These start so many bytes into the call's buffers, and give a count or -errno. They wait for a segment's
  // pages.
  int64_t copy_from_caller(int64_t skipped, int64_t most, std::string& bytes) const;
  int64_t copy_to_caller(int64_t skipped, std::string_view bytes) const;

 private:
  void find_buffers(bool is_one);
  int64_t copy(decltype(process_vm_readv) call, uint64_t skipped, std::string_view bytes) const;

  int listener_ = -1;
  seccomp_notif notice_;
  Done done_;                       // takes the answer in the filter's place
  pid_t buffers_owner_ = thread();  // whose memory they are in
  std::vector<iovec> buffers_;      // none if the kernel would refuse them
  int64_t size_ = 0;
  bool fills_pipe_ = false;  // a vmsplice goes either way
};

}  // namespace keyspan::spread
