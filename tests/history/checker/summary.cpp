#include "history/checker/summary.h"

#include <fmt/format.h>

#include <set>

namespace history {
namespace {

using Json = nlohmann::ordered_json;

constexpr Nanos kLongestWarmUp = 5 * kSecond;
constexpr Nanos kStall = 150 * kMillisecond;

double milliseconds(Nanos time) { return std::round(static_cast<double>(time) / 1000) / 1000; }

Json percentile(std::vector<Nanos>& times, int percent) {
  if (times.empty()) return {};
  const auto rank = times.begin() + (times.size() - 1) * percent / 100;
  std::ranges::nth_element(times, rank);
  return milliseconds(*rank);
}

// Null for a call whose time says nothing about the cluster.
const char* label_of(const Plan& plan, const Record& record) {
  if (!record.returned() || record.error == EINTR || record.kind == Kind::Complaint) return nullptr;
  if (record.kind == Kind::Receive && (record.flags & kNoWait) == 0) return nullptr;
  if (record.kind == Kind::Acquire && record.object >= plan.sets) return "gate";
  if (record.is_access() && record.kind != Kind::ProbePage && record.object == kBeaconPage) {
    return record.kind == Kind::Increment ? "beacon" : nullptr;
  }
  return name_of(record.kind);
}

// The calls of one kind, by processes that lived to the end, that were in flight within a window.
struct Timings {
  std::vector<Nanos> all;
  std::vector<Nanos> unstalled;  // of the processes that never waited kStall
  std::set<const Process*> processes;
  std::set<const Process*> stalled;
  Nanos longest = 0;
  Nanos longest_ended = 0;
  Nanos first_ended = kNever;
};

std::map<std::string, Timings> time_calls(const History& history, Nanos from, Nanos to) {
  std::map<std::string, Timings> by_label;
  for (const Process& process : history.processes) {
    if (process.header.role == Role::Auditor) continue;
    if (!process.finished() && process.last_sign_of_life() < to) continue;
    std::map<const char*, std::vector<Nanos>> own;
    for (const Record& record : process.records) {
      const char* label = label_of(history.plan, record);
      if (label == nullptr || record.end < from || record.start > to) continue;
      Timings& timings = by_label[label];
      const Nanos waited = record.end - std::max(record.start, from);
      if (record.watched()) own[label].push_back(waited);  // the others are kept only if slow
      if (waited > kStall) timings.stalled.insert(&process);
      if (waited > timings.longest)
        std::tie(timings.longest, timings.longest_ended) = std::pair(waited, record.end);
      timings.first_ended = std::min(timings.first_ended, record.end);
      timings.processes.insert(&process);
    }
    for (const auto& [label, times] : own) {
      Timings& timings = by_label[label];
      timings.all.insert(timings.all.end(), times.begin(), times.end());
      if (!timings.stalled.contains(&process))
        timings.unstalled.insert(timings.unstalled.end(), times.begin(), times.end());
    }
  }
  return by_label;
}

Json describe_window(const History& history, Nanos from, Nanos to) {
  Json kinds = Json::object();
  for (auto& [label, timings] : time_calls(history, from, to)) {
    kinds[label] = {{"calls", timings.all.size()},
                    {"p50_ms", percentile(timings.all, 50)},
                    {"p99_ms", percentile(timings.all, 99)},
                    {"longest_ms", milliseconds(timings.longest)},
                    {"longest_ended_ms", milliseconds(std::max<Nanos>(0, timings.longest_ended - from))},
                    {"first_ended_ms", milliseconds(timings.first_ended - from)},
                    {"processes", timings.processes.size()},
                    {"stalled", timings.stalled.size()},
                    {"unstalled_p99_ms", percentile(timings.unstalled, 99)}};
  }
  return kinds;
}

// The first window is the calm before the first fault, less the start-up.
Json describe_windows(const History& history, Nanos all_began, Nanos ended, Nanos window) {
  std::vector<Fault> faults = history.faults.all();
  std::erase_if(faults, [](const Fault& fault) { return fault.is_repair(); });
  const Nanos calm_until = faults.empty() ? ended : faults.front().begin;
  const Nanos warm = all_began + std::clamp<Nanos>((calm_until - all_began) / 3, 0, kLongestWarmUp);
  Json windows = Json::array();
  windows.push_back(
      {{"after", "no fault"}, {"kinds", describe_window(history, warm, calm_until - kMillisecond)}});
  for (size_t i = 0; i < faults.size(); ++i) {
    const Fault& fault = faults[i];
    const Nanos until = std::min(fault.begin + window, i + 1 < faults.size() ? faults[i + 1].begin : kNever);
    windows.push_back({{"after", fmt::format("{} {} at {:.3f}", fault.kind, fmt::join(fault.nodes, ","),
                                             static_cast<double>(fault.begin) / kSecond)},
                       {"kinds", describe_window(history, fault.begin, until)}});
  }
  return windows;
}

void print_window(const Json& window) {
  fmt::print("\nAfter {}\n  {:<11}{:>9}{:>10}{:>10}{:>12}{:>10}{:>12}{:>16}\n",
             window["after"].get<std::string>(), "call", "count", "p50 ms", "p99 ms", "longest ms",
             "ended at", "stalled", "others' p99 ms");
  for (const auto& [label, kind] : window["kinds"].items()) {
    const auto cell = [&kind = kind](const char* name) {
      return kind[name].is_null() ? "-" : kind[name].dump();
    };
    fmt::print("  {:<11}{:>9}{:>10}{:>10}{:>12}{:>10}{:>12}{:>16}\n", label, cell("calls"), cell("p50_ms"),
               cell("p99_ms"), cell("longest_ms"), cell("longest_ended_ms"),
               cell("stalled") + "/" + cell("processes"), cell("unstalled_p99_ms"));
  }
}

}  // namespace

Json summarize(const History& history, const Findings& findings, Nanos window) {
  Nanos began = kNever;
  Nanos all_began = 0;
  Nanos ended = 0;
  double semops = 0;
  double sends = 0;
  size_t records = 0;
  size_t gates_passed = 0;
  std::set<uint32_t> killed;
  std::set<uint32_t> lost_at_some_time;
  std::set<uint32_t> lost_at_audit;
  for (const Process& process : history.processes) {
    const Header& header = process.header;
    records += process.records.size();
    bool passed_gate = false;
    for (const Record& record : process.records) {
      passed_gate |= header.role == Role::Sleeper && record.kind == Kind::Acquire && record.succeeded();
      if (record.error != kBusError) continue;
      lost_at_some_time.insert(record.object);
      if (header.role == Role::Auditor) lost_at_audit.insert(record.object);
    }
    if (header.role == Role::Auditor) continue;
    gates_passed += passed_gate ? 1 : 0;
    if (!process.finished()) killed.insert(header.node);
    if (header.life == 0) all_began = std::max(all_began, header.began);
    began = std::min(began, header.began);
    ended = std::max(ended, process.last_sign_of_life());
    semops += header.semops;
    sends += header.sends;
  }
  Json violations = Json::object();
  for (const auto& [rule, found] : findings.rules()) {
    violations[rule] = {{"count", found.count}, {"examples", found.examples}};
  }
  const double seconds = static_cast<double>(std::max<Nanos>(ended - began, 1)) / kSecond;
  return {{"processes", history.processes.size()},
          {"records", records},
          {"seconds", seconds},
          {"semops_per_s", std::lround(semops / seconds)},
          {"messages_per_s", std::lround(sends / seconds)},
          {"nodes_that_lost_programs", killed},
          {"pages_that_gave_sigbus", lost_at_some_time},
          {"pages_lost_at_the_end", lost_at_audit},
          {"sleepers_through_a_gate", gates_passed},
          {"windows", describe_windows(history, all_began, ended, window)},
          {"violations", violations}};
}

void print_summary(const Json& summary) {
  for (const auto& [name, value] : summary.items()) {
    if (name != "windows" && name != "violations") fmt::print("{}: {}\n", name, value.dump());
  }
  for (const Json& window : summary["windows"]) print_window(window);
  for (const auto& [rule, found] : summary["violations"].items()) {
    fmt::print("\nVIOLATED {} times: {}\n", found["count"].dump(), rule);
    for (const Json& example : found["examples"]) fmt::print("    {}\n", example.get<std::string>());
  }
  if (summary["violations"].empty()) fmt::print("\nNo violation found.\n");
}

}  // namespace history
