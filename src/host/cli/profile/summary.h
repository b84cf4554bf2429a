#pragma once

#include <map>
#include <set>

#include "cli/admin_client.h"
#include "cli/profile/symbols.h"

namespace keyspan::cli {

// Adds up the windows of all nodes, and finds in them where a job's time went.
class Summary {
 public:
  void add(const std::string& node, const profile::Process& process);

  // Remembers the keys in a listing of objects, which may be gone by the end.
  void name(const Json& objects);

  // What `keyspan profile --json` prints, with at most `rows` waits and as many pages.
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
  };

  struct Sampled {
    const Modules* modules = nullptr;
    profile::Stack stack;
    double seconds = 0;
  };

  // One program's waits for one object, for one cause.
  struct Waits {
    double seconds = 0;
    uint64_t count = 0;
    int64_t least = INT64_MAX;
    int64_t most = INT64_MIN;
    std::map<int64_t, double> by_which;
    std::map<int32_t, double> by_pid;
    std::map<int32_t, double> by_releaser;  // see profile::Rewrite
    std::vector<Sampled> samples;
  };

  struct Page {
    double seconds = 0;
    std::map<std::pair<int64_t, int32_t>, profile::Touch> touches;  // by offset and pid
    std::vector<Sampled> samples;
  };

  static void keep(std::vector<Sampled>& samples, Sampled sample);
  static Json sites(std::vector<Sampled> samples, Symbols& symbols);
  Json object(const std::string& kind, int32_t id) const;
  Json process(int32_t pid) const;
  Json rewrite_rows(const Waits& waits, Symbols& symbols) const;
  Json wait_rows(size_t rows, Symbols& symbols) const;
  Json page_rows(size_t rows, Symbols& symbols) const;
  Sharing sharing_of(const Page& page) const;

  Times all_;
  std::map<int32_t, Process> processes_;
  std::map<std::tuple<std::string, Cause, int32_t>, Waits> waits_;
  std::map<std::pair<int32_t, int64_t>, Page> pages_;
  std::map<std::pair<std::string, int32_t>, Json> objects_;
  std::set<Modules> modules_;
};

}  // namespace keyspan::cli
