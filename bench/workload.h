// One process's checked calls on a store.
#pragma once

#include <deque>
#include <tuple>

#include "bench/scenario.h"
#include "bench/store.h"

namespace keyspan::bench {

class Workload {
 public:
  static constexpr uint64_t kTypes = 4;

  // The whole team creates and opens the objects.
  Workload(Run& run, std::unique_ptr<Store> store, int sets, int queues);

  // Takes three counters of a Zipf-chosen set, or gives back the oldest three that it holds.
  void semop();
  // Sends to a Zipf-chosen queue with a random type. The letter says which.
  Letter send();
  Letter send(int queue, uint64_t type);
  // Checks the letter's contents, and its order among those from the same sender.
  Letter receive(int queue, uint64_t type);

  // The whole team checks that the counters lack exactly what is held and that each letter arrived
  // once, and removes the objects.
  void audit();

 private:
  // With --own-objects, folds a draw into this process's share.
  int own(int drawn, int count) const;

  Run& run_;
  std::unique_ptr<Store> store_;
  int sets_;
  int queues_;
  Zipf pick_set_;
  Zipf pick_queue_;
  std::deque<Triple> held_;
  uint64_t sent_ = 0;
  uint64_t in_transit_ = 0;  // Fingerprints sent, less those received.
  std::map<std::tuple<uint32_t, uint32_t, uint64_t>, uint64_t> last_sequence_;  // By sender, queue and type.
};

}  // namespace keyspan::bench
