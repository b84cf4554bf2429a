#include "cli/profile/summary.h"

#include <cstring>
#include <numeric>
#include <random>
#include <ranges>

#include "pages/memory.h"

namespace keyspan::cli {
namespace {

constexpr int64_t kPageSize = pages::kPageSize;

constexpr size_t kMostSamples = 64;  // unwound for one row
constexpr size_t kMostSites = 3;
constexpr size_t kMostListed = 16;
constexpr size_t kMostPages = 1 << 16;
constexpr size_t kMostKept = 1 << 16;  // processes, and rows
constexpr size_t kMostSleeps = 3;

// A node *keeps* writing a page if it waited this often to do so.
constexpr uint64_t kRepeats = 4;

struct CauseNames {
  const char* cause;
  const char* heading;  // under which its time counts
  const char* kind;     // of its object
};

// In the order of Cause.
constexpr std::array<CauseNames, profile::kCauses> kNames{{
    {"", "not_waiting", ""},
    {"page", "pages", "segment"},
    {"take", "semaphores", "set"},
    {"zero", "semaphores", "set"},
    {"post", "semaphores", "set"},
    {"lock", "semaphores", "segment"},
    {"receive", "messages", "queue"},
    {"send", "messages", "queue"},
    {"save", "saves", ""},
    {"handler", "pages", ""},
    {"other", "other_calls", ""},
}};

// In the orders of Need and Obstacle.
constexpr std::array kNeeds{"", "visit", "mapping", "return", "copy", "right"};
constexpr std::array kObstacles{
    "",          "system_call", "atomic",   "foreign_store", "data_address", "data_branch",
    "data_loop", "instruction", "long_gap", "handler",       "debugger",     "kernel_store"};
static_assert(kNeeds.size() == static_cast<size_t>(profile::Need::Right) + 1);
static_assert(kObstacles.size() == static_cast<size_t>(profile::Obstacle::KernelStore) + 1);

double part(double some, double all) { return all > 0 ? some / all : 0; }

// By set: how many of its takes the process matched by posts, if it raised a semaphore that it took.
std::map<int32_t, uint64_t> turns_at_locks(const profile::Process& process) {
  std::map<std::pair<profile::Cause, int32_t>, uint64_t> counts;
  std::set<std::pair<int32_t, int64_t>> raised;
  for (const profile::Tally& tally : process.tallies) {
    counts[{tally.cause, tally.object}] += tally.count;
    if (tally.cause == profile::Cause::Post) raised.emplace(tally.object, tally.least);
  }
  std::map<int32_t, uint64_t> turns;
  for (const profile::Tally& tally : process.tallies) {
    if (tally.cause == profile::Cause::Take && raised.contains({tally.object, tally.least}))
      turns[tally.object] =
          std::min(counts[{tally.cause, tally.object}], counts[{profile::Cause::Post, tally.object}]);
  }
  return turns;
}

Json signals_in(const std::map<int64_t, double>& sets) {
  uint64_t all = 0;
  for (const auto& [bits, seconds] : sets) all |= static_cast<uint64_t>(bits);
  Json names = Json::array();
  for (int signal = 1; all != 0; ++signal, all >>= 1) {
    const char* name = sigabbrev_np(signal);
    if ((all & 1) != 0)
      names.push_back(name != nullptr ? std::string("SIG") + name : "signal " + std::to_string(signal));
  }
  return names;
}

// Pointers to a map's entries, the longest times first.
template <class Map, class Seconds>
auto longest(const Map& map, size_t most, Seconds seconds) {
  std::vector<const typename Map::value_type*> order;
  order.reserve(map.size());
  for (const auto& entry : map) order.push_back(&entry);
  std::ranges::stable_sort(order, std::greater(),
                           [&](const auto* entry) { return std::invoke(seconds, entry->second); });
  order.resize(std::min(order.size(), most));
  return order;
}

}  // namespace

void Summary::Times::add(const profile::Process& process) {
  seconds += process.seconds;
  std::ranges::transform(waiting, process.waiting, waiting.begin(), std::plus());
}

Json Summary::Times::shares() const {
  std::array times = waiting;
  times.front() = std::max(0.0, seconds - std::reduce(waiting.begin(), waiting.end()));
  Json shares = Json::object();
  for (size_t i = 0; i < times.size(); ++i)
    shares[kNames[i].heading] = shares.value(kNames[i].heading, 0.0) + (seconds > 0 ? times[i] / seconds : 0);
  return shares;
}

void Summary::Total::add(const profile::Tally& tally, double wall_seconds) {
  seconds += tally.seconds;
  asleep += tally.asleep;
  wall += wall_seconds;
  count += tally.count;
  least = std::min(least, tally.least);
  most = std::max(most, tally.most);
}

bool Summary::is_full() const { return std::max(processes_.size(), waits_.size()) > kMostKept; }

void Summary::add(const std::vector<Seen>& job, Duration length) {
  std::vector<const profile::Process*> processes;
  processes.reserve(job.size());
  for (const Seen& seen : job) processes.push_back(&seen.process);
  const profile::WallTime wall(processes, length);
  wall_.seconds += wall.seconds();
  for (const Seen& seen : job) add(seen, wall);
}

void Summary::add(const Seen& seen, const profile::WallTime& wall) {
  const profile::Process& process = seen.process;
  Process& known = processes_[process.pid];
  known = {seen.node,   process.command, process.uid,
           known.times, known.in_calls,  known.processor + std::max(0.0, process.processor)};
  known.times.add(process);
  all_.add(process);
  const Modules* modules = &*modules_.insert(process.modules).first;

  // A save is of all that the node has written, whichever call waits for it.
  const auto waits_for = [&](Cause cause, int32_t object) -> Waits& {
    const auto [entry, is_new] =
        waits_.try_emplace({process.command, cause, cause == Cause::Save ? -1 : object});
    needs_listing_ |= is_new;
    return entry->second;
  };
  for (const profile::Tally& tally : process.tallies) {
    Waits& waits = waits_for(tally.cause, tally.object);
    const double wall_seconds = wall.of(tally);
    wall_.waiting.at(static_cast<size_t>(tally.cause)) += wall_seconds;
    waits.add(tally, wall_seconds);
    waits.by_pid[process.pid] += tally.seconds;
    if (tally.cause == Cause::Page) {
      Faults& faults = waits.by_reason[tally.reason];
      faults.add(tally, wall_seconds);
      if (tally.code != 0) keep(faults.obstacles, {modules, {.top = {.pc = tally.code}}, tally.seconds});
      continue;
    }
    if (waits.by_which.size() < kMostKept) waits.by_which[tally.least] += tally.seconds;
    if (tally.cause != Cause::Handler) known.in_calls += tally.seconds - tally.asleep;
    if (tally.cause == Cause::Post || tally.cause == Cause::Send)
      wakers_[{tally.cause, tally.object}][process.pid] += tally.count;
    needs_listing_ |=
        tally.cause == Cause::Send && tally.asleep > 0 && !filled_queues_.contains(tally.object);
  }
  for (const auto& [set, turns] : turns_at_locks(process)) waits_for(Cause::Take, set).turns += turns;
  for (const profile::Rewrite& rewrite : process.rewrites)
    waits_for(Cause::Page, rewrite.segment).by_releaser[rewrite.releaser] += rewrite.seconds;
  for (const profile::Touch& touch : process.touches) {
    const std::pair key(touch.segment, touch.offset / kPageSize);
    if (pages_.size() >= kMostPages && !pages_.contains(key)) continue;
    pages_[key].seconds += touch.seconds;
    profile::Touch& sum = pages_[key].touches[{touch.offset, process.pid}];
    sum.count += touch.count;
    sum.writes += touch.writes;
  }
  for (const profile::Sample& sample : process.samples) {
    const Sampled sampled{modules, sample.stack, sample.seconds};
    Waits& waits = waits_for(sample.cause, sample.object);
    keep(waits.samples, sampled);
    if (sample.cause == Cause::Page) keep(waits.by_reason[sample.reason].samples, sampled);
    if (const auto page = pages_.find({sample.object, sample.page}); page != pages_.end())
      keep(page->second.samples, sampled);
  }
}

// With too many, one of the two lightest, drawn by weight, stands for both.
void Summary::keep(std::vector<Sampled>& samples, Sampled sample) {
  static std::minstd_rand random;  // NOLINT(cert-msc*)
  samples.push_back(std::move(sample));
  if (samples.size() <= kMostSamples) return;
  std::ranges::partial_sort(samples, samples.begin() + 2, {}, &Sampled::seconds);
  const double both = samples[0].seconds + samples[1].seconds;
  const bool keeps_first = std::uniform_real_distribution(0.0, both)(random) < samples[0].seconds;
  samples.erase(samples.begin() + (keeps_first ? 1 : 0));
  samples.front().seconds = both;
}

void Summary::name(const Json& objects) {
  needs_listing_ = false;
  for (const Json& object : objects) {
    objects_[{object.at("kind"), object.at("id")}] = {{"key", object.at("key")},
                                                      {"space", object.at("space")}};
    if (object.value("half_full", false)) filled_queues_.insert(object.at("id").get<int32_t>());
  }
}

Json Summary::object(const std::string& kind, int32_t id) const {
  Json object{{"kind", kind}, {"id", id}};
  if (const auto found = objects_.find({kind, id}); found != objects_.end()) object.update(found->second);
  return object;
}

Json Summary::process(int32_t pid) const {
  const Process& process = processes_.at(pid);
  return {{"pid", pid}, {"node", process.node}, {"program", process.program}};
}

Json Summary::sites(std::vector<Sampled> samples, Symbols& symbols) {
  std::ranges::sort(samples, {}, &Sampled::modules);
  std::map<std::vector<Frame>, double> times;
  double all = 0;
  for (const Sampled& sample : samples) {
    all += sample.seconds;
    if (std::vector<Frame> frames = symbols.frames(*sample.modules, sample.stack); !frames.empty())
      times[std::move(frames)] += sample.seconds;
  }
  Json sites = Json::array();
  for (const auto* site : longest(times, kMostSites, std::identity())) {
    Json frames = Json::array();
    for (const Frame& frame : site->first) {
      frames.push_back({{"function", frame.function}, {"module", frame.module}});
      if (!frame.file.empty()) frames.back().update({{"file", frame.file}, {"line", frame.line}});
    }
    sites.push_back({{"share", site->second / all}, {"frames", std::move(frames)}});
  }
  return sites;
}

// What had saved the pages that these waits were to write again.
Json Summary::rewrite_rows(const Waits& waits, Symbols& symbols) const {
  std::map<std::pair<bool, std::optional<std::string>>, double> times;  // by whether a release had, and whose
  for (const auto& [pid, seconds] : waits.by_releaser) {
    const auto known = processes_.find(pid);
    times[{pid != profile::Rewrite::kNoRelease,
           known == processes_.end() ? std::nullopt : std::optional(known->second.program)}] += seconds;
  }
  Json list = Json::array();
  for (const auto* entry : longest(times, kMostSites, std::identity())) {
    const auto& [released, program] = entry->first;
    Json row{{"saved_by", released ? "release" : "node"},
             {"share", std::min(1.0, entry->second / waits.seconds)}};
    if (program) {
      const auto saves = waits_.find({*program, Cause::Save, -1});
      row.update({{"program", *program},
                  {"sites", saves == waits_.end() ? Json::array() : sites(saves->second.samples, symbols)}});
    }
    list.push_back(std::move(row));
  }
  return list;
}

Json Summary::reason_rows(const Waits& waits, Symbols& symbols) const {
  Json list = Json::array();
  for (const auto* entry : longest(waits.by_reason, kMostSites, &Faults::wall)) {
    const auto& [reason, faults] = *entry;
    if (faults.seconds == 0) continue;
    Json row{{"need", kNeeds.at(static_cast<size_t>(reason.need))},
             {"wall_share", part(faults.wall, wall_.seconds)},
             {"count", faults.count},
             {"first_offset", faults.least},
             {"last_offset", faults.most},
             {"sites", sites(faults.samples, symbols)}};
    if (reason.obstacle != profile::Obstacle::None) {
      row.update({{"obstacle", kObstacles.at(static_cast<size_t>(reason.obstacle))},
                  {"obstacle_sites", sites(faults.obstacles, symbols)}});
    }
    list.push_back(std::move(row));
  }
  return list;
}

// Whether it is stalled in calls for much of its time, and twice as much as the job's other threads are. The
// agent does not see the wake-ups around a call, so less will do if the process computes little.
bool Summary::makes_serial_calls(int32_t pid) const {
  const Process& process = processes_.at(pid);
  double by_others = 0;
  for (const auto& [other, known] : processes_) by_others += other != pid ? known.in_calls : 0;
  const double own = part(process.in_calls, process.times.seconds);
  const double least = std::clamp(part(process.processor, process.times.seconds) / 2, 0.15, 1.0 / 3);
  return processes_.size() > 2 && own >= least &&
         own >= 2 * part(by_others, all_.seconds - process.times.seconds);
}

// A semaphore is a lock if those that wait for it mostly raise it again. Otherwise sleepers wait for the
// process that makes most of the object's posts or sends, if there is one.
void Summary::describe_wakers(Cause cause, int32_t id, const Waits& waits, Json& row) const {
  constexpr double kLeastPartOfWakes = 0.4;
  const int32_t longest_waiter = longest(waits.by_pid, 1, std::identity()).front()->first;
  row["by_master"] = waits.by_pid.size() == 1 && makes_serial_calls(longest_waiter);
  if (cause != Cause::Take && cause != Cause::Receive) return;
  if (cause == Cause::Take) row["is_lock"] = waits.by_pid.size() > 1 && 2 * waits.turns > waits.count;
  const auto wakers = wakers_.find({cause == Cause::Take ? Cause::Post : Cause::Send, id});
  if (wakers == wakers_.end()) return;
  const auto& [pid, most] = *longest(wakers->second, 1, std::identity()).front();
  double all = 0;
  for (const auto& [each, count] : wakers->second) all += static_cast<double>(count);
  if (part(static_cast<double>(most), all) < kLeastPartOfWakes || pid == longest_waiter) return;
  row["waker"] = process(pid);
  row["waker"]["makes_serial_calls"] = makes_serial_calls(pid);
}

Json Summary::wait_row(const Row& key, const Waits& waits, Symbols& symbols) const {
  const auto& [program, cause, id] = key;
  const CauseNames& names = kNames.at(static_cast<size_t>(cause));
  Json row{{"program", program},
           {"cause", names.cause},
           {"wall_share", part(waits.wall, wall_.seconds)},
           {"threads_at_work", part(waits.seconds - waits.asleep, waits.wall)},
           {"share", waits.seconds / all_.seconds},
           {"asleep_share", waits.asleep / all_.seconds},
           {"seconds", waits.seconds},
           {"count", waits.count}};
  if (*names.kind != 0) row.update(object(names.kind, id));
  if (cause == Cause::Page) {
    row.update({{"first_offset", waits.least}, {"last_offset", waits.most}});
    row["reasons"] = reason_rows(waits, symbols);
    row["rewrites"] = rewrite_rows(waits, symbols);
  } else if (cause == Cause::Handler) {
    row["signals"] = signals_in(waits.by_which);
  } else if (*names.kind != 0) {
    for (const auto* which : longest(waits.by_which, kMostListed, std::identity()))
      row["which"].push_back(which->first);
    row["which_count"] = waits.by_which.size();
    describe_wakers(cause, id, waits, row);
    if (cause == Cause::Send) row["seen_to_fill"] = filled_queues_.contains(id);
  }
  for (const auto* pid : longest(waits.by_pid, kMostListed, std::identity())) {
    row["processes"].emplace_back(process(pid->first))["seconds"] = pid->second;
  }
  row["process_count"] = waits.by_pid.size();
  row["sites"] = sites(waits.samples, symbols);
  return row;
}

// A handler's row also names the handler for the faults that it causes.
Json Summary::wait_rows(size_t rows, Symbols& symbols) const {
  const auto sleeps = longest(waits_, kMostSleeps, &Waits::asleep);
  Json list = Json::array();
  for (const auto* entry : longest(waits_, SIZE_MAX, &Waits::wall)) {
    const auto& [key, waits] = *entry;
    const bool is_long_sleep = waits.asleep > 0 && std::ranges::count(sleeps, entry) != 0;
    if (!waits.by_pid.empty() &&
        (list.size() < rows || is_long_sleep || std::get<Cause>(key) == Cause::Handler))
      list.push_back(wait_row(key, waits, symbols));
  }
  return list;
}

// Only the access that faults is seen. Sharing is false if several nodes keep coming back to write places
// that no other node writes, and few writes go elsewhere.
Summary::Sharing Summary::sharing_of(const Page& page) const {
  struct Use {
    uint64_t faults = 0;
    uint64_t writes = 0;
    uint64_t own_places = 0;
    uint64_t own_writes = 0;
  };
  std::map<std::string_view, Use> nodes;
  std::map<int64_t, std::map<std::string_view, uint64_t>> places;  // each node's writes
  for (const auto& [place, touch] : page.touches) {
    const std::string_view node = processes_.at(place.second).node;
    nodes[node].faults += touch.count;
    nodes[node].writes += touch.writes;
    if (touch.writes != 0) places[place.first][node] += touch.writes;
  }
  uint64_t own_writes = 0;
  uint64_t all_writes = 0;
  for (const auto& [offset, writers] : places) {
    for (const auto& [node, writes] : writers) {
      all_writes += writes;
      if (writers.size() > 1) continue;
      own_writes += writes;
      nodes[node].own_writes += writes;
      ++nodes[node].own_places;
    }
  }
  const auto count = [&](auto test) { return std::ranges::count_if(nodes | std::views::values, test); };
  const auto comes_back = [](const Use& use) {
    return use.own_writes >= kRepeats * std::max(use.own_places, 1UL);
  };
  if (4 * own_writes >= 3 * all_writes && count(comes_back) >= 2) return Sharing::False;
  const bool moves = count([](const Use& use) { return use.faults >= kRepeats; }) >= 2 &&
                     count([](const Use& use) { return use.writes >= kRepeats; }) >= 1;
  return moves ? Sharing::True : Sharing::Rare;
}

Json Summary::page_rows(size_t rows, Symbols& symbols) const {
  Json list = Json::array();
  for (const auto* entry : longest(pages_, SIZE_MAX, &Page::seconds)) {
    const Page& page = entry->second;
    const Sharing sharing = sharing_of(page);
    if (sharing == Sharing::Rare) continue;
    Json row = object("segment", entry->first.first);
    row.update({{"offset", entry->first.second * kPageSize},
                {"false_sharing", sharing == Sharing::False},
                {"share", page.seconds / all_.seconds},
                {"seconds", page.seconds}});
    for (const auto* touch : longest(page.touches, kMostListed, &profile::Touch::count)) {
      row["accesses"]
          .emplace_back(process(touch->first.second))
          .update({{"offset", touch->first.first},
                   {"count", touch->second.count},
                   {"writes", touch->second.writes}});
    }
    row["sites"] = sites(page.samples, symbols);
    list.push_back(std::move(row));
    if (list.size() == rows) break;
  }
  return list;
}

Json Summary::report(size_t rows) const {
  Json processes = Json::array();
  for (const auto& [pid, known] : processes_) {
    processes.emplace_back(process(pid))
        .update(
            {{"uid", known.uid}, {"thread_seconds", known.times.seconds}, {"time", known.times.shares()}});
  }
  Symbols symbols;
  return {{"thread_seconds", all_.seconds},    {"time", all_.shares()},
          {"wall_seconds", wall_.seconds},     {"wall_time", wall_.shares()},
          {"waits", wait_rows(rows, symbols)}, {"shared_pages", page_rows(rows, symbols)},
          {"processes", std::move(processes)}};
}

}  // namespace keyspan::cli
