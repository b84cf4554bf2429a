// Workers race to create, find and remove the objects of a few keys. Exclusive creation has one winner, a
// key never names two objects, and removal is final.
//
// Most of these workloads use the same keys in several spaces, which come and go. No space sees the objects
// of another, and a removed one is left empty, whatever raced with its removal and whoever died meanwhile.

#include <map>

#include "base/codec.h"
#include "sim/workload.h"

namespace keyspan::sim {
namespace {

using Verb = sysv::SpaceCall::Verb;

class KeyWorkload final : public Workload {
 public:
  KeyWorkload(Cluster& cluster, const Tempo& tempo, int number)
      : Workload(cluster, tempo, cluster.sim().random().between(2, 5)), number_(number) {
    for (int count = random_.between(1, 3); count > 0; --count) {
      blank_keys_.push_back({static_cast<sysv::Kind>(random_.below(3)), 1000 * (number + 1) + count});
    }
    spaces_[sysv::kDefaultSpace].keys = blank_keys_;
    for (int count = random_.below(3); count > 0; --count) names_in_use_.push_back(new_name());
  }

  Task set_up(Process& /*process*/) override { co_return; }
  Task release(Process& /*process*/) override { co_return; }

  Task work(Process& process, int /*seat*/) override {
    Space* space = &spaces_.at(sysv::kDefaultSpace);
    while (carries_on()) {
      co_await think(process);
      const size_t index = random_.below(blank_keys_.size());
      Key& key = space->keys[index];
      const int choice = random_.below(4);
      if (!names_in_use_.empty() && random_.percent(20)) {
        if (random_.percent(15)) {
          co_await remove_space(process);
        } else {
          co_await enter(process, space);
        }
      } else if (random_.percent(10)) {
        co_await pry(process, *space, index);
      } else if (random_.percent(15)) {
        co_await open_many(process, *space);
      } else if (choice < 2 || key.order.empty()) {
        co_await open(process, *space, key, choice == 0);
      } else {
        const int32_t id = random_.percent(80) ? key.order.back() : random_.pick(key.order);
        co_await use(process, *space, key, id, choice == 2);
      }
    }
  }

  Task audit(Process& process) override {
    const sysv::Result listed = co_await process.call(space_call(Verb::List, ""));
    const auto living = decode<std::vector<sysv::SpaceRecord>>(listed.data);
    for (auto& [id, space] : spaces_) {
      process.set_space(id);
      if (id != sysv::kDefaultSpace && living &&
          std::ranges::count(*living, id, &sysv::SpaceRecord::id) == 0) {
        sim_.require(space.at_risk || !is_intact(), "keys: space {} is gone, though nobody removed it", id);
        co_await await_emptiness(process, space);
      }
      for (Key& key : space.keys) {
        co_await open(process, space, key, false);
        co_await open(process, space, key, true);
      }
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

  struct Space {
    sysv::KeySpaceId id = sysv::kDefaultSpace;
    std::string name;
    std::vector<Key> keys;
    std::map<int32_t, int64_t> lasting;  // the ids of objects that nobody removes, by key
    bool at_risk = false;                // a removal of its name may have met it
    Instant removed = kEndOfTime;        // when that was known to be complete
  };

  struct Name {
    int removals_begun = 0;
    int removals_ended = 0;
  };

  static sysv::Request space_call(Verb verb, const std::string& name) { return sysv::SpaceCall{verb, name}; }

  bool is_intact() const { return !cluster_.audit().objects_lost(); }

  std::string new_name() {
    return names_.try_emplace(fmt::format("job{}.{}", number_, names_.size())).first->first;
  }

  Space& space_of(sysv::KeySpaceId id, const std::string& name) {
    Space& space = spaces_.try_emplace(id, Space{id, name, blank_keys_}).first->second;
    sim_.require(space.name == name, "keys: space {} has two names", id);
    return space;
  }

  Task enter(Process& process, Space*& space) {
    const std::string name = random_.pick(names_in_use_);
    const Instant began = sim_.now();
    const int ended_before = names_.at(name).removals_ended;
    const sysv::Result result = co_await process.call(space_call(Verb::Enter, name));
    sim_.require(result.value > 0 || !is_intact(), "keys: entering {} gave {}", name, result.value);
    if (result.value <= 0) co_return;
    space = &space_of(result.value, name);
    space->at_risk |= names_.at(name).removals_begun > ended_before;
    process.set_space(space->id);
    sim_.require(space->removed > began, "keys: space {} was entered after its removal", space->id);
    for (const auto& [id, older] : spaces_) {
      sim_.require(older.name != name || id >= space->id || older.at_risk || !is_intact(),
                   "keys: {} named spaces {} and {} at once", name, id, space->id);
    }
  }

  Task remove_space(Process& process) {
    std::string& in_use = names_in_use_[random_.below(names_in_use_.size())];
    const std::string name = in_use;
    // If this process dies, any later space of the name is at risk too, and is checked less.
    if (random_.percent(60)) in_use = new_name();
    ++names_.at(name).removals_begun;
    for (auto& [id, space] : spaces_) space.at_risk |= space.name == name;
    const sysv::Result result = co_await process.call(space_call(Verb::Remove, name));
    ++names_.at(name).removals_ended;
    sim_.require(result.value > 0 || result.value == -ENOENT || !is_intact(), "keys: removing {} gave {}",
                 name, result.value);
    if (result.value <= 0) co_return;
    Space& space = space_of(result.value, name);
    space.at_risk = true;
    sim_.require(std::exchange(space.removed, sim_.now()) == kEndOfTime, "keys: space {} was removed twice",
                 space.id);
  }

  // A removal goes on by itself. If it does not, the audit is found stuck.
  Task await_emptiness(Process& process, Space& space) {
    for (const Key& key : space.keys) {
      while (is_intact()) {
        const sysv::Result got = co_await process.call(get(key.kind, key.key, 1, 0));
        bool left = got.value != -EIDRM;
        for (size_t index = 0; index < key.order.size() && !left; ++index) {
          const sysv::Result stat = co_await process.call(control(key.kind, key.order[index], IPC_STAT));
          left = stat.value != -EINVAL;
        }
        if (!left) break;
        co_await process.sleep(100ms);
      }
    }
    space.removed = std::min(space.removed, sim_.now());
  }

  Task pry(Process& process, const Space& own, size_t index) {
    const Space& other = std::next(spaces_.begin(), random_.below(spaces_.size()))->second;
    const Key& key = other.keys[index];
    if (&other == &own || key.order.empty()) co_return;
    const sysv::Result result = co_await process.call(control(key.kind, key.order.back(), IPC_STAT));
    sim_.require(result.value == -EINVAL || !is_intact(), "keys: space {} reached an object of space {}",
                 own.id, other.id);
  }

  Task open(Process& process, const Space& space, Key& key, bool create) {
    const Instant began = sim_.now();
    const int removed_before = key.removed;
    key.creations += create ? 1 : 0;
    const sysv::Result result = co_await process.call(get(key.kind, key.key, 1, create ? kCreate : 0));
    sim_.require(space.removed > began || result.value == -EIDRM || !is_intact(),
                 "keys: a get gave {} in space {}, after its removal", result.value, space.id);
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
      sim_.require(!is_intact() || (space.at_risk && result.value == -EIDRM), "keys: a get gave {}",
                   result.value);
    }
  }

  // Enough to make its node borrow the space's keys.
  Task open_many(Process& process, Space& space) {
    const int32_t first = 1000 * (number_ + 1) + 100;
    for (int32_t key = first; key < first + int32_t{sysv::KeyBorrower::kMissesToBorrow}; ++key) {
      const Instant began = sim_.now();
      const sysv::Result result = co_await process.call(get(sysv::Kind::Queue, key, 0, IPC_CREAT | 0600));
      if (!is_intact() || (space.at_risk && result.value == -EIDRM)) co_return;
      sim_.require(space.removed > began, "keys: a get gave {} in space {}, after its removal", result.value,
                   space.id);
      sim_.require(
          result.value >= 0 && space.lasting.try_emplace(key, result.value).first->second == result.value,
          "keys: lasting key {} gave {}", key, result.value);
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

  Task use(Process& process, const Space& space, Key& key, int32_t id, bool remove) {
    const Instant began = sim_.now();
    Object& object = key.objects.at(id);
    if (remove) {
      ++object.removals;
      object.first_removal = std::min(object.first_removal, began);
    }
    const sysv::Result result = co_await process.call(control(key.kind, id, remove ? IPC_RMID : IPC_STAT));
    if (result.value >= 0) {
      sim_.require(object.removed > began, "keys: object {} was there after its removal", id);
      sim_.require(space.removed > began || !is_intact(), "keys: object {} outlived its space", id);
      if (!remove) co_return;
      sim_.require(object.removed == kEndOfTime, "keys: object {} was removed twice", id);
      object.removed = sim_.now();
      ++key.removed;
    } else if (is_intact()) {
      object.removals -= remove ? 1 : 0;
      sim_.require(result.value == -EINVAL && (object.removals > 0 || space.at_risk),
                   "keys: object {} gave {}, though nobody removed it", id, result.value);
    }
  }

  const int number_;
  std::vector<Key> blank_keys_;
  std::map<sysv::KeySpaceId, Space> spaces_;
  std::map<std::string, Name> names_;
  std::vector<std::string> names_in_use_;
};

}  // namespace

std::unique_ptr<Workload> make_key_workload(Cluster& cluster, const Tempo& tempo, int number) {
  return std::make_unique<KeyWorkload>(cluster, tempo, number);
}

}  // namespace keyspan::sim
