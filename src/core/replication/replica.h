#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <functional>
#include <memory>
#include <vector>

#include "replication/budget.h"
#include "replication/messages.h"

namespace keyspan::replication {

using MachineFactory = std::function<std::unique_ptr<Machine>(const Birth&)>;

// One copy of a shard: its machine, and the sessions that make each command take effect once and keep each
// notice until its origin has it. Knows nothing of chains.
class Replica {
 public:
  struct Session {
    Sequence applied = 0;
    Sequence acknowledged = 0;
    std::vector<Bytes> outbox;  // the notices after `acknowledged`: the stored results
    uint32_t held = 0;          // at most this many, at the outbox's end, have only been previewed
    Standing standing = Standing::Trusted;

    KS_FIELDS(applied, acknowledged, outbox, held, standing)
  };
  using Sessions = absl::btree_map<Origin, Session>;
  using Deliver = absl::FunctionRef<void(Delivery)>;
  using Receipts = absl::InlinedVector<Receipt, 1>;

  // What a step has for callers before it commits. Only the head sends it.
  struct Early {
    absl::InlinedVector<Preview, 1> previews;
    std::optional<Receipt> receipt;
  };

  struct Kept {
    Origin origin;
    Deposit deposit;
    bool receipted = false;

    KS_FIELDS(origin, deposit, receipted)
  };

  Replica(const Birth& birth, const MachineFactory& make);
  ~Replica();

  // From now on this copy counts against the budget, for as long as it exists.
  void charge_to(Budget& budget);
  int64_t bytes_charged() const;

  // Takes the step. Only the tail passes `deliver`.
  Early apply(const Entry& entry, const Deliver* deliver);

  // For a member behind the head. Deposits differ between members, but a copy carries its source's.
  void keep(const Origin& origin, Deposit deposit) { deposits_.push_back({origin, std::move(deposit)}); }
  const std::vector<Kept>& deposits() const { return deposits_; }

  // Call it after each step and each deposit.
  Receipts take_receipts();

  // What a new tail owes: the old one may have died before it spoke.
  void deliver_outboxes(Deliver deliver) const;

  const Machine& machine() const { return *machine_; }
  const Sessions& sessions() const { return sessions_; }
  Sequence notices_made(const Origin& to) const;
  size_t notice_bytes(const Origin& to, Sequence after) const;  // of those made since the count was `after`
  Copy copy_header(Epoch epoch) const { return {shard_, epoch, birth_, lost_at_}; }
  void encode_state(Encoder& out) const;
  void decode_state(Decoder& in);

 private:
  class Stepper;

  void apply_command(const Origin& origin, const Command& command, Stepper& step);
  void apply_deposit(const Origin& origin, const Deposit& deposit, Stepper& step);
  void apply_standing(const Origin& origin, Standing standing, Stepper& step);
  void deliver_from(size_t from, const Origin& to, const Session& session, Deliver deliver) const;

  ShardId shard_;
  Epoch birth_;
  MapVersion lost_at_;
  std::unique_ptr<Machine> machine_;
  Sessions sessions_;
  std::vector<Kept> deposits_;
  MapVersion horizon_ = 0;
  Usage usage_;
  Budget* budget_ = nullptr;
};

}  // namespace keyspan::replication
