// The System V calls of one process, each recorded, and checked as far as one process can.
#pragma once

#include <map>
#include <optional>
#include <tuple>
#include <vector>

#include "history/recorder/journal.h"

namespace history {

// Makes the sets and queues. Throws if one exists.
void create_sets_and_queues(const Plan& plan);

class Calls {
 public:
  explicit Calls(Journal& journal);

  // `patience` is 0, kNoWait or kTimed.
  bool acquire(uint32_t set, uint32_t locks, uint8_t patience);
  Snapshot inspect(uint32_t set, uint32_t held);
  void release(uint32_t set, uint32_t locks);

  void send(uint32_t queue, int type, uint8_t patience);
  bool receive(uint32_t queue, int selector, uint8_t patience);

  // On a raced key, which names a set, a queue or a segment.
  std::optional<int> create(uint32_t key) { return get(Kind::Create, key); }
  std::optional<int> find(uint32_t key) { return get(Kind::Find, key); }
  void stat(uint32_t key, int id) { control(Kind::Stat, key, id); }
  void remove(uint32_t key, int id) { control(Kind::Remove, key, id); }

  void probe();

 private:
  int set_id(uint32_t set);
  int queue_id(uint32_t queue);
  int opened(int id, uint32_t object);
  std::optional<int> get(Kind kind, uint32_t key);
  void control(Kind kind, uint32_t key, int id);

  Journal& journal_;
  Header& header_;
  const Plan plan_;
  std::vector<int> set_ids_;
  std::vector<int> queue_ids_;
  std::array<bool, kLocks> carry_{};  // which tickets of the held locks were seen to need a carry
  uint32_t last_sent_ = 0;
  std::map<std::tuple<uint32_t, uint32_t, long>, uint64_t> last_received_;  // by sender, queue and type
  int probe_set_ = -1;
};

}  // namespace history
