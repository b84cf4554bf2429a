#include "sysv/objects/attach_times.h"

namespace keyspan::sysv {

void AttachTimes::note_use(int32_t pid, SegmentStatus& status) {
  status.lpid = pid;
  last_use_ = ++clock_;
}

void AttachTimes::open(const Call& attach, const StepContext& context) {
  open_[{attach.from, attach.id}] = {++clock_, attach.subject.pid, context.now()};
}

void AttachTimes::succeed(const Origin& origin, CallId attach, SegmentStatus& status,
                          const StepContext& context) {
  const auto found = open_.extract({origin, attach});
  if (!found) return;
  const Open& made = found.mapped();
  const auto show = [&](Ticket& last_use, int32_t& lpid, int64_t& atime) {
    atime = std::max(atime, made.time);
    if (made.order >= last_use) std::tie(last_use, lpid) = std::tie(made.order, made.pid);
  };
  show(last_use_, status.lpid, status.atime);
  for (auto later = readers_.upper_bound(made.order); later != readers_.end(); ++later) {
    shmid_ds description{};
    copy_out(later->second.description, &description);
    show(later->second.last_use, description.shm_lpid, description.shm_atime);
    later->second.description = bytes_of(description);
  }
  if (!has_open(origin)) stop_awaiting(origin, clock_, context);
}

void AttachTimes::fail(const Origin& origin, CallId attach, const StepContext& context) {
  open_.erase({origin, attach});
  if (!has_open(origin)) stop_awaiting(origin, clock_, context);
}

void AttachTimes::expel(const Origin& origin, SegmentStatus& status, const StepContext& context) {
  absl::erase_if(readers_, [&](const auto& reader) { return reader.second.name.first == origin; });
  while (has_open(origin)) succeed(origin, open_.lower_bound({origin, 0})->first.second, status, context);
}

void AttachTimes::answer(const Call& call, int32_t segment, int64_t value, const shmid_ds& description,
                         const StepContext& context) {
  Reader reader{{call.from, call.id}, value, bytes_of(description), last_use_};
  for (const auto& [name, attach] : open_) reader.awaited.insert(name.first);
  if (reader.awaited.empty()) return context.reply(call, value, std::move(reader.description));
  ++clock_;
  for (const Origin& origin : reader.awaited) context.tell(origin, 0, AskAttachers{segment, clock_});
  readers_[clock_] = std::move(reader);
}

void AttachTimes::on_answer(const Origin& origin, Ticket question, const StepContext& context) {
  for (auto at = open_.lower_bound({origin, 0}); at != open_.end() && at->first.first == origin; ++at)
    at->second.order = std::max(at->second.order, question);
  stop_awaiting(origin, question, context);
}

bool AttachTimes::has_open(const Origin& origin) const {
  const auto first = open_.lower_bound({origin, 0});
  return first != open_.end() && first->first.first == origin;
}

void AttachTimes::stop_awaiting(const Origin& origin, Ticket up_to, const StepContext& context) {
  for (auto at = readers_.begin(); at != readers_.end() && at->first <= up_to;) {
    Reader& reader = at->second;
    reader.awaited.erase(origin);
    if (!reader.awaited.empty()) {
      ++at;
      continue;
    }
    context.tell(reader.name.first, reader.name.second,
                 Done{reader.value, std::move(reader.description), {}});
    at = readers_.erase(at);
  }
}

}  // namespace keyspan::sysv
