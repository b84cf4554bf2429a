#include "pager/futex/unlock_watch.h"

#include <linux/hw_breakpoint.h>
#include <linux/perf_event.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <bit>

#include "pages/layout.h"

KS_EMBED_BPF(unlock_watch);

namespace keyspan::pager {
namespace {

using pages::kPageSize;

constexpr int kWordsOfAPage = 3;
constexpr Duration kStuck = 50ms;
constexpr Duration kLongestWatch = 1ms;
constexpr Duration kShortestPause = 2ms;
constexpr int kRest = 25;  // as a multiple of the time that a watch or its pause took

// Most locks are free at 0, and a catch then pauses their next holder. But glibc's spin lock is held at 0.
constexpr int kRestAtZero = 32 * kRest;

// A waiter needs two round trips, so one pause in 8 is 4 times as long, and one in 64 is 16 times.
Duration pause_for(uint32_t catches) {
  return kShortestPause * (1 << 2 * std::min(std::countr_zero(catches) / 3, 2));
}

// glibc's mutex names its owner two words after the lock, and an unlock clears that first.
uint64_t lock_of(uint64_t word, bool is_owner) {
  constexpr uint64_t kOwnerOffset = 8;
  return is_owner && word % kPageSize >= kOwnerOffset ? word - kOwnerOffset : word;
}

// For less time than a watchpoint keeps its thread.
void doze() {
  const timespec length{.tv_nsec = 30'000};
  const int slack = prctl(PR_GET_TIMERSLACK);
  prctl(PR_SET_TIMERSLACK, 1UL);
  nanosleep(&length, nullptr);
  prctl(PR_SET_TIMERSLACK, static_cast<unsigned long>(slack));
}

// Waits for an exec of the thread's process. Empty if the processor has no watchpoint to spare.
os::Fd set_watchpoint(pid_t thread, uint64_t address, int program) {
  perf_event_attr attributes{.type = PERF_TYPE_BREAKPOINT, .size = sizeof(attributes)};
  attributes.sample_period = 1;
  attributes.exclude_kernel = 1;
  attributes.bp_type = HW_BREAKPOINT_W;
  attributes.bp_addr = address;
  attributes.bp_len = HW_BREAKPOINT_LEN_4;
  os::Fd event(
      static_cast<int>(syscall(SYS_perf_event_open, &attributes, thread, -1, -1, PERF_FLAG_FD_CLOEXEC)));
  if (event) ioctl(event.get(), PERF_EVENT_IOC_SET_BPF, program);
  return event;
}

}  // namespace

UnlockWatch::UnlockWatch(Wiring& wiring, Segments& segments)
    : wiring_(wiring), segments_(segments), object_(unlock_watch), linger_(object_.program("linger")) {}

// A lock is touched before what it guards, so a page keeps its first words, and its latest.
void UnlockWatch::on_write_fault(uint32_t thread, uint64_t address) {
  address -= address % sizeof(Word::value);
  auto& words = words_[thread];
  if (std::ranges::find(words, address, &Word::address) != words.end()) return;
  const auto is_beside = [&](const Word& word) { return word.is_beside(address); };
  if (std::ranges::count_if(words, is_beside) == kWordsOfAPage) {
    words.erase(std::find_if(words.rbegin(), words.rend(), is_beside).base() - 1);
  } else if (words.size() == kWords) {
    words.erase(words.begin());
  }
  words.push_back({address});
}

void UnlockWatch::on_recall(const pages::Leaving& leaving) {
  recalled_[{leaving.segment, leaving.first}] |= leaving.written;
}

uint32_t UnlockWatch::value_at(const Mapping& mapping, uint64_t address) {
  uint32_t value = 0;
  segments_.file(mapping.segment)
      .read(mapping.page_at(address) * kPageSize + address % kPageSize, sizeof(value), &value);
  return value;
}

// glibc's semaphore is held at 0 too, but counts its waiters in the other half of an aligned pair of words.
bool UnlockWatch::looks_free(const Mapping& mapping, uint64_t address) {
  return value_at(mapping, address) == 0 && value_at(mapping, address | sizeof(Word::value)) == 0;
}

std::optional<uint64_t> UnlockWatch::choose(const pages::Fault& fault, const Mapping& mapping) {
  const auto recalled =
      recalled_.find({fault.segment, pages::ExtentId::of(fault.segment, fault.page).first_page()});
  const auto words = words_.find(fault.thread);
  if (recalled == recalled_.end() || !recalled->second.has(pages::place_of(fault.page)) ||
      words == words_.end())
    return std::nullopt;
  const Time now = wiring_.now();
  absl::InlinedVector<uint64_t, kWords> stuck;
  const uint64_t page = mapping.address_of(fault.page);
  const auto is_elsewhere = [&](const Word& word) { return !word.is_beside(page); };
  for (Word& word : std::ranges::stable_partition(words->second, is_elsewhere)) {
    const uint32_t value = value_at(mapping, word.address);
    word.since = std::exchange(word.value, value) == value ? std::min(word.since, now) : now;
    if (now - word.since >= kStuck && (now >= next_watch_at_zero_ || !looks_free(mapping, word.address)))
      stuck.push_back(lock_of(word.address, value == fault.thread));
  }
  if (stuck.empty() || now < next_watch_) return std::nullopt;
  return stuck[random_() % stuck.size()];
}

std::optional<Duration> UnlockWatch::watch(Space& space, const Mapping& mapping, pid_t host_thread,
                                           uint64_t address, absl::FunctionRef<void()> resume) {
  const std::optional<os::Fd> watchpoint =
      space.userfault().bounded()(std::bind_front(set_watchpoint, host_thread, address, linger_));
  const uint32_t held = value_at(mapping, address);
  const bool at_zero = looks_free(mapping, address);
  resume();
  const Time end = wiring_.now() + kLongestWatch;
  rest(end, kLongestWatch, at_zero);
  const bool dozes = std::exchange(dozes_, !dozes_);
  while (value_at(mapping, address) == held) {
    if (wiring_.now() >= end) return std::nullopt;
    if (dozes) doze();
  }
  space.protect(mapping.segment, {mapping.page_at(address), 1});
  if (value_at(mapping, address) == held) return std::nullopt;
  dozes_ = dozes;
  const Duration pause = pause_for(++catches_);
  rest(wiring_.now(), pause, at_zero);
  return pause;
}

void UnlockWatch::rest(Time from, Duration spent, bool at_zero) {
  next_watch_ = from + kRest * spent;
  if (at_zero) next_watch_at_zero_ = from + kRestAtZero * spent;
}

}  // namespace keyspan::pager
