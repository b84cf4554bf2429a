#include "cli/profile/print.h"

#include <absl/strings/str_split.h>

#include <map>
#include <set>

#include "cli/profile/advice.h"
#include "cli/table.h"

namespace keyspan::cli {
namespace {

constexpr size_t kMostNamed = 4;
constexpr size_t kMostSleepsShown = 3;
constexpr size_t kLineWidth = 100;
constexpr double kLeastShare = 0.02;
constexpr double kLeastPageShare = 0.03;
constexpr double kLeastSleepShare = 0.1;
constexpr double kLeastReasonPart = 0.2;  // of its row
constexpr double kLeastSiteShare = 0.1;

std::string percent(const Json& share) { return fmt::format("{:.0f}%", 100 * share.get<double>()); }

std::string object_text(const Json& row) {
  const std::string name = printable(row.at("kind")) + " " + printable(row.at("id"));
  return row.contains("key") ? fmt::format("{} (key {})", name, key_text(row)) : name;
}

std::string process_text(const Json& process) {
  return fmt::format("{} on {}", printable(process.at("pid")), printable(process.at("node")));
}

std::string range_text(const Json& row) {
  const int64_t first = row.at("first_offset");
  const int64_t last = row.at("last_offset");
  return fmt::format("at offset {:#x}{}", first, last == first ? "" : fmt::format(" to {:#x}", last));
}

std::string signals_text(const Json& row) {
  const Json& signals = row.at("signals");
  return signals.empty() ? "a signal" : first_few(signals, signals.size(), printable);
}

std::string wait_text(const Json& row) {
  const std::string cause = row.at("cause");
  if (cause == "save") return "waits for its node's writes to be saved before a semop or msgsnd";
  if (cause == "other") return "makes other calls, such as semctl or shmget";
  if (cause == "handler") return "waits to start its handler for " + signals_text(row);
  if (cause == "page") return fmt::format("waits for pages of {}, {}", object_text(row), range_text(row));
  static const std::map<std::string, std::string> verbs{{"take", "waits to take semaphore"},
                                                        {"zero", "waits for zero in semaphore"},
                                                        {"post", "raises semaphore"},
                                                        {"lock", "sleeps on a lock at offset"},
                                                        {"receive", "waits for a message of type"},
                                                        {"send", "sends a message of type"}};
  return fmt::format("{} {} of {}", verbs.at(cause),
                     first_few(row.at("which"), row.at("which_count"), printable), object_text(row));
}

std::string frame_text(const Json& frame) {
  if (!frame.contains("file"))
    return fmt::format("{} ({})", printable(frame.at("function")), printable(frame.at("module")));
  const std::string file = std::filesystem::path(frame["file"].get<std::string>()).filename();
  return fmt::format("{} ({}:{})", printable(frame.at("function")), printable(file),
                     printable(frame.at("line")));
}

std::string site_text(const Json& site) {
  std::vector<std::string> frames;
  for (const Json& frame : site.at("frames")) frames.push_back(frame_text(frame));
  return fmt::format("{}", fmt::join(frames, " < "));
}

std::string saver_text(const Json& rewrite) {
  if (rewrite.at("saved_by") == "node") return "because they seemed finished";
  if (!rewrite.contains("program")) return "for a release";
  const Json& sites = rewrite.at("sites");
  return fmt::format("for a release by {}{}", printable(rewrite["program"]),
                     sites.empty() ? "" : " in " + site_text(sites.front()));
}

void print_rewrites(const Json& row) {
  for (const Json& rewrite : row.value("rewrites", Json::array())) {
    if (rewrite.at("share") >= kLeastReasonPart)
      fmt::print("      {} to rewrite pages that were saved {}\n", percent(rewrite["share"]),
                 saver_text(rewrite));
  }
}

void print_sites(const Json& row) {
  for (const Json& site : row.at("sites")) {
    if (&site != &row["sites"].front() && site.at("share") < kLeastSiteShare) break;
    fmt::print("      {} in {}\n", percent(site.at("share")), site_text(site));
  }
}

void print_wrapped(std::string_view label, const std::string& text) {
  std::string line = fmt::format("      {:<7}", label);
  const size_t margin = line.size();
  for (const absl::string_view word : absl::StrSplit(text, ' ')) {
    if (line.size() > margin && line.size() + word.size() >= kLineWidth)
      fmt::print("{}\n", std::exchange(line, std::string(margin, ' ')));
    line += ' ' + std::string(word);
  }
  fmt::print("{}\n", line);
}

void print_advice(const Advice& advice) {
  print_wrapped("Cause:", advice.cause);
  print_wrapped("Remedy:", advice.remedy);
}

// Where the code has the obstacle, or which handlers are one.
std::string obstacle_text(const Json& reason, const Json& row, const Json& rows) {
  if (reason.value("obstacle", "") != "handler") {
    const Json sites = reason.value("obstacle_sites", Json::array());
    return sites.empty() ? "" : fmt::format(" That is in {}.", site_text(sites.front()));
  }
  for (const Json& other : rows) {
    if (other.at("cause") != "handler" || other.at("program") != row.at("program")) continue;
    const Json& sites = other.at("sites");
    return fmt::format(" That is the handler for {}{}.", signals_text(other),
                       sites.empty() ? "" : ", " + site_text(sites.front()));
  }
  return "";
}

void print_reasons(const Json& row, const Json& rows) {
  const double least = kLeastReasonPart * row.at("wall_share").get<double>();
  std::vector<Json> reasons = row.at("reasons");
  while (reasons.size() > 1 && reasons.back().at("wall_share") < std::max(least, kLeastShare))
    reasons.pop_back();
  print_rewrites(row);
  for (const Json& reason : reasons) {
    if (reasons.size() > 1) {
      fmt::print("    - {} of the job's time, {} times, {}\n", percent(reason.at("wall_share")),
                 printable(reason.at("count")), range_text(reason));
    }
    print_sites(reason);
    Advice advice = advise_on_faults(reason);
    advice.cause += obstacle_text(reason, row, rows);
    print_advice(advice);
  }
}

void print_heading(const Json& row, const char* share) {
  fmt::print("\n{:>4}  {} {}\n", percent(row.at(share)), printable(row.at("program")), wait_text(row));
  const uint64_t count = row.at("count");
  const std::string times = count == 0 ? "all along"
                                       : fmt::format("{} times, {:.3f} ms each", count,
                                                     1000 * row.at("seconds").get<double>() / count);
  fmt::print("      {}; pid {}\n", times,
             first_few(row.at("processes"), row.at("process_count"), process_text));
}

void print_waits(const Json& report) {
  constexpr double kMostInSerialPhase = 1.5;  // threads
  const Json& rows = report.at("waits");
  bool is_first = true;
  for (const Json& row : rows) {
    const double at_work = row.at("threads_at_work");
    // A row that has its share mostly because its threads slept is among the sleeps.
    const bool is_sleep = 2 * row.at("asleep_share").get<double>() > row.at("share").get<double>();
    if (row.at("wall_share") < (is_sleep ? kLeastSleepShare : kLeastShare) || at_work < 0.5) continue;
    if (std::exchange(is_first, false)) fmt::print("\nLongest waits, as shares of the job's time:\n");
    print_heading(row, "wall_share");
    if (at_work < kMostInSerialPhase && report.at("processes").size() > 2)
      fmt::print("      SERIAL: hardly any other process works meanwhile\n");
    if (row.at("cause") == "page") {
      print_reasons(row, rows);
    } else {
      print_sites(row);
      print_advice(advise_on_stall(row));
    }
  }
}

void print_sleeps(std::vector<Json> rows) {
  std::ranges::stable_sort(rows, std::greater(),
                           [](const Json& row) { return row.at("asleep_share").get<double>(); });
  for (size_t i = 0;
       i < std::min(rows.size(), kMostSleepsShown) && rows[i].at("asleep_share") >= kLeastSleepShare; ++i) {
    if (i == 0) fmt::print("\nWhy processes slept, as shares of all threads' time:\n");
    print_heading(rows[i], "asleep_share");
    print_sites(rows[i]);
    print_advice(advise_on_sleep(rows[i]));
  }
}

void print_page(const Json& row) {
  fmt::print("\n{:>4}  {} in {}, page at {:#x}\n", percent(row.at("share")),
             row.at("false_sharing") ? "FALSE SHARING" : "shared data", object_text(row),
             row.at("offset").get<int64_t>());
  const Json& accesses = row.at("accesses");
  for (size_t i = 0; i < std::min(accesses.size(), kMostNamed); ++i) {
    fmt::print("      {} {} {} offset {:#x}, {} times\n", printable(accesses[i].at("program")),
               process_text(accesses[i]), accesses[i].at("writes") != 0 ? "updates" : "reads",
               accesses[i].at("offset").get<int64_t>(), printable(accesses[i].at("count")));
  }
  print_sites(row);
  print_advice(advise_on_shared_page(row));
}

// Those that wait least are often what the others wait for.
void print_processes(const Json& report) {
  std::vector<Json> processes = report.at("processes");
  std::ranges::stable_sort(processes, std::greater(), [](const Json& process) {
    return process.at("time").at("not_waiting").get<double>();
  });
  Table table({"", "NOT WAITING", "PAGES", "SEMAPHORES", "MESSAGES", "SAVES", "OTHER CALLS"});
  const auto add = [&](const std::string& name, const Json& time) {
    Table::Row row{name};
    for (const Json& share : time) row.push_back(percent(share));
    table.add(std::move(row));
  };
  add("the job's time", report.at("wall_time"));
  add("all threads' time", report.at("time"));
  for (size_t i = 0; i < processes.size(); ++i) {
    if (i < kMostNamed || i + kMostNamed >= processes.size()) {
      add(printable(processes[i].at("program")) + " " + process_text(processes[i]), processes[i].at("time"));
    } else if (i == kMostNamed) {
      table.add({fmt::format("({} more)", processes.size() - 2 * kMostNamed)});
    }
  }
  table.print();
}

void print_pages(const Json& rows) {
  for (size_t i = 0; i < rows.size() && rows[i].at("share") >= kLeastPageShare; ++i) {
    if (i == 0)
      fmt::print("\nPages that nodes keep taking from each other, as shares of all threads' time:\n");
    print_page(rows[i]);
  }
}

}  // namespace

void print_profile(const Json& report) {
  if (const Json& silent = report.at("silent_nodes"); !silent.empty())
    fmt::print("Missing for some or all of the time: {}.\n", first_few(silent, silent.size(), printable));
  if (report.at("processes").empty()) return fmt::print("No such program was using System V IPC.\n");
  std::set<std::string> nodes;
  for (const Json& process : report["processes"]) nodes.insert(process.at("node"));
  const size_t count = report["processes"].size();
  fmt::print(
      "{} process{} on {} node{}, over {:.1f} s. Each moment of the job's time is shared among the "
      "threads\nthat are not asleep then.\n\n",
      count, count == 1 ? "" : "es", nodes.size(), nodes.size() == 1 ? "" : "s",
      report.at("wall_seconds").get<double>());
  print_processes(report);
  print_waits(report);
  print_sleeps(report.at("waits"));
  print_pages(report.at("shared_pages"));
}

}  // namespace keyspan::cli
