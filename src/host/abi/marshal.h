#pragma once

// Moves a System V call between a program's memory and a Frame, with the checks that Linux makes before it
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

namespace keyspan::programs {

// A program's address space. Both methods return false where the kernel would give EFAULT.
template <class T>
concept UserMemory = requires(T memory, uintptr_t address, void* local, size_t size) {
  { memory.read(address, local, size) } -> std::same_as<bool>;
  { memory.write(address, local, size) } -> std::same_as<bool>;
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

template <UserMemory Memory>
class Marshal {
 public:
  // `data` holds limits.capacity bytes.
  Marshal(const SystemCall& call, const CallLimits& limits, Memory& memory, Frame& frame, std::byte* data)
      : call_(call), limits_(limits), memory_(memory), frame_(frame), data_(data) {}

  // Fills the frame and its data. Returns 0, or the -errno with which the call ends here.
  long pack() {
    const long* argument = call_.arguments;
    const Frame last = frame_;
    frame_ = Frame{.id = static_cast<int32_t>(argument[0])};
    switch (call_.number) {
      case SYS_semget:
        return get(Op::Semget, static_cast<int32_t>(argument[1]), argument[2]);
      case SYS_msgget:
        return get(Op::Msgget, 0, argument[1]);
      case SYS_shmget:
        return get(Op::Shmget, argument[1], argument[2]);
      case SYS_semctl:
        frame_.number = static_cast<int32_t>(argument[1]);
        frame_.value = static_cast<int32_t>(argument[3]);
        if (static_cast<int32_t>(argument[2]) == SETALL) guess_values(last);
        return control(Op::Semctl, argument[2], sizeof(semid_ds));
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

  // Once the frame holds a result: returns the call's value or -errno, or kResubmit with the frame refilled.
  long unpack() {
    if (frame_.result < 0) return frame_.result;
    if (frame_.op == Op::Semctl && frame_.flags == SETALL && frame_.result > 0) {
      // The set has made its checks, and said how many values to read.
      return copy_in(buffer(), frame_.result * sizeof(uint16_t)) ? kResubmit : -EFAULT;
    }
    if (frame_.length != 0 && !memory_.write(buffer(), data_, frame_.length)) return -EFAULT;
    return frame_.result;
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

  // Only the set knows how many values to read, but it has at least as many as a semget just asked for.
  void guess_values(const Frame& last) {
    if (last.op != Op::Semget || last.result != frame_.id) return;
    frame_.op = Op::Semctl;
    if (!copy_in(buffer(), last.size * sizeof(uint16_t))) frame_.length = 0;
  }

  bool copy_in(uintptr_t address, size_t size) {
    frame_.length = size;
    return size <= limits_.capacity && memory_.read(address, data_, size);
  }

  // Where a result's data goes.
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
