#include "sysv/rules.h"

#include <sys/msg.h>
#include <sys/sem.h>
#include <sys/shm.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cerrno>

#include "base/overloaded.h"
#include "sysv/address.h"
#include "sysv/named_semaphore.h"
#include "sysv/objects/semaphores.h"
#include "sysv/overcommit.h"
#include "sysv/segment_maker.h"

namespace keyspan::sysv {
namespace {

constexpr uint64_t kPageSize = 4096;

struct Commands {
  int stat;
  int stat_any;
  int info;
};
constexpr std::array<Commands, 3> kCommands{{
    {SEM_STAT, SEM_STAT_ANY, SEM_INFO},
    {MSG_STAT, MSG_STAT_ANY, MSG_INFO},
    {SHM_STAT, SHM_STAT_ANY, SHM_INFO},
}};

const Commands& commands_of(Kind kind) { return kCommands.at(static_cast<size_t>(kind)); }

int clamped(uint64_t value) { return static_cast<int>(std::min<uint64_t>(value, INT32_MAX)); }

// The fields that no limit fills hold Linux's constants.
Bytes set_info(const Limits& limits, const Tally* total) {
  constexpr Limits kDefaults;
  return bytes_of(seminfo{
      .semmap = kDefaults.semmns,
      .semmni = clamped(limits.semmni),
      .semmns = clamped(limits.semmns),
      .semmnu = kDefaults.semmns,
      .semmsl = clamped(limits.semmsl),
      .semopm = clamped(limits.semopm),
      .semume = kDefaults.semopm,
      .semusz = total != nullptr ? clamped(total->usage.objects) : 20,
      .semvmx = kMaxSemaphoreValue,
      .semaem = total != nullptr ? clamped(total->usage.units) : kMaxSemaphoreValue,
  });
}

Bytes queue_info(const Limits& limits, const Tally* total) {
  constexpr Limits kDefaults;
  msginfo out{};
  out.msgpool = clamped(total != nullptr ? total->usage.objects : kDefaults.msgmni * kDefaults.msgmnb / 1024);
  out.msgmap = clamped(total != nullptr ? total->messages : kDefaults.msgmnb);
  out.msgtql = clamped(total != nullptr ? total->message_bytes : kDefaults.msgmnb);
  out.msgmax = clamped(limits.msgmax);
  out.msgmnb = clamped(limits.msgmnb);
  out.msgmni = clamped(limits.msgmni);
  out.msgssz = 16;
  out.msgseg = UINT16_MAX;
  return bytes_of(out);
}

// A page that a node swaps out is still in memory at its shard, so shm_swp is 0.
Bytes segment_info(const Limits& limits, const Tally* total, uint64_t resident_pages) {
  if (total != nullptr) {
    shm_info out{};
    out.used_ids = clamped(total->usage.objects);
    out.shm_tot = total->usage.units;
    out.shm_rss = resident_pages;
    return bytes_of(out);
  }
  shminfo out{};
  out.shmmax = limits.shmmax;
  out.shmmin = 1;
  out.shmmni = out.shmseg = limits.shmmni;
  out.shmall = limits.shmall;
  return bytes_of(out);
}

}  // namespace

Target target_of(const Request& request) {
  return std::visit(
      Overloaded{
          [](const Get& get) { return Target{get.kind, 0}; },
          [](const Operate& operate) { return Target{Kind::Set, operate.id}; },
          [](const Send& send) { return Target{Kind::Queue, send.id}; },
          [](const Receive& receive) { return Target{Kind::Queue, receive.id}; },
          [](const Control& control) { return Target{control.kind, control.id}; },
          [](const FileSystem&) { return Target{Kind::Segment, kDeviceNumbersShard}; },
          [](const SpaceCall&) { return Target{Kind::Segment, kSpacesShard}; },
          [](const Sighting& file) { return Target{Kind::Segment, static_cast<uint16_t>(file.inode)}; },
          [](const Memo& memo) { return Target{Kind::Segment, static_cast<int32_t>(memo.name >> 48)}; },
          [](const auto& mapping) { return Target{Kind::Segment, mapping.id}; },
      },
      request);
}

int argument_error(const Request& request, const Limits& limits) {
  const auto* operate = std::get_if<Operate>(&request);
  if (operate != nullptr && operate->ops.size() > limits.semopm) return E2BIG;
  const Target target = target_of(request);
  if (!is_valid(target.kind) || target.id < 0) return EINVAL;

  return std::visit(
      Overloaded{
          [&](const Get& get) { return get.kind == Kind::Set && get.size > limits.semmsl ? EINVAL : 0; },
          [](const Operate& semop) { return semop.ops.empty() ? EINVAL : 0; },
          [&](const Send& send) { return send.text.size() > limits.msgmax || send.type < 1 ? EINVAL : 0; },
          [](const Receive& receive) {
            const bool bad_copy =
                (receive.flags & MSG_COPY) != 0 && (receive.flags & (MSG_EXCEPT | IPC_NOWAIT)) != IPC_NOWAIT;
            return receive.capacity < 0 || bad_copy ? EINVAL : 0;
          },
          [](const Control& control) {
            const bool sets_value = control.kind == Kind::Set && control.command == SETVAL;
            return sets_value && (control.value < 0 || control.value > kMaxSemaphoreValue) ? ERANGE : 0;
          },
          [](const auto&) { return 0; },
      },
      request);
}

int creation_error(const Get& get, const Credentials& who, const Limits& limits) {
  if (get.kind == Kind::Queue) return 0;
  if (get.size == 0) return EINVAL;
  if (get.kind == Kind::Set) return get.size > UINT16_MAX + 1 ? EINVAL : 0;  // a sem_num has 16 bits
  if (get.size > limits.shmmax) return EINVAL;
  if (get.size > UINT64_MAX - (kPageSize - 1)) return ENOSPC;
  if ((get.flags & SHM_HUGETLB) != 0)
    return who.cap_ipc_lock ? ENOMEM : EPERM;  // a machine with no huge pages
  if (get.size > INT64_MAX) return EINVAL;
  if ((get.flags & (kExceedsMemory | SHM_NORESERVE)) != kExceedsMemory) return 0;
  return units_of(get.kind, get.size) > limits.shmall ? ENOSPC : ENOMEM;
}

uint64_t units_of(Kind kind, uint64_t size) {
  if (kind == Kind::Segment) return (size + kPageSize - 1) / kPageSize;
  return kind == Kind::Set ? size : 0;
}

Usage limit_of(Kind kind, const Limits& limits) {
  if (kind == Kind::Segment) return {limits.shmmni, limits.shmall};
  return kind == Kind::Set ? Usage{limits.semmni, limits.semmns} : Usage{limits.msgmni, 0};
}

bool uses_undo(const Request& request) {
  const auto* operate = std::get_if<Operate>(&request);
  return operate != nullptr &&
         std::ranges::any_of(operate->ops, [](const SemOp& op) { return (op.flags & SEM_UNDO) != 0; });
}

bool releases(const Request& request) {
  // A decrement counts: it may give a waiter its zero.
  if (const auto* operate = std::get_if<Operate>(&request)) return alters(operate->ops);
  const auto* control = std::get_if<Control>(&request);
  if (control == nullptr) return std::holds_alternative<Send>(request);
  if (control->command == IPC_RMID) return control->kind != Kind::Segment;
  return control->kind == Kind::Set &&
         (control->command == SETVAL || (control->command == SETALL && !control->input.empty()));
}

// An agent's own calls have no thread.
bool needs_live_thread(const Invoke& invoke) {
  return invoke.subject.tid != 0 && needs_live_thread(invoke.request);
}

bool needs_live_thread(const Request& request) {
  if (releases(request) || may_create(request) || std::holds_alternative<Operate>(request) ||
      std::holds_alternative<Attach>(request))
    return true;
  const auto* control = std::get_if<Control>(&request);
  if (control == nullptr) return false;
  const int command = control->command;
  return command == IPC_SET || command == IPC_RMID ||
         (control->kind == Kind::Segment &&
          (command == SHM_LOCK || command == SHM_UNLOCK || command == kUnlinkSemaphore));
}

// A post or a send that cannot block would have returned before any alarm. A receive takes nothing
// without a claim.
bool expires(const Invoke& invoke) {
  if (invoke.subject.tid == 0) return false;
  const Request& request = invoke.request;
  if (const auto* operate = std::get_if<Operate>(&request))
    return std::ranges::any_of(operate->ops, [](const SemOp& op) { return op.change <= 0; });
  const auto* send = std::get_if<Send>(&request);
  return send != nullptr && (send->flags & IPC_NOWAIT) == 0;
}

bool only_reads(const Request& request) {
  return (std::holds_alternative<Control>(request) && !releases(request)) ||
         std::holds_alternative<FindSharers>(request) || std::holds_alternative<CountResident>(request);
}

bool concerns_maker(const Request& request) {
  if (const auto* get = std::get_if<Get>(&request)) return get->kind == Kind::Segment;
  if (const auto* control = std::get_if<Control>(&request)) return control->command == kIsMadeElsewhere;
  return std::holds_alternative<Attach>(request);
}

std::optional<SyncCall> as_sync_call(const Subject& subject, const Request& request) {
  const auto* operate = std::get_if<Operate>(&request);
  SyncCall call{.thread = static_cast<uint32_t>(subject.tid),
                .process = static_cast<uint32_t>(subject.pid),
                .releases = releases(request),
                .space = subject.credentials.space};
  if (!call.releases && operate == nullptr && !std::holds_alternative<Receive>(request)) return std::nullopt;
  const Target target = target_of(request);
  call.object = uint64_t{static_cast<uint32_t>(target.id)} << 8 | request.index();
  call.key = call.object;
  if (operate == nullptr) return call;

  // The order of the operations does not change the key.
  constexpr uint64_t kSpread = 0x9e3779b97f4a7c15;
  bool lowers = false;
  bool raises = false;
  bool tests = false;
  uint64_t numbers = 0;  // a bit for each, modulo 64
  for (const SemOp& op : operate->ops) {
    (op.change < 0 ? lowers : op.change > 0 ? raises : tests) = true;
    numbers |= uint64_t{1} << (op.number % 64);
    if (op.change == 0) continue;
    call.key += std::rotl((op.number + uint64_t{1}) * kSpread, op.number % 61) * kSpread;
  }
  if (!lowers && !raises) call.key ^= numbers * kSpread;
  if (lowers != raises)
    call.move = lowers ? SyncCall::Move::Take : tests ? SyncCall::Move::Exclude : SyncCall::Move::Give;
  return call;
}

StatBySlot stat_by_slot(const Control& control) {
  if (control.command == commands_of(control.kind).stat) return StatBySlot::Checked;
  return control.command == commands_of(control.kind).stat_any ? StatBySlot::Unchecked : StatBySlot::No;
}

bool may_create(const Request& request) {
  const auto* get = std::get_if<Get>(&request);
  return get != nullptr && (get->key == IPC_PRIVATE || (get->flags & IPC_CREAT) != 0);
}

bool asks_for_info(const Control& control) {
  return is_valid(control.kind) && control.id >= 0 &&
         (control.command == IPC_INFO || control.command == commands_of(control.kind).info);
}

Result info(const Control& control, Limits limits, std::span<const Tally> tallies, uint64_t resident_pages) {
  Tally total;
  for (const Tally& tally : tallies) {
    if (tally.limits) limits = *tally.limits;
    total.usage.objects += tally.usage.objects;
    total.usage.units += tally.usage.units;
    total.messages += tally.messages;
    total.message_bytes += tally.message_bytes;
    total.highest_slot = std::max(total.highest_slot, tally.highest_slot);
  }
  const Tally* usage = control.command == IPC_INFO ? nullptr : &total;
  if (control.kind == Kind::Segment)
    return {total.highest_slot, segment_info(limits, usage, resident_pages), {}};
  return {total.highest_slot, (control.kind == Kind::Set ? set_info : queue_info)(limits, usage), {}};
}

}  // namespace keyspan::sysv
