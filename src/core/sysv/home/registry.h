#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <map>

#include "sysv/objects/step_context.h"

namespace keyspan::sysv {

// What an object counts for against the limits. `mode` may be the flags that create it.
Usage cost_of(Kind kind, uint64_t size, uint32_t mode);

// One shard's keys for one kind of object in one space. It creates at once within its quota, and beyond
// that the creation waits for the quota server.
//
// Of the calls that race to create a key, one is sent to the quota server and the others wait here for its
// return.
class Registry {
 public:
  // How the registry reaches the objects, which it does not hold.
  struct Objects {
    std::function<std::pair<const Header*, uint64_t>(int32_t id)> header_and_size;
    std::function<int32_t(Header header, const Call& call)> create;  // gives it an id, or -errno
    std::function<uint32_t(int32_t id)> slot;
  };

  Registry() = default;
  Registry(const Birth& birth, const Usage& limit);

  // These two return the rivals that need wait no longer, to be run anew.
  std::vector<Call> get(Call call, const Objects& objects, const StepContext& context);
  std::vector<Call> set_standing(const Origin& origin, Standing standing);

  std::optional<int32_t> id_of(int32_t key) const;
  const absl::btree_set<uint32_t>& slots() const { return slots_; }
  const absl::btree_map<int32_t, int32_t>& keys() const { return keys_; }

  // The space is closed: ends the calls that wait here.
  void dismiss_rivals(const StepContext& context) const;

  // Enters an object that has its id.
  void add(const Header& header, uint32_t slot, const Usage& cost);
  void move_slot(uint32_t from, uint32_t to) {
    slots_.erase(from);
    slots_.insert(to);
  }
  void free_key(int32_t key) { keys_.erase(key); }
  void free_slot(uint32_t slot, const Usage& cost);

  Tally tally() const;
  void recall_quota();

  KS_FIELDS(shard_, birth_, keys_, slots_, usage_, made_, quota_, recalled_, version_, creations_,
            creation_of_key_)

 private:
  struct Creation {
    int32_t key = 0;
    Origin creator;
    CallId call = 0;
    std::vector<Call> rivals;

    KS_FIELDS(key, creator, call, rivals)
  };

  bool would_create(const Call& call, const StepContext& context) const;
  void look_up_or_create(Call call, bool permitted, const Objects& objects, const StepContext& context);
  void take_loan(const QuotaPermit& permit, const Usage& cost);
  void ask_permit(Call call, const StepContext& context);
  int32_t create(const Call& call, const Objects& objects, const StepContext& context);
  std::vector<Call> close(Ticket creation);

  ShardId shard_ = 0;
  Epoch birth_ = 0;
  absl::btree_map<int32_t, int32_t> keys_;  // to ids
  absl::btree_set<uint32_t> slots_;
  Usage usage_;
  Usage made_;  // see Tally
  Usage quota_;
  Ticket recalled_ = 0;
  Ticket version_ = 0;
  std::map<Ticket, Creation> creations_;
  absl::btree_map<int32_t, Ticket> creation_of_key_;
};

}  // namespace keyspan::sysv
