#pragma once

#include <fmt/format.h>

#include <functional>
#include <queue>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "sim/random.h"

namespace keyspan::sim {

// True time since the run began. No node can read it.
using Instant = Duration;
inline constexpr Instant kEndOfTime = Instant::max();

using Action = std::function<void()>;

enum class Verbosity : uint8_t { Quiet, Events, Calls, Packets };

// Simulated time, chance and the trace. A process holds one, and ends with its run.
class Simulation {
 public:
  Simulation(uint64_t seed, Verbosity verbosity);
  Simulation(const Simulation&) = delete;
  Simulation& operator=(const Simulation&) = delete;

  Instant now() const { return now_; }
  Random& random() { return random_; }

  // Actions due at the same instant run in the order of these calls.
  void at(Instant when, Action action);
  void after(Duration delay, Action action) { at(now_ + delay, std::move(action)); }
  void every(Duration period, Action action);

  void run_for(Duration span);
  bool run_until(const std::function<bool()>& done, Duration patience);

  // Arms a quarter of the KS_BAD_LUCK places, chosen by the seed, or disarms them. Those in a shard's steps
  // stay armed, since its copies take each step at different times.
  void set_bad_luck(bool on);

  // Sums up everything that has happened. Two runs of one seed must agree on it.
  uint64_t fingerprint() const { return fingerprint_; }
  void absorb(uint64_t value) {
    fingerprint_ = (fingerprint_ ^ value) * 0x9e3779b97f4a7c15 + (fingerprint_ >> 32);
  }
  void absorb(const Bytes& bytes);

  // Names the node whose log lines follow.
  void set_speaker(int node) { speaker_ = node; }

  template <class... Args>
  void trace(Verbosity level, fmt::format_string<Args...> format, Args&&... args) const {
    if (level <= verbosity_) print(fmt::format(format, std::forward<Args>(args)...));
  }
  template <class... Args>
  void note(fmt::format_string<Args...> format, Args&&... args) const {
    trace(Verbosity::Events, format, std::forward<Args>(args)...);
  }
  bool traces(Verbosity level) const { return level <= verbosity_; }

  // Ends the run as a failure unless `kept`.
  template <class... Args>
  void require(bool kept, fmt::format_string<Args...> format, Args&&... args) const {
    if (!kept) fail(fmt::format(format, std::forward<Args>(args)...));
  }
  [[noreturn]] void fail(const std::string& why) const;
  [[noreturn]] void pass() const;

 private:
  class LogSink;
  struct Event {
    Instant when;
    uint64_t order = 0;
    size_t slot = 0;
    auto operator<=>(const Event&) const = default;
  };

  void run_to(Instant end);
  bool is_one_in_four(const char* place, uint64_t draw) const;
  void print(std::string_view line) const;

  const uint64_t seed_;
  const Verbosity verbosity_;
  Random random_;
  Instant now_{};
  uint64_t scheduled_ = 0;
  std::priority_queue<Event, std::vector<Event>, std::greater<>> events_;
  std::vector<Action> slots_;  // apart from the heap, which then moves little
  std::vector<size_t> free_slots_;
  uint64_t fingerprint_ = 0;
  int speaker_ = -1;
};

inline double seconds(Duration span) { return std::chrono::duration<double>(span).count(); }

}  // namespace keyspan::sim
