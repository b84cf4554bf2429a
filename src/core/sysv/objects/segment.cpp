#include "sysv/objects/segment.h"

#include <cerrno>

#include "base/codec.h"
#include "base/planted_bug.h"
#include "sysv/named_semaphore.h"
#include "sysv/objects/permissions.h"
#include "sysv/rules.h"
#include "sysv/segment_maker.h"

namespace keyspan::sysv {

std::vector<Origin> Segment::sharers() const {
  std::vector<Origin> origins;
  origins.reserve(mappings_.size());
  for (const auto& [origin, number] : mappings_) origins.push_back(origin);
  return origins;
}

void Segment::answer(const Call& stat, int64_t value, const shmid_ds& description,
                     const StepContext& context) {
  times_.answer(stat, header.id, value, description, context);
}

void Segment::count_fork(Call& call, const StepContext& context) {
  auto* mappings = std::get_if<CountMappings>(&call.request);
  if (mappings == nullptr || mappings->change <= 0 || mappings->failed != 0) return;
  forked_at_ = call.arrived;
  changed_at_ = std::max(changed_at_, call.arrived);
  count(call.from, std::exchange(mappings->change, 0), call.subject.pid, context);
}

bool Segment::is_awaited_last_detach(const Call& call) const {
  const auto* count = std::get_if<CountMappings>(&call.request);
  return count != nullptr && count->awaited && (header.mode & SHM_DEST) != 0 &&
         std::cmp_greater_equal(-int64_t{count->change}, status_.mappings);
}

void Segment::run(const Call& call, const StepContext& context) {
  const Subject& subject = call.subject;
  if (!only_reads(call.request)) changed_at_ = std::max(changed_at_, call.arrived);
  if (const auto* attach = std::get_if<Attach>(&call.request)) {
    const uint32_t wanted = kRead | ((attach->flags & SHM_RDONLY) != 0 ? 0 : kWrite) |
                            ((attach->flags & SHM_EXEC) != 0 ? kExecute : 0);
    if (!permits(header, subject.credentials, wanted)) return context.reply(call, -EACCES);
    if (!maker_) maker_ = subject.machine;
    if ((attach->flags & kTwinAttach) != 0) {
      add_unseen(call.from, 1);
      twins_[{call.from, call.id}] = subject.pid;
    } else {
      add(call.from, 1);
      times_.open(call, context);
      if (!attach->may_fail) times_.succeed(call.from, call.id, status_, context);
    }
    const bool may_write = permits(header, subject.credentials, kRead | kWrite);
    context.tell(call.from, call.id, Done{static_cast<uint32_t>(header.key), encode(may_write), info()});
  } else if (const auto* mappings = std::get_if<CountMappings>(&call.request)) {
    if (mappings->failed != 0) {
      times_.fail(call.from, mappings->failed, context);
      twins_.erase({call.from, mappings->failed}) != 0 ? add_unseen(call.from, -1) : add(call.from, -1);
    } else {
      count(call.from, end_twins(call.from, mappings->change, subject.pid), subject.pid, context);
    }
    context.reply(call, 0);
  } else if (std::holds_alternative<CountResident>(call.request)) {
    context.tell(call.from, call.id, Done{0, {}, may_have_pages() ? std::optional(info()) : std::nullopt});
  } else if (std::holds_alternative<FindSharers>(call.request)) {
    context.reply(call, 0, encode(sharers()));
  } else if (std::get<Control>(call.request).command == kGetFirstValue) {
    context.reply(call, first_value_ ? int64_t{*first_value_} : -EINVAL);
  } else if (std::get<Control>(call.request).command == kGetSemaphoreName) {
    if (!shows_name_to(subject.credentials.uid)) return context.reply(call, -EINVAL);
    was_listed_ = true;
    SemaphoreName answer{header.uid};
    name_.copy(answer.text, kLongestSemaphoreName);
    context.reply(call, 0, copy_bytes(&answer, sizeof(answer)));
  } else if (std::get<Control>(call.request).command == kIsMadeElsewhere) {
    context.reply(call, maker_ != subject.machine ? 1 : 0);
  } else {
    context.reply(call, -lock(std::get<Control>(call.request), subject.credentials));
  }
}

void Segment::hear(const Origin& from, const AttachNews& news, const StepContext& context) {
  if (news.succeeded != 0) return times_.succeed(from, news.succeeded, status_, context);
  times_.on_answer(from, news.question, context);
}

void Segment::drop_mappings(const Origin& origin, const StepContext& context) {
  times_.expel(origin, status_, context);
  const auto is_its = [&](const auto& twin) { return twin.first.first == origin; };
  if (!KS_PLANTED_BUG("lasting-twin"))
    add_unseen(origin, -static_cast<int64_t>(absl::erase_if(twins_, is_its)));
  auto found = mappings_.find(origin);
  if (found != mappings_.end()) count(origin, -found->second, status_.lpid, context);
}

void Segment::describe(shmid_ds& out) const {
  sysv::describe(header, out.shm_perm);
  out.shm_segsz = size();
  out.shm_atime = status_.atime;
  out.shm_dtime = status_.dtime;
  out.shm_ctime = header.ctime;
  out.shm_cpid = status_.cpid;
  out.shm_lpid = status_.lpid;
  out.shm_nattch = status_.mappings;
}

int Segment::reconfigure(const shmid_ds& wanted, const Credentials&, const StepContext& context) {
  return set_permissions(header, wanted.shm_perm, context.now()) ? 0 : EINVAL;
}

void Segment::count(const Origin& origin, int64_t change, int32_t pid, const StepContext& context) {
  if (change == 0) return;
  (change > 0 ? status_.atime : status_.dtime) = context.now();
  times_.note_use(pid, status_);
  add(origin, change);
}

void Segment::add(const Origin& origin, int64_t change) {
  int64_t& own = mappings_[origin];
  change = std::max(change, -own);  // an origin cannot take away another's
  own += change;
  status_.mappings += change;
  if (own == 0) mappings_.erase(origin);
}

void Segment::add_unseen(const Origin& origin, int64_t change) {
  const auto shown = status_.mappings;
  add(origin, change);
  status_.mappings = shown;
}

// Returns the part of the change that shows.
int64_t Segment::end_twins(const Origin& origin, int64_t change, int32_t pid) {
  for (auto twin = twins_.begin(); twin != twins_.end() && change < 0;) {
    if (twin->second != pid) {
      ++twin;
      continue;
    }
    twin = twins_.erase(twin);
    add_unseen(origin, -1);
    ++change;
  }
  return change;
}

int Segment::lock(const Control& control, const Credentials& who) {
  const bool locking = control.command == SHM_LOCK;
  if (!locking && control.command != SHM_UNLOCK) return EINVAL;
  if (!who.cap_ipc_lock && (!owns(header, who) || (locking && !who.may_lock_memory))) return EPERM;
  header.mode = locking ? header.mode | SHM_LOCKED : header.mode & ~SHM_LOCKED;
  return 0;
}

}  // namespace keyspan::sysv
