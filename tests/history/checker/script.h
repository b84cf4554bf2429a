// Writes histories by hand, for the checker's tests. Times are in milliseconds.
#pragma once

#include <sstream>

#include "history/checker/checks.h"

namespace history {

inline constexpr int kInFlight = 0;

// Processes 0 to 3 each have a node of their own. One with a call in flight was killed.
class Script {
 public:
  static constexpr int kAuditor = 4;
  static constexpr int kAudit = 100'000;

  Script() {
    history_.plan = {.nodes = 4, .sets = 4, .queues = 2};
    for (uint32_t node = 0; node <= kAuditor; ++node) {
      history_.processes.push_back({{.node = node, .began = 1, .finished = at(kAudit - 1)}});
    }
    header(kAuditor) = {.slot = 1, .role = Role::Auditor, .began = at(kAudit), .finished = at(2 * kAudit)};
  }

  History& history() { return history_; }
  Header& header(int who) { return history_.processes[who].header; }
  void kill(int who) { header(who).finished = 0; }

  void faults(const std::string& text) {
    std::istringstream log(text);
    history_.faults = Faults(log);
  }

  Record& call(int who, int start, int end, Kind kind, int detail = 0, uint64_t value = 0,
               uint32_t object = 0) {
    if (end == kInFlight) kill(who);
    return history_.processes[who].records.emplace_back(Record{.start = at(start),
                                                               .end = at(end),
                                                               .value = value,
                                                               .object = object,
                                                               .detail = static_cast<int16_t>(detail),
                                                               .flags = kWatched,
                                                               .kind = kind});
  }

  void refuse(int who, int start, int end, Kind kind, int detail, int error, uint8_t flags = kNoWait) {
    Record& record = call(who, start, end, kind, detail);
    record.error = error;
    record.flags |= flags;
  }

  // Only lock 0 is used.
  void inspect(int who, int start, int held, uint16_t value, uint32_t ticket, int witness = -1) {
    const auto words =
        Snapshot{.locks = {value, 1, 1},
                 .witness = static_cast<uint16_t>(witness < 0 ? kWitnessAtRest + 1 - value : witness),
                 .tickets = {ticket, 0, 0}}
            .pack();
    call(who, start, start + 1, Kind::Inspect, held, words[0]).extra = words[1];
  }
  void take(int who, int start, uint32_t ticket) {
    call(who, start, start + 1, Kind::Acquire, 1);
    inspect(who, start + 2, 1, 0, ticket);
  }
  void give(int who, int start) { call(who, start, start + 1, Kind::Release, 1); }

  void send(int who, int start, uint64_t name, int type = 1) {
    call(who, start, start + 1, Kind::Send, type, name);
  }
  void receive(int who, int start, uint64_t name, int type = 1, int selector = 0) {
    call(who, start, start + 1, Kind::Receive, selector, name).extra = type;
  }

  void store(int who, int start, uint32_t page, uint64_t value) {
    call(who, start, start + 1, Kind::Store, 0, value, page);
  }
  void load(int who, int start, uint32_t page, uint64_t value) {
    call(who, start, start + 1, Kind::Load, 0, value, page);
  }
  void bus_error(int who, int start, uint32_t page) {
    call(who, start, start + 1, Kind::Load, 0, 0, page).error = kBusError;
  }

  std::vector<std::string> broken_rules() const {
    const Findings findings = check(history_);
    std::vector<std::string> rules;
    for (const auto& [rule, found] : findings.rules()) rules.push_back(rule);
    return rules;
  }

 private:
  static Nanos at(int milliseconds) { return milliseconds * kMillisecond; }

  History history_;
};

}  // namespace history
