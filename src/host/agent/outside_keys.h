#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <fstream>

#include "node/node.h"
#include "os/event_loop.h"

namespace keyspan::agent {

// A process that starts outside Keyspan, as from cron, gets its machine's own objects. This warns of each
// such object whose key the cluster has too, in the default space or in one that the object's creator owns.
class OutsideKeys final : os::Task, sysv::Waiter {
 public:
  // Make it while the thread is still in the machine's IPC namespace, which its open tables go on showing.
  OutsideKeys(os::EventLoop& loop, node::Node& node) : loop_(loop), node_(node) { loop_.add(*this); }
  ~OutsideKeys() override { loop_.remove(*this); }

  // Call as an incarnation ends, whose calls get no answer.
  void forget_calls() { open_.clear(); }

 private:
  using Done = std::function<void(const sysv::Result&)>;

  struct Table {
    sysv::Kind kind;
    const char* noun;
    std::ifstream file;
    size_t creator_column;
    absl::flat_hash_set<int32_t> reported;         // ids, in this pass through the file
    absl::flat_hash_set<int32_t> reported_before;  // and in the last
  };

  struct Object {
    Table* table = nullptr;
    int32_t key = 0;
    int32_t id = 0;
    uint32_t creator = 0;
  };

  static void read_some(Table& table, std::vector<Object>& objects);
  void look_up(const Object& object, const sysv::SpaceRecord& space);
  void call(sysv::KeySpaceId space, sysv::Request request, Done done);

  bool poll() override;
  Time prepare_to_sleep() override { return look_at_; }
  void on_result(sysv::CallId call, sysv::Result result) override { open_.extract(call).mapped()(result); }
  bool can_claim(sysv::CallId /*call*/) override { return false; }

  os::EventLoop& loop_;
  node::Node& node_;
  std::array<Table, 3> tables_{{{sysv::Kind::Set, "semaphore set", std::ifstream("/proc/sysvipc/sem"), 6},
                                {sysv::Kind::Queue, "message queue", std::ifstream("/proc/sysvipc/msg"), 9},
                                {sysv::Kind::Segment, "segment", std::ifstream("/proc/sysvipc/shm"), 9}}};
  absl::flat_hash_map<sysv::CallId, Done> open_;
  Time look_at_;
};

}  // namespace keyspan::agent
