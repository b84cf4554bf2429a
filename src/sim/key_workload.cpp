// Workers race to create, find and remove the objects of a few keys. Exclusive creation has one winner, a
// key never names two objects, and removal is final.

#include <map>

#include "sim/workload.h"

namespace keyspan::sim {
namespace {

class KeyWorkload final : public Workload {
 public:
  KeyWorkload(Cluster& cluster, const Tempo& tempo, int number)
      : Workload(cluster, tempo, cluster.sim().random().between(2, 5)) {
    for (int count = random_.between(1, 3); count > 0; --count) {
      keys_.push_back({static_cast<sysv::Kind>(random_.below(3)), 1000 * (number + 1) + count});
    }
  }

  Task set_up(Process& /*process*/) override { co_return; }
  Task release(Process& /*process*/) override { co_return; }

  Task work(Process& process, int /*seat*/) override {
    while (carries_on()) {
      co_await think(process);
      Key& key = keys_[random_.below(keys_.size())];
      const int choice = random_.below(4);
      if (choice < 2 || key.order.empty()) {
        co_await open(process, key, choice == 0);
      } else {
        const int32_t id = random_.percent(80) ? key.order.back() : random_.pick(key.order);
        co_await use(process, key, id, choice == 2);
      }
    }
  }

  Task audit(Process& process) override {
    for (Key& key : keys_) {
      co_await open(process, key, false);
      co_await open(process, key, true);
    }
  }

 private:
  struct Object {
    Instant seen;  // when a call first returned its id
    bool has_creator = false;
    int removals = 0;                    // begun, and not known to have failed
    Instant first_removal = kEndOfTime;  // when the first of them began
    Instant removed = kEndOfTime;        // when one was known to have succeeded
  };

  struct Key {
    sysv::Kind kind;
    int32_t key;
    std::map<int32_t, Object> objects;
    std::vector<int32_t> order;
    int creations = 0;  // begun, and not known to have failed
    int removed = 0;
  };

  bool is_intact() const { return !cluster_.audit().objects_lost(); }

  Task open(Process& process, Key& key, bool create) {
    const Instant began = sim_.now();
    const int removed_before = key.removed;
    key.creations += create ? 1 : 0;
    const sysv::Result result = co_await process.call(get(key.kind, key.key, 1, create ? kCreate : 0));
    if (result.value >= 0) {
      found(key, static_cast<int32_t>(result.value), began, create);
    } else if (create && result.value == -EEXIST) {
      sim_.require(--key.creations > removed_before, "keys: EEXIST for key {}, which had no object", key.key);
    } else if (!create && result.value == -ENOENT) {
      for (const auto& [id, object] : key.objects) {
        sim_.require(!is_intact() || object.seen > began || object.first_removal != kEndOfTime,
                     "keys: ENOENT for key {} while object {} had it", key.key, id);
      }
    } else {
      sim_.require(!is_intact(), "keys: a get gave {}", result.value);
    }
  }

  void found(Key& key, int32_t id, Instant began, bool created) {
    const auto [entry, is_new] = key.objects.try_emplace(id, Object{sim_.now()});
    Object& object = entry->second;
    if (is_new) key.order.push_back(id);
    sim_.require(object.removed > began, "keys: object {} came back after its removal", id);
    sim_.require(!created || (!std::exchange(object.has_creator, true) && object.seen > began),
                 "keys: the exclusive creation of object {} had two winners", id);
    for (const auto& [other_id, other] : key.objects) {
      // One of the two must have been on its way out before the other was seen.
      const bool apart = other.first_removal < object.seen || object.first_removal < other.seen;
      const bool other_stood = other.seen < began && other.first_removal == kEndOfTime;
      sim_.require(other_id == id || !is_intact() || (apart && !other_stood),
                   "keys: key {} named objects {} and {} at once", key.key, id, other_id);
    }
  }

  Task use(Process& process, Key& key, int32_t id, bool remove) {
    const Instant began = sim_.now();
    Object& object = key.objects.at(id);
    if (remove) {
      ++object.removals;
      object.first_removal = std::min(object.first_removal, began);
    }
    const sysv::Result result = co_await process.call(control(key.kind, id, remove ? IPC_RMID : IPC_STAT));
    if (result.value >= 0) {
      sim_.require(object.removed > began, "keys: object {} was there after its removal", id);
      if (!remove) co_return;
      sim_.require(object.removed == kEndOfTime, "keys: object {} was removed twice", id);
      object.removed = sim_.now();
      ++key.removed;
    } else if (is_intact()) {
      object.removals -= remove ? 1 : 0;
      sim_.require(result.value == -EINVAL && object.removals > 0,
                   "keys: object {} gave {}, though nobody removed it", id, result.value);
    }
  }

  std::vector<Key> keys_;
};

}  // namespace

std::unique_ptr<Workload> make_key_workload(Cluster& cluster, const Tempo& tempo, int number) {
  return std::make_unique<KeyWorkload>(cluster, tempo, number);
}

}  // namespace keyspan::sim
