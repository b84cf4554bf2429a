#pragma once

#include <map>
#include <set>

#include "cli/admin_client.h"
#include "cli/profile/symbols.h"
#include "profile/wall_time.h"

namespace keyspan::cli {

// Adds up the windows of all nodes, and finds in them where a job's time went.
class Summary {
 public:
  struct Seen {
    std::string node;
    profile::Process process;
  };

  // One window of the whole job.
  void add(const std::vector<Seen>& job, Duration length);

  bool is_full() const;
  bool needs_listing() const { return needs_listing_; }  // for what has come since name()

  // Remembers the keys in a listing of objects, which may be gone by the end, and which queues are half full.
  // A sleep is only a guess from a call's length, so a long send alone does not show a full queue.
  void name(const Json& objects);

  // What `keyspan profile --json` prints, with the `rows` waits that took most of the job's wall time, the
  // few in which its threads slept most, and `rows` pages.
  Json report(size_t rows) const;

 private:
  using Cause = profile::Cause;
  using Modules = std::vector<profile::Module>;

  enum class Sharing : uint8_t { Rare, True, False };

  struct Times {
    double seconds = 0;
    std::array<double, profile::kCauses> waiting{};

    void add(const profile::Process& process);
    Json shares() const;
  };

  struct Process {
    std::string node;
    std::string program;
    uint32_t uid = 0;
    Times times;
    double in_calls = 0;  // stalled there
    double processor = 0;
  };

  struct Sampled {
    const Modules* modules = nullptr;
    profile::Stack stack;
    double seconds = 0;
  };

  struct Total {
    double seconds = 0;
    double asleep = 0;
    double wall = 0;
    uint64_t count = 0;
    int64_t least = INT64_MAX;
    int64_t most = INT64_MIN;
    std::vector<Sampled> samples;

    void add(const profile::Tally& tally, double wall_seconds);
  };

  struct Faults : Total {
    std::vector<Sampled> obstacles;  // with only their addresses
  };

  // One program's waits for one object, for one cause.
  struct Waits : Total {
    std::map<profile::Reason, Faults> by_reason;
    uint64_t turns = 0;  // takes that the taker gave back
    std::map<int64_t, double> by_which;
    std::map<int32_t, double> by_pid;
    std::map<int32_t, double> by_releaser;  // see profile::Rewrite
  };

  struct Page {
    double seconds = 0;
    std::map<std::pair<int64_t, int32_t>, profile::Touch> touches;  // by offset and pid
    std::vector<Sampled> samples;
  };

  using Row = std::tuple<std::string, Cause, int32_t>;

  void add(const Seen& seen, const profile::WallTime& wall);
  static void keep(std::vector<Sampled>& samples, Sampled sample);
  static Json sites(std::vector<Sampled> samples, Symbols& symbols);
  Json object(const std::string& kind, int32_t id) const;
  Json process(int32_t pid) const;
  Json rewrite_rows(const Waits& waits, Symbols& symbols) const;
  Json reason_rows(const Waits& waits, Symbols& symbols) const;
  void describe_wakers(Cause cause, int32_t id, const Waits& waits, Json& row) const;
  bool makes_serial_calls(int32_t pid) const;
  Json wait_row(const Row& key, const Waits& waits, Symbols& symbols) const;
  Json wait_rows(size_t rows, Symbols& symbols) const;
  Json page_rows(size_t rows, Symbols& symbols) const;
  Sharing sharing_of(const Page& page) const;

  Times all_;
  Times wall_;
  std::map<int32_t, Process> processes_;
  std::map<Row, Waits> waits_;
  std::map<std::pair<Cause, int32_t>, std::map<int32_t, uint64_t>>
      wakers_;  // each pid's posts and sends, by object
  std::map<std::pair<int32_t, int64_t>, Page> pages_;
  std::map<std::pair<std::string, int32_t>, Json> objects_;
  std::set<Modules> modules_;
  std::set<int32_t> filled_queues_;
  bool needs_listing_ = false;
};

}  // namespace keyspan::cli
