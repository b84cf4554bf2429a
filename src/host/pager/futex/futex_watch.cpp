#include "pager/futex/futex_watch.h"

#include <linux/futex.h>
#include <sys/syscall.h>

#include <algorithm>

#include "base/slice.h"
#include "pager/futex/search_pace.h"

namespace keyspan::pager {
namespace {

using pages::kPageSize;

constexpr Duration kSlice = 100us;  // of searching, in one turn of the loop

constexpr Duration kFutexMemory = 5s;  // how long a sleeper counts as a sign of more

constexpr Duration kResidentsPeriod = 1s;  // so that a reused pid is seen to be new

constexpr Duration kFirstPatience = 50us;
constexpr Duration kLongestPatience = 10ms;

// A busy lock is free only just after the write that took its page away. See LockTurns.
constexpr unsigned kFetchesPerPrompt = 2;
constexpr uint64_t kLockSize = 16;  // an unlock may first write the owner, which follows the word

constexpr uint64_t kLargestLock = sizeof(pthread_rwlock_t);
constexpr int64_t kStoresToSleepAgain = 4;

constexpr unsigned kMostMissed = 16;  // a busy lock never stays free for long
constexpr Duration kTimeToAnnounce = 250ms;
constexpr Duration kTimeToTake = 2s;  // for the sleeper that a wake chose

bool waits_on_shared_futex(const Activity& activity) {
  // A timed wait that was stopped and continued shows as restart_syscall, with its arguments as they were.
  if (activity.call != SYS_futex && activity.call != SYS_restart_syscall) return false;
  const uint32_t operation = activity.arguments[1] & ~FUTEX_CLOCK_REALTIME;
  return (operation == FUTEX_WAIT || operation == FUTEX_WAIT_BITSET) && activity.arguments[0] % 4 == 0;
}

}  // namespace

void FutexWatch::on_dropped(pages::SegmentId segment, pages::PageRange range) {
  if (!segments_.in_use(segment)) return;
  dropped_ = true;
  retry_ = {};
  next_search_ = earliest_search_;
  const PageKey end{segment, range.end()};
  for (auto it = pages_.lower_bound({segment, range.first}); it != pages_.end() && it->first < end; ++it) {
    Page& page = it->second;
    if (!start_fetching(segment, page)) continue;
    const bool prompt = random_() % kFetchesPerPrompt == 0;
    fetches_.emplace(wiring_.now() + (prompt ? Duration() : page.patience), it->first);
    page.patience = std::clamp(page.patience * 2, kFirstPatience, kLongestPatience);
  }
}

void FutexWatch::on_readable(pages::SegmentId segment, pages::PageIndex page) {
  const auto found = pages_.find({segment, page});
  if (found == pages_.end()) return;
  Page& watched = found->second;
  watched.fetching = 0;
  const SegmentFile& file = segments_.file(segment);
  for (auto& [wake, done] : std::exchange(watched.wakes, {})) {
    if (const std::optional<int64_t> woken = file.wake_futex(wake.offset, wake.count, wake.bits)) {
      note_woken({segment, wake.offset}, *woken);
      done(*woken);
    } else {
      watched.wakes.emplace_back(wake, std::move(done));
    }
  }
  if (!watched.wakes.empty() && segments_.in_use(segment) && start_fetching(segment, watched))
    fetches_.emplace(wiring_.now() + kLongestPatience, found->first);
  const size_t woken = absl::erase_if(watched.words, [&](auto& entry) {
    const auto [offset, expected] = entry.first;
    if (word_at({segment, offset}) == expected) {
      if (std::exchange(entry.second.due, kNever) != kNever) ++entry.second.missed;
      entry.second.is_announced = false;
      return false;
    }
    if (awaits_wake({segment, page}, entry.second)) return false;
    note_woken({segment, offset}, file.wake_futex(offset).value_or(0));
    return true;
  });
  if (woken > 0) watched.patience = {};
  if (watched.words.empty() && watched.wakes.empty()) pages_.erase(found);
}

// Even a sleeper that a wake chose can lose, since other nodes wake theirs when they see the word change.
void FutexWatch::note_woken(const Place& place, int64_t threads) {
  if (threads <= 0) return;
  Woken& woken = woken_[place];
  woken = {std::max(woken.stores, threads * kStoresToSleepAgain), wiring_.now()};
}

bool FutexWatch::awaits_wake(const PageKey& key, Sleepers& sleepers) {
  if (!sleepers.are_traced || sleepers.missed >= kMostMissed || unannounced_.contains(key.first))
    return false;
  const Time now = wiring_.now();
  if (sleepers.due == kNever) {
    sleepers.due = now + kTimeToAnnounce;
  } else if (now < sleepers.due) {
    return true;
  } else if (!sleepers.is_announced) {
    unannounced_.insert(key.first);
    return false;
  } else if (now >= sleepers.due + kTimeToTake) {
    return false;
  }
  fetches_.emplace(now + kTimeToAnnounce, key);
  return true;
}

// The sleepers wake, look at their words, and get SIGBUS.
void FutexWatch::on_lost(pages::SegmentId segment, pages::PageIndex page) {
  const auto found = pages_.find({segment, page});
  if (found == pages_.end()) return;
  for (const auto& [word, search] : found->second.words) segments_.file(segment).wake_futex(word.first);
  give_up_wakes(found->second);
  pages_.erase(found);
}

std::optional<HeldLock> FutexWatch::lock_at(pages::SegmentId segment, uint64_t offset) const {
  const auto page = pages_.find({segment, offset / kPageSize});
  if (page == pages_.end()) return std::nullopt;
  for (const auto& [word, search] : page->second.words) {
    if (offset - word.first < kLockSize) return HeldLock{word.first, word.second};
  }
  return std::nullopt;
}

FutexWatch::Woken* FutexWatch::find_woken(const Place& place) {
  const Place last{place.segment, place.offset + kLargestLock};
  for (auto it = woken_.lower_bound({place.segment, place.offset - std::min(place.offset, kLargestLock)});
       it != woken_.end() && it->first < last; ++it) {
    if (it->second.stores > 0) return &it->second;
  }
  return nullptr;
}

void FutexWatch::count_store(const pages::Fault& fault) {
  if (!fault.may_be_in_vain) return;
  if (Woken* woken = find_woken({fault.segment, fault.page * kPageSize + fault.offset})) --woken->stores;
}

void FutexWatch::wake(const Wake& wake, std::function<void(int64_t)> done) {
  if (!segments_.in_use(wake.segment)) return done(0);
  if (wake.count <= 0) {
    next_questions_.emplace(Place{wake.segment, wake.offset}, std::move(done));
    return;
  }
  const PageKey key{wake.segment, wake.offset / kPageSize};
  Page& page = pages_[key];
  page.wakes.emplace_back(wake, std::move(done));
  if (start_fetching(key.first, page)) fetch(key);
}

void FutexWatch::report_sleeper(const Place& place) {
  while (const auto question = questions_.extract(place)) question.mapped()(1);
}

void FutexWatch::report_none(Questions& questions) {
  for (const auto& [place, done] : std::exchange(questions, {})) done(0);
}

// The words that a thread may be asleep on. A stray could have woken, and slept again at the same address.
absl::InlinedVector<FutexWatch::Place, 2> FutexWatch::places_of(Space& space, pid_t thread,
                                                                const Activity& activity) const {
  absl::InlinedVector<Place, 2> places;
  if (!waits_on_shared_futex(activity)) return places;
  const uint64_t address = activity.arguments[0];
  if (const auto stray = strays_.find(thread); stray != strays_.end() && stray->second.address == address)
    places.push_back(stray->second.place);
  if (const std::optional<Place> place = place_at(space, address)) places.push_back(*place);
  return places;
}

std::optional<FutexWatch::Place> FutexWatch::place_at(Space& space, uint64_t address) {
  const Mapping* mapping = space.layout().find(address);
  if (mapping == nullptr) return std::nullopt;
  return Place{mapping->segment, mapping->page_at(address) * kPageSize + address % kPageSize};
}

void FutexWatch::visit_sleepers(programs::SleeperVisitor visit) {
  for (const AddressSpaceId id : spaces_.ids()) {
    Space& space = *spaces_.find(id);
    const Spaces::Owner& owner = spaces_.owner(id);
    const auto sleepers = owner.process != 0 ? probe_.sleepers_in(space.memory()) : std::nullopt;
    if (!sleepers) continue;
    for (const FutexSleeper& sleeper : *sleepers) {
      const std::optional<Place> place = place_at(space, sleeper.address);
      if (!place) continue;
      visit({.uid = spaces_.user(id),
             .pid = owner.pid,
             .tid = static_cast<int32_t>(sleeper.thread),
             .host_pid = owner.host_pid,
             .space = spaces_.key_space(id),
             .cause = programs::Cause::Lock,
             .object = segments_.shmid(place->segment),
             .which = static_cast<int64_t>(place->offset)},
            sleeper.sleeps);
    }
  }
}

void FutexWatch::on_shift(Space& space) {
  if (space.userfault().state().users < 2) return;
  for (const pid_t thread : residents_.threads_in(space.id())) {
    const Activity activity = activity_of(space, thread);
    const auto places = places_of(space, thread, activity);
    const uint64_t address = activity.arguments[0];
    // A view names nothing once its attachment has gone.
    if (places.empty() || !(space.is_shifting(address) || space.layout().is_in_view(address))) continue;
    segments_.hold(places.front().segment);
    if (const auto old = strays_.extract(thread)) segments_.release(old.mapped().place.segment);
    strays_[thread] = {space.id(), address, places.front()};
  }
}

bool FutexWatch::is_asleep(pid_t thread, const Stray& stray) {
  Space* space = spaces_.find(stray.space);
  if (space == nullptr) return false;
  const Activity activity = activity_of(*space, thread);
  return space->userfault().is_late() ||
         (waits_on_shared_futex(activity) && activity.arguments[0] == stray.address);
}

void FutexWatch::give_up_wakes(Page& page) {
  for (const auto& [wake, done] : std::exchange(page.wakes, {})) done(0);
}

// The cache forgets the faults that wait when a segment is detached.
void FutexWatch::sweep() {
  absl::erase_if(unannounced_, [&](pages::SegmentId segment) { return !segments_.in_use(segment); });
  absl::erase_if(woken_, [&](const auto& entry) {
    return entry.second.stores <= 0 || wiring_.now() - entry.second.at > kFutexMemory;
  });
  absl::erase_if(strays_, [&](const auto& entry) {
    if (is_asleep(entry.first, entry.second)) return false;
    segments_.release(entry.second.place.segment);
    return true;
  });
  for (auto it = pages_.begin(); it != pages_.end();) {
    const pages::SegmentId segment = it->first.first;
    const bool in_use = segments_.in_use(segment);
    if (!in_use || it->second.fetching != segments_.attachment(segment)) give_up_wakes(it->second);
    it = in_use ? std::next(it) : pages_.erase(it);
  }
}

bool FutexWatch::poll() {
  if (next_deadline() == kNever) return false;
  const Time now = wiring_.now();
  if (now < next_deadline()) return false;
  while (!fetches_.empty() && fetches_.begin()->first <= now)
    fetch(fetches_.extract(fetches_.begin()).mapped());
  if (!searching_ && (now >= next_search_ || !next_questions_.empty())) {
    questions_ = std::exchange(next_questions_, {});
    ++search_;
    searching_ = true;
    dropped_ = false;
    spaces_left_ = spaces_.ids();
    cost_ = {};
    if (now >= residents_due_) refresh_residents();
  }
  if (!residents_.is_fresh()) {
    for (const Slice slice(wiring_.loop.clock()); !residents_.is_fresh() && !slice.is_over();)
      residents_.place_one();
  }
  if (searching_ && residents_.is_fresh()) search_some();
  return true;
}

Time FutexWatch::next_deadline() const {
  if (searching_ || !next_questions_.empty()) return Time();
  return std::min(next_search_, fetches_.empty() ? kNever : fetches_.begin()->first);
}

void FutexWatch::search_some() {
  const Time start = wiring_.now();
  while (wiring_.now() - start < kSlice && residents_.is_fresh() &&
         !(threads_left_.empty() && spaces_left_.empty())) {
    if (!threads_left_.empty()) {
      const auto [id, thread] = threads_left_.back();
      threads_left_.pop_back();
      examine(id, thread);
      continue;
    }
    const AddressSpaceId id = spaces_left_.back();
    spaces_left_.pop_back();
    examine(id);
  }
  // If the agent was preempted meanwhile, that is no cost of the search.
  cost_ += std::min(wiring_.now() - start, 2 * kSlice);
  if (threads_left_.empty() && spaces_left_.empty()) finish_search();
}

void FutexWatch::refresh_residents() {
  if (std::exchange(residents_search_, search_) == search_) return;
  residents_.refresh();
  residents_due_ = wiring_.now() + kResidentsPeriod;
}

// Where the probe has no answer, or strays must be told from other threads, each thread is read in /proc.
void FutexWatch::examine(AddressSpaceId id) {
  Space* space = spaces_.find(id);
  if (space == nullptr) return;
  const bool is_plain = strays_.empty() && spaces_.owner(id).process != 0;
  if (const auto sleepers = is_plain ? probe_.sleepers_in(space->memory()) : std::nullopt) {
    for (const FutexSleeper& sleeper : *sleepers) {
      space = spaces_.find(id);  // the cache may have noticed its end
      if (const auto place = space != nullptr ? place_at(*space, sleeper.address) : std::nullopt)
        note_sleeper(*place, sleeper.expected, sleeper.is_traced != 0);
    }
    return;
  }
  refresh_residents();
  if (!residents_.is_fresh()) return spaces_left_.push_back(id);
  for (const pid_t thread : residents_.threads_in(id)) threads_left_.emplace_back(id, thread);
}

void FutexWatch::examine(AddressSpaceId id, pid_t thread) {
  Space* space = spaces_.find(id);
  if (space == nullptr) return;
  const Activity activity = activity_of(*space, thread);
  for (const Place& place : places_of(*space, thread, activity))
    note_sleeper(place, activity.arguments[2], false);
}

void FutexWatch::note_sleeper(const Place& place, uint32_t expected, bool is_traced) {
  last_found_ = wiring_.now();
  const auto [segment, offset] = place;
  const PageKey key{segment, offset / kPageSize};
  Page& page = pages_[key];
  Sleepers& sleepers = page.words[{offset, expected}];
  const uint64_t last_found = std::exchange(sleepers.search, search_);
  sleepers.are_traced = is_traced || (sleepers.are_traced && last_found == search_);
  if (questions_.contains(place)) {
    sleepers.is_announced = true;
    sleepers.missed = 0;
  }
  report_sleeper(place);
  // Even a page that has stayed here is compared: a waker can be killed while it offers other nodes a turn.
  const bool is_due = last_found == 0 || !wiring_.cache->right(segment, key.second) ||
                      (last_found != search_ && word_at(place) != expected);
  if (is_due && start_fetching(segment, page)) fetch(key);
}

uint32_t FutexWatch::word_at(const Place& place) const {
  uint32_t value = 0;
  segments_.file(place.segment).read(place.offset, sizeof(value), &value);
  return value;
}

void FutexWatch::finish_search() {
  searching_ = false;
  for (const auto& [thread, stray] : strays_) report_sleeper(stray.place);
  report_none(questions_);
  for (auto it = pages_.begin(); it != pages_.end();) {
    absl::erase_if(it->second.words, [&](const auto& entry) { return entry.second.search != search_; });
    it = it->second.words.empty() && it->second.wakes.empty() ? pages_.erase(it) : std::next(it);
  }
  const Time now = wiring_.now();
  const SearchPace pace(cost_, now - last_found_ < kFutexMemory);
  earliest_search_ = now + pace.rest;
  retry_ = dropped_ ? pace.rest : std::clamp(retry_ * 2, pace.rest, pace.longest_retry);
  next_search_ = spaces_.empty() ? kNever : now + retry_;
}

// False if the page is on its way already.
bool FutexWatch::start_fetching(pages::SegmentId segment, Page& page) {
  const uint64_t attachment = segments_.attachment(segment);
  return std::exchange(page.fetching, attachment) != attachment;
}

void FutexWatch::fetch(const PageKey& key) {
  if (!pages_.contains(key)) return;
  if (!segments_.in_use(key.first)) {
    give_up_wakes(pages_.at(key));
    pages_.erase(key);
  } else if (wiring_.cache->right(key.first, key.second)) {
    on_readable(key.first, key.second);
  } else {
    wiring_.cache->fault({.segment = key.first, .page = key.second});
  }
}

void FutexWatch::end() {
  for (auto& [key, page] : pages_) give_up_wakes(page);
  report_none(questions_);
  report_none(next_questions_);
  pages_.clear();
  fetches_.clear();
  strays_.clear();
  woken_.clear();
  unannounced_.clear();
  spaces_left_.clear();
  threads_left_.clear();
  residents_.end();
  searching_ = false;
  next_search_ = kNever;
}

}  // namespace keyspan::pager
