#include "sim/simulation.h"

#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include <cstdio>
#include <cstdlib>

#include "base/probe.h"

namespace keyspan::sim {
namespace {

constexpr Duration kLookEvery = 1ms;

Simulation* current = nullptr;

}  // namespace

// Puts the nodes' own log lines in the trace.
class Simulation::LogSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
  void sink_it_(const spdlog::details::log_msg& message) override {
    current->note("node{} logs: {}", current->speaker_, message.payload);
  }
  void flush_() override {}
};

Simulation::Simulation(uint64_t seed, Verbosity verbosity)
    : seed_(seed), verbosity_(verbosity), random_(seed) {
  current = this;
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("", std::make_shared<LogSink>()));
  spdlog::set_level(verbosity == Verbosity::Quiet ? spdlog::level::off : spdlog::level::debug);
}

void Simulation::at(Instant when, Action action) {
  if (free_slots_.empty()) {
    free_slots_.push_back(slots_.size());
    slots_.emplace_back();
  }
  slots_[free_slots_.back()] = std::move(action);
  events_.push({std::max(when, now_), ++scheduled_, free_slots_.back()});
  free_slots_.pop_back();
}

void Simulation::every(Duration period, Action action) {
  after(period, [this, period, action = std::move(action)]() mutable {
    action();
    every(period, std::move(action));
  });
}

void Simulation::run_to(Instant end) {
  while (!events_.empty() && events_.top().when <= end) {
    const Event event = events_.top();
    events_.pop();
    now_ = event.when;
    absorb(now_.count());
    const Action action = std::exchange(slots_[event.slot], nullptr);
    free_slots_.push_back(event.slot);
    action();
  }
  now_ = end;
}

void Simulation::run_for(Duration span) { run_to(now_ + span); }

bool Simulation::run_until(const std::function<bool()>& done, Duration patience) {
  const Instant end = now_ + patience;
  while (!done()) {
    if (now_ >= end) return false;
    run_to(std::max(now_ + kLookEvery, events_.empty() ? end : std::min(end, events_.top().when)));
  }
  return true;
}

bool Simulation::is_one_in_four(const char* place, uint64_t draw) const {
  return (std::hash<std::string_view>()(place) ^ seed_ ^ draw) * 0x9e3779b97f4a7c15 >> 62 == 0;
}

void Simulation::set_bad_luck(bool on) {
  bad_luck = nullptr;
  if (!on) return;
  bad_luck = [](const char* place) {
    return current->is_one_in_four(place, 0) && current->random_.percent(25);
  };
  shared_bad_luck = [](const char* place, int64_t draw) {
    return current->is_one_in_four(place, 0) && current->is_one_in_four(place, draw);
  };
}

void Simulation::absorb(const Bytes& bytes) {
  for (absl::string_view chunk : bytes.Chunks()) {
    absorb(std::hash<std::string_view>()({chunk.data(), chunk.size()}));
  }
}

void Simulation::print(std::string_view line) const { fmt::print("{:11.6f} {}\n", seconds(now_), line); }

void Simulation::pass() const {
  fmt::print("passed after {:.3f} s, with fingerprint {:016x}\n", seconds(now_), fingerprint_);
  std::fflush(stdout);
  std::_Exit(0);
}

void Simulation::fail(const std::string& why) const {
  std::fflush(stdout);
  fmt::print(stderr, "{} (at {:.6f} s)\n", why, seconds(now_));
  std::_Exit(1);
}

}  // namespace keyspan::sim
