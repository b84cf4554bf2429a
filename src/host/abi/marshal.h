#pragma once

// Moves a System V call from a program's memory to a Frame, with the checks that Linux makes before it
// looks at any object, in Linux's order. Needs no C++ runtime.

#include <sys/msg.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/syscall.h>

#include <algorithm>
#include <cerrno>
#include <concepts>
#include <ctime>

#include "abi/slot.h"
#include "sysv/named_semaphore.h"

namespace keyspan::programs {

// A program's address space. The method returns false where the kernel would give EFAULT.
template <class T>
concept UserMemory = requires(T memory, uintptr_t address, void* local, size_t size) {
  { memory.read(address, local, size) } -> std::same_as<bool>;
};

struct SystemCall {
  long number = 0;
  long arguments[6] = {};
};

// Every System V call but shmat and shmdt.
constexpr bool is_marshalled(long number) {
  switch (number) {
    case SYS_semget:
    case SYS_semop:
    case SYS_semtimedop:
    case SYS_semctl:
    case SYS_msgget:
    case SYS_msgsnd:
    case SYS_msgrcv:
    case SYS_msgctl:
    case SYS_shmget:
    case SYS_shmctl:
      return true;
    default:
      return false;
  }
}

constexpr bool may_sleep(const SystemCall& call) {
  return call.number == SYS_semop || call.number == SYS_semtimedop || call.number == SYS_msgsnd ||
         call.number == SYS_msgrcv;
}

// Where a result's data goes, and the most that there can be.
struct Output {
  uintptr_t address = 0;
  size_t size = 0;
};

inline constexpr size_t kLargestStatus = 128;

template <UserMemory Memory>
class Marshal {
 public:
  // `data` holds limits.capacity bytes.
  Marshal(const SystemCall& call, const CallLimits& limits, Memory& memory, Frame& frame, std::byte* data)
      : call_(call), limits_(limits), memory_(memory), frame_(frame), data_(data) {}

  // Fills the frame and its data. Returns 0, or the -errno with which the call ends here.
  //
  // Only the set knows how many `values` SETALL must read. Given too few, it makes its checks and returns
  // that.
  long pack(size_t values = 0) {
    const long* argument = call_.arguments;
    frame_ = Frame{.id = static_cast<int32_t>(argument[0])};
    switch (call_.number) {
      case SYS_semget:
        return get(Op::Semget, static_cast<int32_t>(argument[1]), argument[2]);
      case SYS_msgget:
        return get(Op::Msgget, 0, argument[1]);
      case SYS_shmget:
        if ((argument[2] & sysv::kNamedSemaphore) != 0 && !copy_name(argument[3], argument[4]))
          return -EINVAL;
        return get(Op::Shmget, argument[1], argument[2]);
      case SYS_semctl:
        frame_.number = static_cast<int32_t>(argument[1]);
        frame_.value = static_cast<int32_t>(argument[3]);
        if (const long error = control(Op::Semctl, argument[2], sizeof(semid_ds))) return error;
        return frame_.flags != SETALL || values == 0 || copy_in(buffer(), values * sizeof(uint16_t))
                   ? 0
                   : -EFAULT;
      case SYS_msgctl:
        return control(Op::Msgctl, argument[1], sizeof(msqid_ds));
      case SYS_shmctl:
        return control(Op::Shmctl, argument[1], sizeof(shmid_ds));
      case SYS_semop:
        return operate(argument[1], argument[2], 0);
      case SYS_semtimedop:
        return operate(argument[1], argument[2], argument[3]);
      case SYS_msgsnd:
        return send(argument[1], argument[2], argument[3]);
      case SYS_msgrcv:
        return receive(argument[1], argument[2], argument[3], argument[4]);
      default:
        return -ENOSYS;
    }
  }

  // Of a call that has been packed.
  Output output() const {
    if (frame_.op == Op::Msgrcv) return {buffer(), frame_.size + sizeof(long)};
    if (may_sleep(frame_.op)) return {};
    if (frame_.op == Op::Shmctl && frame_.flags == sysv::kGetSemaphoreName)
      return {buffer(), sizeof(sysv::SemaphoreName)};
    if (frame_.op == Op::Shmctl && frame_.flags == sysv::kListSemaphores)
      return {buffer(), sysv::kMostListedSemaphores * sizeof(int32_t)};
    return {buffer(), frame_.op == Op::Semctl && frame_.flags == GETALL ? limits_.capacity : kLargestStatus};
  }

 private:
  long get(Op op, int64_t size, int32_t flags) {
    frame_.op = op;
    frame_.size = size;
    frame_.flags = flags;
    return 0;
  }

  long control(Op op, int32_t command, size_t status_size) {
    frame_.op = op;
    frame_.flags = command;
    if (frame_.id < 0 || command < 0) return -EINVAL;
    return command != IPC_SET || copy_in(buffer(), status_size) ? 0 : -EFAULT;
  }

  long operate(uintptr_t ops, uint32_t count, uintptr_t timeout) {
    frame_.op = Op::Semop;
    timespec wait{};
    if (timeout != 0 && !memory_.read(timeout, &wait, sizeof(wait))) return -EFAULT;
    if (count > limits_.semopm) return -E2BIG;
    if (count == 0) return -EINVAL;
    if (!copy_in(ops, count * sizeof(sembuf))) return -EFAULT;
    if (frame_.id < 0 || wait.tv_sec < 0 || wait.tv_nsec < 0 || wait.tv_nsec >= kSecond) return -EINVAL;
    if (timeout != 0) frame_.timeout = std::min(wait.tv_sec, kCentury) * kSecond + wait.tv_nsec;
    return 0;
  }

  long send(uintptr_t message, uint64_t size, int32_t flags) {
    frame_.op = Op::Msgsnd;
    frame_.flags = flags;
    if (!memory_.read(message, &frame_.value, sizeof(frame_.value))) return -EFAULT;
    if (size > limits_.msgmax || frame_.id < 0 || frame_.value < 1) return -EINVAL;
    return copy_in(message + sizeof(long), size) ? 0 : -EFAULT;
  }

  long receive(uintptr_t message, int64_t capacity, int64_t type, int32_t flags) {
    frame_.op = Op::Msgrcv;
    frame_.flags = flags;
    frame_.value = type;
    frame_.size = capacity;
    if (frame_.id < 0 || capacity < 0) return -EINVAL;
    if ((flags & MSG_COPY) == 0) return 0;
    if ((flags & MSG_EXCEPT) != 0 || (flags & IPC_NOWAIT) == 0) return -EINVAL;
    // Linux makes room for the copy by reading the buffer.
    return memory_.read(message, data_, std::min<uint64_t>(capacity, limits_.msgmax)) ? 0 : -EFAULT;
  }

  bool copy_name(uintptr_t address, size_t size) {
    return size == 0 || (size <= sysv::kLongestSemaphoreName && copy_in(address, size));
  }

  bool copy_in(uintptr_t address, size_t size) {
    frame_.length = size;
    return size <= limits_.capacity && memory_.read(address, data_, size);
  }

  uintptr_t buffer() const {
    return call_.arguments[frame_.op == Op::Msgrcv ? 1 : frame_.op == Op::Semctl ? 3 : 2];
  }

  static constexpr long kSecond = 1'000'000'000;
  static constexpr long kCentury = 100L * 365 * 24 * 3600;  // in seconds

  const SystemCall& call_;
  const CallLimits& limits_;
  Memory& memory_;
  Frame& frame_;
  std::byte* data_;
};

}  // namespace keyspan::programs
