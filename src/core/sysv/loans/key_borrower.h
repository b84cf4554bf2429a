#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <functional>
#include <map>

#include "model/machine.h"
#include "sysv/loans/loan_protocol.h"

namespace keyspan::sysv {

// A node's side of the loans of keys. When its programs open many existing objects in quick succession, it
// borrows all the keys of their space. A loan never says that a key is absent, so a creation need
// recall nothing.
class KeyBorrower {
 public:
  static constexpr size_t kMissesToBorrow = 32;  // of different objects, with no long gap between gets

  // It asks the shards in turn from `first`, which should differ between nodes.
  KeyBorrower(const Settings& settings, const Clock& clock, ShardPort& port, ShardId first);

  // Loans answer nothing while the node may be cut off. `seek_contact` must lead to a call of `vouch_until`
  // soon, if the node can reach the majority.
  std::function<void()> seek_contact = [] {};
  void vouch_until(Time until);

  // The get's result now, an id or -errno, if a loan shows it.
  std::optional<int32_t> look_up(ShardId home, const Get& get, const Credentials& who);

  // For those that answer gets by themselves. The first gives the time until which they may, unless
  // `on_doubt` is called before. They report their answers to the last.
  Time list(KeySpaceId space, absl::FunctionRef<void(const LentKey&)> take) const;
  size_t count(KeySpaceId space) const;  // no fewer than it lists
  std::function<void()> on_doubt = [] {};
  void note_hits(KeySpaceId space, uint64_t count);

  // A home has found this object for a get.
  void note_miss(KeySpaceId space, Kind kind, int32_t id);
  // This node removes the object, so a loan of it would have been a burden.
  void note_removal(KeySpaceId space, Kind kind, int32_t id);

  void on_notice(ShardId shard, const LoanNotice& notice);
  void on_shard_lost(ShardId shard);

  Time next_deadline() const {
    return timers_.empty() ? tidy_at_ : std::min(tidy_at_, timers_.begin()->first);
  }
  void tick();

  uint64_t hits() const { return hits_; }

 private:
  using Keys = absl::flat_hash_map<std::pair<Kind, int32_t>, LentKey>;  // by key

  struct Space {
    Time used_at;
    absl::flat_hash_set<std::pair<Kind, int32_t>> missed;  // ids
    // The rest is about its last round of loans.
    uint64_t number = 0;
    Time ends = Time::min();
    MapVersion horizon = 0;
    absl::btree_map<ShardId, Keys> loans;
    size_t keys = 0;  // that it has been lent, returned or not
    uint64_t hits = 0;
    uint64_t debt = 0;  // the hits that would make up for the recalls so far
    Duration rest{};    // before the next round, unless this one pays
  };

  void keep_in_contact(Time now);
  bool has_paid(const Space& space) const;
  void borrow(KeySpaceId id, Space& space);
  Space* space_of(const LoanId& loan);  // null if the loan is over
  void take(ShardId shard, const KeyLoan& loan);
  void take(ShardId shard, const RecallKeys& recall);
  void take(ShardId shard, const LoanTimer& timer);

  const Clock& clock_;
  ShardPort& port_;
  const ShardId shards_;
  const ShardId first_shard_;
  const Duration term_;
  std::map<KeySpaceId, Space> spaces_;  // in which there were gets lately
  uint64_t last_number_ = 0;
  uint64_t hits_ = 0;
  Time vouched_until_ = Time::min();
  Time seek_contact_at_ = Time::min();
  Time tidy_at_ = kNever;
  absl::btree_set<std::pair<Time, ShardId>> timers_;
};

}  // namespace keyspan::sysv
