// keyspan top: rates, latencies, and the busiest objects, nodes and pages, between two samples.

#include <unistd.h>

#include <cmath>
#include <map>
#include <numeric>
#include <thread>

#include "cli/commands.h"
#include "cli/memory.h"
#include "cli/pages.h"
#include "cli/table.h"
#include "cli/target.h"

namespace keyspan::cli {
namespace {

constexpr size_t kRows = 10;

struct TopOptions {
  Target target;
  bool json = false;
  bool once = false;
  double interval = 1;
  std::string space;

  // Those whose `field` names the chosen space, if there is one.
  Json in_space(const Json& rows, const char* field = "space") const {
    Json kept = Json::array();
    std::ranges::copy_if(rows, std::back_inserter(kept),
                         [&](const Json& row) { return space.empty() || row.value(field, "") == space; });
    return kept;
  }
};

struct Sample {
  Sample(const std::filesystem::path& agent, const TopOptions& options)
      : nodes(ask_as_user(agent, {{"command", "roll-call"}})),
        objects(options.in_space(ask_objects(agent, "outlines"))) {}

  std::chrono::steady_clock::time_point time = std::chrono::steady_clock::now();
  Json nodes;
  Json objects;
};

// A counter that fell has started again.
uint64_t rise(uint64_t before, uint64_t after) { return after >= before ? after - before : after; }

// In microseconds. Bucket i spans 2^(i-1) to 2^i, and times are taken to be spread evenly inside it.
Json percentile(const std::vector<uint64_t>& buckets, double fraction) {
  double rank = std::reduce(buckets.begin(), buckets.end()) * fraction;
  for (size_t i = 0; i < buckets.size(); rank -= buckets[i++]) {
    if (buckets[i] > 0 && rank <= buckets[i])
      return std::llround(std::ldexp(0.5 + 0.5 * rank / buckets[i], i));
  }
  return {};
}

Json busiest(std::vector<Json> rows) {
  std::ranges::stable_sort(rows, std::greater(),
                           [](const Json& row) { return row.at("calls_per_second").get<int64_t>(); });
  rows.resize(std::min(rows.size(), kRows));
  return rows;
}

Json compare(const Sample& before, const Sample& after) {
  const double seconds = std::chrono::duration<double>(after.time - before.time).count();
  const auto rate = [&](uint64_t count) { return std::llround(count / seconds); };

  std::map<std::string, std::vector<uint64_t>> times;
  std::vector<Json> nodes;
  for (const auto& [name, node] : after.nodes.items()) {
    if (!before.nodes.contains(name)) continue;
    const Json& earlier = before.nodes[name];
    uint64_t calls = 0;
    for (const auto& [call, histogram] : node.at("calls").items()) {
      const Json& buckets = histogram.at("buckets");
      times[call].resize(buckets.size());
      for (size_t i = 0; i < buckets.size(); ++i) {
        const uint64_t count = rise(earlier.at("calls").at(call).at("buckets").at(i), buckets[i]);
        times[call][i] += count;
        calls += count;
      }
    }
    const auto counted = [&, &node = node](const char* counter) -> Json {
      if (!node.contains("counters")) return {};  // they are of all users, so only root gets them
      return rate(rise(earlier.at("counters").at(counter), node.at("counters").at(counter)));
    };
    nodes.push_back({{"name", name},
                     {"processes", node.at("gauges").at("processes")},
                     {"calls_per_second", rate(calls)},
                     {"page_misses_per_second", counted("page_misses")},
                     {"bytes_sent_per_second", counted("bytes_sent")}});
  }
  Json calls = Json::object();
  for (const auto& [call, buckets] : times) {
    calls[call] = {{"per_second", rate(std::reduce(buckets.begin(), buckets.end()))},
                   {"p50_us", percentile(buckets, 0.5)},
                   {"p99_us", percentile(buckets, 0.99)}};
  }

  std::map<std::pair<std::string, int>, uint64_t> earlier_calls;
  for (const Json& object : before.objects)
    earlier_calls[{object.at("kind"), object.at("id")}] = object.at("calls");
  std::vector<Json> objects;
  Json lazy = Json::array();
  for (const Json& object : after.objects) {
    if (object.value("lazy", false))
      lazy.push_back({{"id", object.at("id")}, {"key", object.at("key")}, {"space", object.at("space")}});
    const uint64_t count = rise(earlier_calls[{object.at("kind"), object.at("id")}], object.at("calls"));
    if (count == 0) continue;
    objects.push_back({{"kind", object.at("kind")},
                       {"id", object.at("id")},
                       {"key", object.at("key")},
                       {"space", object.at("space")},
                       {"calls_per_second", rate(count)},
                       {"sleepers", object.at("sleeper_count")}});
  }
  return {{"seconds", seconds},
          {"nodes_answering", nodes.size()},
          {"calls", calls},
          {"hot_objects", busiest(std::move(objects))},
          {"lazy_segments", std::move(lazy)},
          {"busiest_nodes", busiest(std::move(nodes))}};
}

void print_top(const Json& top) {
  fmt::print("{} nodes, over {:.1f} s. Times include sleep.\n\n", printable(top.at("nodes_answering")),
             top.at("seconds").get<double>());
  Table calls({"CALL", "PER SECOND", "P50 US", "P99 US"});
  for (const auto& [call, row] : top.at("calls").items()) {
    if (!row.at("p50_us").is_null())
      calls.add(
          {call, printable(row.at("per_second")), printable(row["p50_us"]), printable(row.at("p99_us"))});
  }
  Table objects({"OBJECT", "KEY", "CALLS/S", "SLEEPERS"});
  for (const Json& row : top.at("hot_objects")) {
    objects.add({printable(row.at("kind")) + " " + printable(row.at("id")), key_text(row),
                 printable(row.at("calls_per_second")), printable(row.at("sleepers"))});
  }
  const auto shown = [](const Json& rate) { return rate.is_null() ? "-" : printable(rate); };
  Table nodes({"NODE", "PROCESSES", "CALLS/S", "PAGE MISSES/S", "BYTES SENT/S"});
  for (const Json& row : top.at("busiest_nodes")) {
    nodes.add({printable(row.at("name")), printable(row.at("processes")),
               printable(row.at("calls_per_second")), shown(row.at("page_misses_per_second")),
               shown(row.at("bytes_sent_per_second"))});
  }
  for (const Table* table : {&calls, &objects, &nodes}) {
    if (table != &calls) fmt::print("\n");
    table->print();
  }
  if (!top.at("quotas").empty()) {
    Table quotas({"SPACE", "QUOTA MB"});
    for (const Json& space : top.at("quotas")) quotas.add({printable(space.at("name")), quota_cell(space)});
    fmt::print("\n");
    quotas.print();
  }
  if (const Json& lazy = top.at("lazy_segments"); !lazy.empty()) {
    Table segments({"LAZY SEGMENT", "KEY"});
    for (size_t i = 0; i < std::min(lazy.size(), kRows); ++i)
      segments.add({printable(lazy[i].at("id")), key_text(lazy[i])});
    if (lazy.size() > kRows) segments.add({fmt::format("({} more in --json)", lazy.size() - kRows)});
    fmt::print("\n");
    segments.print();
  }
  print_pages(top.at("pages"));
}

// The fullest first. The rest of the view is of use even while the spaces' shard is lost.
Json ask_quotas(const std::filesystem::path& agent, const TopOptions& options) try {
  const Json answer =
      ask_agent(agent, {{"command", "list-quotas"}}, std::chrono::seconds(10), admin::kUsersSocket);
  std::vector<Json> rows;
  for (const Json& space : options.in_space(answer.at("spaces"), "name")) {
    Json& row = rows.emplace_back();
    for (const char* field : {"name", "quota_bytes", "quota_used_bytes"}) row[field] = space.at(field);
  }
  std::ranges::stable_sort(rows, std::greater(), [](const Json& row) {
    return row.at("quota_used_bytes").get<double>() / row.at("quota_bytes").get<double>();
  });
  rows.resize(std::min(rows.size(), kRows));
  return rows;
} catch (const std::runtime_error&) {
  return Json::array();
}

void show_top(const TopOptions& options) {
  const std::filesystem::path agent = options.target.run_dir();
  const bool live = !options.once && !options.json && isatty(STDOUT_FILENO) != 0;
  Sample before(agent, options);
  do {
    std::this_thread::sleep_for(std::chrono::duration<double>(options.interval));
    Sample after(agent, options);
    Json top = compare(before, after);
    top["pages"] = ask_pages(agent, kBriefPatience);
    if (!top["pages"].is_null()) top["pages"]["hot"] = options.in_space(top["pages"].at("hot"));
    top["quotas"] = ask_quotas(agent, options);
    before = std::move(after);
    if (options.json) return fmt::print("{}\n", top.dump(2));
    if (live) fmt::print("\033[H\033[J");
    print_top(top);
  } while (live);
}

}  // namespace

void add_top(CLI::App& keyspan) {
  auto options = std::make_shared<TopOptions>();
  CLI::App* command = keyspan.add_subcommand("top", "Show call rates, latencies, and hot objects and pages");
  options->target.add_options(*command);
  command->add_option("--space", options->space, "Only this key space's objects, hot pages and quota")
      ->check(space_name());
  command->add_flag("--json", options->json, "Print one sample as JSON");
  command->add_flag("--once", options->once, "Print one sample, even in a terminal");
  command->add_option("--interval", options->interval, "Seconds that a sample covers (default: 1)")
      ->check(CLI::Range(0.1, 3600.0));
  command->callback([options] { show_top(*options); });
}

}  // namespace keyspan::cli
