#include "programs/request.h"

#include <sys/msg.h>
#include <sys/sem.h>
#include <sys/shm.h>

#include <algorithm>
#include <cstring>

#include "abi/marshal.h"
#include "sysv/named_semaphore.h"

namespace keyspan::programs {
namespace {

using sysv::Kind;

std::optional<sysv::Request> control(Kind kind, const Frame& frame, std::span<const std::byte> input,
                                     size_t status_size) {
  const bool sets_all = kind == Kind::Set && frame.flags == SETALL;
  if (!sets_all && input.size() != (frame.flags == IPC_SET ? status_size : 0)) return std::nullopt;
  return sysv::Control{.kind = kind,
                       .id = frame.id,
                       .command = frame.flags,
                       .number = frame.number,
                       .value = static_cast<int32_t>(frame.value),
                       .input = copy_bytes(input.data(), input.size())};
}

std::optional<sysv::Request> operate(const Frame& frame, std::span<const std::byte> input, size_t most) {
  static_assert(sizeof(sysv::SemOp) == sizeof(sembuf));
  const size_t count = input.size() / sizeof(sembuf);
  if (count == 0 || count > most) return std::nullopt;
  sysv::Operate request{.id = frame.id};
  request.ops.resize(count);
  std::memcpy(static_cast<void*>(request.ops.data()), input.data(), count * sizeof(sembuf));
  return request;
}

template <class Plain>
std::optional<sysv::Request> plain(std::span<const std::byte> input) {
  Plain request;
  static_assert(sizeof(request) <= kLargestStatus);
  if (input.size() != sizeof(request)) return std::nullopt;
  std::memcpy(static_cast<void*>(&request), input.data(), sizeof(request));
  return request;
}

}  // namespace

CallLimits call_limits(const Limits& limits) {
  constexpr size_t kLargestSet = 65536;  // it may be older than a lower semmsl
  const size_t capacity = std::max({limits.msgmax + sizeof(long), kLargestSet * sizeof(uint16_t),
                                    limits.semopm * sizeof(sembuf), kLargestStatus});
  return {.semopm = limits.semopm, .msgmax = limits.msgmax, .capacity = capacity};
}

std::optional<sysv::Request> to_request(const Frame& frame, std::span<const std::byte> data,
                                        const CallLimits& limits) {
  if (frame.length > data.size() || (frame.op > Op::Shmget && frame.id < 0)) return std::nullopt;
  const std::span<const std::byte> input = data.first(frame.length);
  switch (frame.op) {
    case Op::Semget:
      return sysv::Get{Kind::Set, frame.id, frame.size, frame.flags};
    case Op::Msgget:
      return sysv::Get{Kind::Queue, frame.id, 0, frame.flags};
    case Op::Shmget:
      if ((frame.flags & sysv::kNamedSemaphore) == 0)
        return sysv::Get{Kind::Segment, frame.id, frame.size, frame.flags};
      if (input.size() > sysv::kLongestSemaphoreName) return std::nullopt;
      return sysv::Get{Kind::Segment,
                       frame.id,
                       static_cast<uint32_t>(frame.size),
                       frame.flags,
                       frame.size >> sysv::kFirstValueShift,
                       std::string(reinterpret_cast<const char*>(input.data()), input.size())};
    case Op::Semctl:
      return control(Kind::Set, frame, input, sizeof(semid_ds));
    case Op::Msgctl:
      return control(Kind::Queue, frame, input, sizeof(msqid_ds));
    case Op::Shmctl:
      return control(Kind::Segment, frame, input, sizeof(shmid_ds));
    case Op::Semop:
      return operate(frame, input, limits.semopm);
    case Op::Msgsnd:
      if (input.size() > limits.msgmax || frame.value < 1) return std::nullopt;
      return sysv::Send{frame.id, frame.value, copy_bytes(input.data(), input.size()), frame.flags};
    case Op::Msgrcv:
      if (frame.size > INT64_MAX) return std::nullopt;
      return sysv::Receive{frame.id, frame.value, static_cast<int64_t>(frame.size), frame.flags,
                           frame.number != 0};
    case Op::Resident:
      return sysv::CountResident{frame.id};
    case Op::Ftok:
      return input.size() == sizeof(sysv::Memo) ? plain<sysv::Memo>(input) : plain<sysv::Sighting>(input);
    default:
      return std::nullopt;
  }
}

}  // namespace keyspan::programs
