#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <filesystem>
#include <functional>
#include <map>

#include "devices/mounts.h"
#include "os/workers.h"
#include "sysv/client/caller.h"

namespace keyspan::devices {

// Finds the cluster's number for a device of this machine, and writes it into the node's Table.
class Translator final : private sysv::Waiter {
 public:
  // Throws std::system_error. The Caller must not deliver a result once this is destroyed.
  Translator(os::EventLoop& loop, sysv::Caller& caller, const std::filesystem::path& run_dir);
  ~Translator() override;

  // `mount` is the id that the thread's mountinfo has for it. `done` gets 0 or an errno.
  void translate(pid_t thread, const Name& name, uint64_t mount, std::function<void(int)> done);

 private:
  static constexpr size_t kMaxWaitingPerUser = 8192;

  struct Job {
    pid_t thread = 0;
    Name name;
    uint64_t mount = 0;
    std::function<void(int)> done;
    Description description;
  };

  // A device keeps its number for as long as it keeps any of its names.
  struct Known {
    std::vector<uint64_t> names;
    uint64_t volume = 0;
    uint32_t number = 0;
    bool doubtful = false;
  };

  void start_next();
  void on_described(Job job);
  const Known* recall(const Job& job) const;
  void publish(const Job& job, const Known* known);

  void on_result(sysv::CallId call, sysv::Result result) override;
  bool can_claim(sysv::CallId) override { return false; }

  sysv::Caller& caller_;
  Table* table_ = nullptr;
  std::map<uint32_t, std::deque<Job>> waiting_;  // by user; they take turns
  uint32_t last_user_ = 0;
  bool describing_ = false;
  absl::flat_hash_map<sysv::CallId, Job> asked_;
  absl::flat_hash_map<uint32_t, Known> known_;  // by device
  absl::flat_hash_set<uint32_t> logged_;        // doubtful numbers
  os::Workers reader_;                          // a user can make a mount table very long
};

}  // namespace keyspan::devices
