#include "cli/profile/print.h"

#include <map>
#include <set>

#include "cli/table.h"

namespace keyspan::cli {
namespace {

constexpr size_t kMostNamed = 4;
constexpr double kLeastShare = 0.005;
constexpr double kLeastSiteShare = 0.1;

std::string percent(const Json& share) { return fmt::format("{:.0f}%", 100 * share.get<double>()); }

std::string object_text(const Json& row) {
  const std::string name = printable(row.at("kind")) + " " + printable(row.at("id"));
  return row.contains("key") ? fmt::format("{} (key {})", name, key_text(row)) : name;
}

std::string process_text(const Json& process) {
  return fmt::format("{} on {}", printable(process.at("pid")), printable(process.at("node")));
}

std::string wait_text(const Json& row) {
  const std::string cause = row.at("cause");
  if (cause == "save") return "waits for its node's writes to be saved before a semop or msgsnd";
  if (cause == "other") return "makes other calls, such as semctl or shmget";
  if (cause == "page") {
    const int64_t first = row.at("first_offset");
    const int64_t last = row.at("last_offset");
    return fmt::format("waits for pages of {}, at offset {:#x}{}", object_text(row), first,
                       last == first ? "" : fmt::format(" to {:#x}", last));
  }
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
    if (rewrite.at("share") >= kLeastSiteShare)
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

void print_wait(const Json& row) {
  fmt::print("{:>4}  {} {}\n", percent(row.at("share")), printable(row.at("program")), wait_text(row));
  const uint64_t count = row.at("count");
  const std::string times = count == 0 ? "all along"
                                       : fmt::format("{} times, {:.3f} ms each", count,
                                                     1000 * row.at("seconds").get<double>() / count);
  fmt::print("      {}; pid {}\n", times,
             first_few(row.at("processes"), row.at("process_count"), process_text));
  print_sites(row);
  print_rewrites(row);
}

void print_page(const Json& row) {
  fmt::print("{:>4}  {} in {}, page at {:#x}\n", percent(row.at("share")),
             row.at("false_sharing") ? "FALSE SHARING" : "shared data", object_text(row),
             row.at("offset").get<int64_t>());
  const Json& accesses = row.at("accesses");
  for (size_t i = 0; i < std::min(accesses.size(), kMostNamed); ++i) {
    fmt::print("      {} {} {} offset {:#x}, {} times\n", printable(accesses[i].at("program")),
               process_text(accesses[i]), accesses[i].at("writes") != 0 ? "updates" : "reads",
               accesses[i].at("offset").get<int64_t>(), printable(accesses[i].at("count")));
  }
  print_sites(row);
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
  add("all", report.at("time"));
  for (size_t i = 0; i < processes.size(); ++i) {
    if (i < kMostNamed || i + kMostNamed >= processes.size()) {
      add(printable(processes[i].at("program")) + " " + process_text(processes[i]), processes[i].at("time"));
    } else if (i == kMostNamed) {
      table.add({fmt::format("({} more)", processes.size() - 2 * kMostNamed)});
    }
  }
  table.print();
}

void print_rows(const char* heading, const Json& rows, void (*print)(const Json&)) {
  for (const Json& row : rows) {
    if (row.at("share") < kLeastShare) return;
    if (&row == &rows.front()) fmt::print("\n{}\n", heading);
    print(row);
  }
}

}  // namespace

void print_profile(const Json& report) {
  if (const Json& silent = report.at("silent_nodes"); !silent.empty())
    fmt::print("Missing for some or all of the time: {}.\n", first_few(silent, silent.size(), printable));
  if (report.at("processes").empty()) return fmt::print("No such program was using System V IPC.\n");
  std::set<std::string> nodes;
  for (const Json& process : report["processes"]) nodes.insert(process.at("node"));
  fmt::print("{} processes on {} nodes, over {:.1f} s. Shares are of their threads' time.\n\n",
             report["processes"].size(), nodes.size(), report.at("seconds").get<double>());
  print_processes(report);
  print_rows("Longest waits:", report.at("waits"), print_wait);
  print_rows("Pages that nodes keep taking from each other:", report.at("shared_pages"), print_page);
}

}  // namespace keyspan::cli
