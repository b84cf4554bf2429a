// Counter sets and typed queues, as System V or the peer provides them.
#pragma once

#include <sys/types.h>

#include <array>
#include <cstdint>
#include <memory>
#include <vector>

namespace keyspan::bench {

constexpr int kCountersPerSet = 8;
constexpr int kInitialCount = 30000;

using Counters = std::array<int, kCountersPerSet>;

struct Triple {
  int set;
  std::array<int, 3> counters;
};

// A 256-byte message.
struct Letter {
  uint32_t sender;
  uint32_t queue;
  uint64_t type;
  uint64_t sequence;
  uint64_t sent_ns;
  std::array<uint64_t, 28> filler;

  bool operator==(const Letter&) const = default;
};
static_assert(sizeof(Letter) == 256);

// Every call waits until its effect is safe, and throws on failure.
class Store {
 public:
  virtual ~Store() = default;

  // One process creates each object, with all counters at kInitialCount. Then everyone may open it.
  virtual void create_set(int set) = 0;
  virtual void create_queue(int queue) = 0;
  virtual void open_all() = 0;
  virtual void remove_set(int set) = 0;
  virtual void remove_queue(int queue) = 0;

  // Adds `change` to all three counters in one step.
  virtual void adjust(const Triple& triple, int change) = 0;
  virtual Counters read(int set) = 0;
  virtual void send(const Letter& letter) = 0;
  // Blocks until there is a letter of this type.
  virtual Letter receive(int queue, uint64_t type) = 0;
};

// The first `sets` keys name sets, and the rest queues.
std::unique_ptr<Store> make_sysv_store(std::vector<key_t> keys, int sets);
// Redis or Valkey primaries on loopback, each with one replica. Objects are spread over them.
std::unique_ptr<Store> make_peer_store(const std::vector<int>& ports, bool safe_pops);

}  // namespace keyspan::bench
