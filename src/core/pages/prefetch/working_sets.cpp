#include "pages/prefetch/working_sets.h"

#include <algorithm>

namespace keyspan::pages {
namespace {

constexpr uint64_t kMostWeight = 100'000;  // entries and their extents: about 30 MB at worst
constexpr size_t kMostBareLocks = 4096;
constexpr unsigned kSamplesToForecast = 2;
constexpr unsigned kLongestTrust = 127;
constexpr uint64_t kMostDrift = 2;  // pages
constexpr unsigned kFreeToCountOn = 4;
constexpr size_t kMostHabits = 1024;
constexpr size_t kMostKeys = 8;
constexpr uint64_t kLongestHabit = 512;
constexpr uint64_t kLongestHunch = 4096;  // a longer run is left to a scan
constexpr uint64_t kMostRunsTold = 3;     // apart, in one interval

uint64_t lock_cue(uint64_t key) { return cue_of({key}); }
uint64_t fault_cue(const Fault& fault) {
  return cue_of({fault.segment, fault.page, static_cast<uint64_t>(fault.access)});
}

}  // namespace

WorkingSets::Entry* WorkingSets::find(uint64_t cue) {
  if (const auto found = entries_.find(cue); found != entries_.end()) return &found->second;
  auto old = older_.extract(cue);
  if (old.empty()) return nullptr;
  weight_ += 1 + old.mapped().once.parts().size();
  return &entries_.insert(std::move(old)).position->second;
}

WorkingSets::Entry& WorkingSets::get(uint64_t cue) {
  if (Entry* entry = find(cue)) return *entry;
  if (++weight_ > kMostWeight) {
    older_ = std::exchange(entries_, {});
    weight_ = 0;
  }
  return entries_[cue];
}

// Only lazy pages are forecast, so work on strict ones makes no entry.
void WorkingSets::train(uint64_t cue, Trail::Sample sample) {
  sample.pages = sample.pages.in_lazy_segments();
  if (sample.pages.empty() && (find(cue) == nullptr || find(cue)->samples == 0)) return;
  Entry& entry = get(cue);
  weight_ += std::max(sample.pages.parts().size(), entry.once.parts().size()) - entry.once.parts().size();
  if (entry.samples++ == 0) entry.once = entry.twice = sample.pages;
  Footprint expected = sample.pages & entry.twice;
  const bool steady = entry.samples > 1 && (expected - entry.expected).count() <= kMostDrift &&
                      (entry.expected - expected).count() <= (entry.trust > 0 ? kMostDrift : 0);
  if (!steady) {
    entry.trust = entry.longest_trust = 0;
  } else if (entry.trust > 0) {
    --entry.trust;
  } else {
    entry.trust = entry.longest_trust = std::min(4 * entry.longest_trust + 3, kLongestTrust);
  }
  entry.expected = std::move(expected);
  entry.twice = sample.pages & entry.once;
  entry.once = std::move(sample.pages);
  entry.late = sample.late & entry.expected;
  entry.late_after = sample.late_after;
}

// A lock is worth knowing as one even with no sample, but only the latest few are.
void WorkingSets::train_lock(uint64_t cue, const Trail& trail) {
  if (find(cue) == nullptr) new_locks_.push_back(cue);
  if (new_locks_.size() > kMostBareLocks) {
    const uint64_t oldest = new_locks_.front();
    new_locks_.pop_front();
    if (const Entry* old = find(oldest); old != nullptr && old->samples == 0)
      weight_ -= std::min<uint64_t>(weight_, entries_.erase(oldest));
  }
  train(cue, {.pages = trail.used()});
  Entry& entry = get(cue);
  // A guess that was too long must shrink first.
  if (!trail.unreached().empty()) entry.trust = entry.longest_trust = 0;
}

void WorkingSets::train_starts(Thread& thread) {
  const Trail& trail = thread.trail;
  if (thread.habits.size() > kMostHabits) thread.habits.clear();
  for (const Trail::Start& start : trail.starts()) {
    const Fault& fault = start.fault;
    const uint64_t length = trail.certain_length(start);
    if (length == 0) continue;
    auto& lengths = thread.habits[start.habit];
    lengths = {length, lengths[0]};
    // A lone page is a forecast of nothing.
    Trail::Sample sample = trail.sample_since(&start);
    if (sample.pages.count() > 1 || fault.access == Access::Read || find(fault_cue(fault)) != nullptr)
      train(fault_cue(fault), std::move(sample));
  }
}

bool WorkingSets::close_work(Thread& thread) {
  const Trail& trail = thread.trail;
  if (thread.context != 0 && (!trail.used().empty() || find(thread.context) != nullptr))
    train(thread.context, trail.sample_since(nullptr));
  if (trail.used().empty()) return false;
  std::ranges::rotate(thread.past, thread.past.end() - 1);
  thread.past.front() = trail.used();
  thread.signature = trail.signature();
  thread.keys.clear();
  return true;
}

WorkingSets::Ending WorkingSets::begin_call(const SyncCall& call, Time now) {
  Thread& thread = threads_[call.thread];
  Ending ending;
  thread.trail.end(now);
  train_starts(thread);
  if (call.unlocks(thread.call)) {
    ending = {true, thread.trail.used()};
    train_lock(lock_cue(call.key), thread.trail);
  } else {
    ending.worked = close_work(thread);
  }
  Entry* lock = find(lock_cue(call.key));
  const SyncCall& taking = ending.unlocks ? thread.call : call;
  if (lock != nullptr && taking.move == SyncCall::Move::Exclude) lock->excludes = true;
  const bool gives_back =
      ending.unlocks || (lock != nullptr && lock->excludes && call.move == SyncCall::Move::Take);
  // A barrier's semaphores often take turns, so the cue leaves out which one this is.
  const uint64_t kind = cue_of({call.object, static_cast<uint64_t>(call.move)});
  const uint64_t repeats = std::ranges::count(thread.keys, kind);
  if (thread.keys.size() < kMostKeys) thread.keys.push_back(kind);
  thread.context = cue_of({call.thread, thread.signature, kind, repeats});
  thread.call = call;
  if (gives_back) thread.call.move = SyncCall::Move::Other;
  thread.trail = Trail();
  thread.hunch.reset();
  return ending;
}

WorkingSets::Entry* WorkingSets::entry_of_call(const Thread& thread) {
  Entry* lock = thread.call.may_lock() ? find(lock_cue(thread.call.key)) : nullptr;
  if (lock != nullptr) return lock;
  Entry* entry = find(thread.context);
  return entry != nullptr && entry->samples >= kSamplesToForecast ? entry : nullptr;
}

Forecast WorkingSets::forecast_of(const Entry& entry) {
  if (entry.samples < kSamplesToForecast) return {};
  return {entry.expected - entry.late, {}, entry.late, entry.late_after};
}

void WorkingSets::adopt(Trail& trail, const Entry& entry, const Forecast& forecast) {
  trail.foresee(forecast.expected, entry.trust > 0);
  trail.foresee(forecast.late, entry.trust > 0);
}

WorkingSets::Outlook WorkingSets::outlook(uint32_t id) {
  const Thread& thread = threads_[id];
  const Entry* entry = entry_of_call(thread);
  if (entry == nullptr) return {};
  return {forecast_of(*entry), entry == find(lock_cue(thread.call.key)),
          entry->free_in_a_row >= kFreeToCountOn};
}

Forecast WorkingSets::end_call(uint32_t id, bool succeeded, bool slept, Time now) {
  Thread& thread = threads_[id];
  thread.trail = Trail(now);
  if (Entry* lock = thread.call.may_lock() ? find(lock_cue(thread.call.key)) : nullptr)
    lock->free_in_a_row = succeeded && !slept ? lock->free_in_a_row + 1 : 0;
  if (!succeeded) {
    thread.call.move = SyncCall::Move::Other;
    thread.context = 0;
  }
  const Entry* entry = entry_of_call(thread);
  if (entry == nullptr) return {};
  Forecast forecast = forecast_of(*entry);
  adopt(thread.trail, *entry, forecast);
  return forecast;
}

Forecast WorkingSets::on_fault(const Fault& fault, bool followed, Time now) {
  Thread& thread = threads_[fault.thread];
  Trail& trail = thread.trail;
  if (trail.is_overdue(fault, now)) {
    trail.end(now);
    train_starts(thread);
    thread.context = 0;
    trail = Trail(now);
  }
  Forecast forecast;
  if (trail.foreseen().has(fault.segment, fault.page, fault.access)) return forecast;
  if (trail.continues(fault)) {
    if (fault.access == Access::Read) return forecast;
    const std::optional<SegmentRange> hunch = std::exchange(thread.hunch, {});
    if (hunch && hunch->segment == fault.segment && fault.page - hunch->range.first < hunch->range.count) {
      forecast.guessed.add(fault.segment, {fault.page, hunch->range.end() - fault.page}, Access::Write);
      trail.foresee(forecast.guessed, false);
    }
    return forecast;
  }

  const auto is_alike = [&](const Trail::Start& start) {
    return start.fault.segment == fault.segment && start.fault.access == fault.access;
  };
  const uint64_t earlier = std::min<uint64_t>(std::ranges::count_if(trail.starts(), is_alike), kMostRunsTold);
  const uint64_t habit = cue_of({fault.thread, fault.segment, static_cast<uint64_t>(fault.access), earlier,
                                 thread.call.object, static_cast<uint64_t>(thread.call.move)});
  if (followed) trail.start(fault, habit, now);

  const Entry* entry = find(fault_cue(fault));
  if (entry != nullptr) {
    forecast = forecast_of(*entry);
    adopt(trail, *entry, forecast);
    if (forecast.expected.has(fault.segment, fault.page + 1, fault.access)) return forecast;
  }
  const auto known = thread.habits.find(habit);
  const auto [last, before] = known == thread.habits.end() ? std::array<uint64_t, 2>{} : known->second;
  const auto [shorter, longer] = std::minmax(last, before);
  const bool steady = shorter > 1 && longer <= kLongestHabit && longer <= shorter + shorter / 8 + 1;
  const uint64_t seen =
      entry == nullptr ? 0 : entry->once.run_length(fault.segment, fault.page, fault.access);
  guess_run(thread, fault,
            steady                  ? longer
            : seen != 0             ? seen
            : last <= kLongestHabit ? last
                                    : 0,
            steady, forecast);
  return forecast;
}

// Write rights take good evidence, or a second page.
void WorkingSets::guess_run(Thread& thread, const Fault& fault, uint64_t length, bool sure,
                            Forecast& forecast) {
  if (length < 2 || length > (sure || fault.access == Access::Read ? kLongestHabit : kLongestHunch)) return;
  if (fault.access == Access::Write && !sure) {
    thread.hunch = {fault.segment, {fault.page + 1, length - 1}};
    return;
  }
  forecast.guessed.add(fault.segment, {fault.page, length}, fault.access);
  thread.trail.foresee(forecast.guessed, false);
}

PageSet WorkingSets::used_lately(const ExtentId& extent, unsigned intervals) const {
  PageSet pages;
  for (const auto& [id, thread] : threads_) {
    pages |= thread.trail.used().in(extent).used;
    for (unsigned age = 0; age < intervals; ++age) pages |= thread.past[age].in(extent).used;
  }
  return pages;
}

}  // namespace keyspan::pages
