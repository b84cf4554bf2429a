#include "history/checker/history.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <cmath>
#include <cstring>
#include <fstream>
#include <set>

namespace history {
namespace {

template <class T>
bool read(std::istream& file, T& value) {
  return static_cast<bool>(file.read(reinterpret_cast<char*>(&value), sizeof(value)));
}

Process read_process(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  Process process;
  if (!read(file, process.header) || process.header.magic != Header::kMagic ||
      process.header.role > Role::Auditor || process.header.plan.sample == 0) {
    throw std::runtime_error(path.string() + " is not a record of this version of history-record");
  }
  for (Record record; read(file, record) && record.kind != Kind::None;) {
    if (record.kind > Kind::Complaint) throw std::runtime_error(path.string() + " is damaged");
    process.records.push_back(record);
  }
  return process;
}

std::string arguments(const Record& record) {
  switch (record.kind) {
    case Kind::Acquire:
    case Kind::Release:
      return fmt::format("set {} locks {:03b}", record.object, record.detail);
    case Kind::Inspect: {
      const Snapshot seen = Snapshot::unpack(record.value, record.extra);
      return fmt::format("set {} holding {:03b}: locks {} witness {} tickets {}", record.object,
                         record.detail, seen.locks, seen.witness, seen.tickets);
    }
    case Kind::Send:
    case Kind::Receive:
      return fmt::format("queue {} type {} message {:x}", record.object, record.detail, record.value);
    case Kind::Load:
    case Kind::Store:
    case Kind::Increment:
    case Kind::ProbePage:
      return fmt::format("page {} word {} value {}", record.object, record.detail, record.value);
    case Kind::Complaint:
      return fmt::format("object {}: {:#x} {:#x}", record.object, record.value, record.extra);
    default:
      return fmt::format("key {} id {}", record.object, static_cast<int>(record.value));
  }
}

}  // namespace

Nanos Process::last_sign_of_life() const {
  Nanos last = std::max({header.began, header.finished, header.unwatched.start, header.unwatched.end});
  if (!records.empty()) last = std::max({last, records.back().start, records.back().end});
  return last;
}

void read_processes(const std::vector<std::filesystem::path>& folders, History& history) {
  std::set<std::filesystem::path> files;
  for (const auto& folder : folders) {
    for (const auto& entry : std::filesystem::recursive_directory_iterator(folder)) {
      // An empty file is a process killed as it started.
      if (entry.path().extension() == ".history" && entry.file_size() != 0) files.insert(entry.path());
    }
  }
  if (files.empty()) throw std::runtime_error("found no *.history files");
  std::set<uint32_t> ids;
  for (const auto& file : files) {
    const Header& header = history.processes.emplace_back(read_process(file)).header;
    if (ids.empty()) history.plan = header.plan;
    if (header.plan != history.plan || !ids.insert(header.id()).second) {
      throw std::runtime_error(file.string() + " is from another run, or was recorded with other options");
    }
  }
}

void subtract_offsets(std::istream& offsets, History& history) {
  std::map<uint32_t, double> ahead_ms;
  for (uint32_t node = 0; offsets >> node;) {
    if (!(offsets >> ahead_ms[node]) || std::abs(ahead_ms[node]) > 1e9) {
      throw std::runtime_error(fmt::format("the clock offset of node {} is not a time", node));
    }
  }
  if (!offsets.eof()) throw std::runtime_error("expected NODE MILLISECONDS on each line of the offsets");
  for (Process& process : history.processes) {
    Header& header = process.header;
    const auto ahead = ahead_ms.find(header.node);
    if (ahead == ahead_ms.end())
      throw std::runtime_error(fmt::format("node {} has no clock offset", header.node));
    const auto correct = [&](Nanos& time) {
      if (time != 0) time -= static_cast<Nanos>(ahead->second * kMillisecond);  // 0 means never
    };
    for (Nanos* time : {&header.began, &header.finished, &header.unwatched.start, &header.unwatched.end})
      correct(*time);
    for (Record& record : process.records) {
      correct(record.start);
      correct(record.end);
    }
  }
}

const char* name_of(Kind kind) {
  constexpr std::array kNames{"none",      "acquire",    "release",    "inspect",  "send", "receive",
                              "create",    "find",       "stat",       "remove",   "load", "store",
                              "increment", "probe-call", "probe-page", "complaint"};
  return kNames.at(static_cast<size_t>(kind));
}

std::string describe(const Process& process) {
  constexpr std::array kRoles{"mixer",  "receiver", "sleeper", "holder", "bumper",
                              "litmus", "racer",    "prober",  "auditor"};
  const Header& header = process.header;
  return fmt::format("{} {}.{}.{}", kRoles.at(static_cast<size_t>(header.role)), header.node, header.life,
                     header.slot);
}

std::string describe(const Process& process, const Record& record) {
  const auto seconds = [](Nanos time) {
    return fmt::format("{}.{:06}", time / kSecond, time % kSecond / 1000);
  };
  const char* error = record.error == kBusError ? "SIGBUS" : strerrorname_np(record.error);
  return fmt::format("[{}..{}] {}: {} {}{}", seconds(record.start),
                     record.returned() ? seconds(record.end) : "", describe(process), name_of(record.kind),
                     arguments(record),
                     record.error == 0 ? "" : fmt::format(" -> {}", error != nullptr ? error : "?"));
}

}  // namespace history
