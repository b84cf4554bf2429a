#include "shim/locks/conditions.h"

#include <algorithm>
#include <cerrno>

namespace keyspan::shim {
namespace {

struct [[gnu::may_alias]] Condition {
  uint64_t places;       // twice the next one, and which of the two groups it joins
  uint64_t group_start;  // of the group that is being served
  uint32_t words[8];
};

// Among the words, counted from those that hold each group's unsignalled waiters.
constexpr size_t kGroupSize = 2;  // times four
constexpr size_t kSignals = 4;    // of each group

template <class Word>
Word load(const Word& word) {
  return __atomic_load_n(&word, __ATOMIC_ACQUIRE);
}

// glibc 2.41 moved the words and changed their units, and distributions have taken either change or both
// into older versions. So libc is asked, by waits that are over at once.
struct Dialect {
  explicit Dialect(TimedWait* libc_wait) {
    const auto wait_on = [&](Condition& condition) {
      pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
      const timespec past{};
      pthread_mutex_lock(&mutex);
      const int error = libc_wait(reinterpret_cast<pthread_cond_t*>(&condition), &mutex, &past);
      pthread_mutex_unlock(&mutex);
      return error;
    };
    Condition fresh{};
    wait_on(fresh);
    first_word = std::ranges::find(fresh.words, ~0U) - fresh.words;  // it counts the waiter that gave up
    is_known = fresh.places == 2 && first_word <= 2;
    Condition passed{.group_start = 1};
    is_doubled = is_known && wait_on(passed) == ETIMEDOUT;
  }

  bool is_known;
  size_t first_word;
  bool is_doubled;  // the group's start and its signals; otherwise the signals count from that start
};

}  // namespace

uint64_t next_place(const pthread_cond_t* condition) {
  return load(reinterpret_cast<const Condition*>(condition)->places) / 2;
}

bool is_signalled(const pthread_cond_t* condition, uint64_t place, TimedWait* libc_wait) {
  const Dialect dialect(libc_wait);
  if (!dialect.is_known) return false;
  const auto& state = *reinterpret_cast<const Condition*>(condition);
  const uint32_t* words = state.words + dialect.first_word;
  const size_t group = (load(state.places) + 1) % 2;
  const bool all_have_signals = load(words[group]) == 0;
  const uint32_t signals = load(words[kSignals + group]);
  const uint32_t size = load(words[kGroupSize]) / 4;
  // Last, since it is the first to show that the group has been served in full.
  const uint64_t start = load(state.group_start) / (dialect.is_doubled ? 2 : 1);
  const uint32_t unclaimed = dialect.is_doubled ? signals / 2 : signals - static_cast<uint32_t>(start);
  return place < start || (place < start + size && all_have_signals && static_cast<int32_t>(unclaimed) > 0);
}

}  // namespace keyspan::shim
