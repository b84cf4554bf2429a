#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <functional>
#include <list>
#include <map>
#include <vector>

#include "model/machine.h"
#include "pages/protocol.h"

namespace keyspan::pages {

// A cache's way out to the shards. It holds written pages back until known deaths are committed, and
// keeps them until they are saved, if need be into the next incarnation.
class Outbox {
 public:
  // Orders unsaved work: one who waits for saving waits for the tickets issued up to then.
  using Ticket = uint64_t;

  Outbox(const Settings& settings, Memory& memory) : settings_(settings), memory_(memory) {}

  // Sends what earlier incarnations have left to hand back.
  void begin(const Origin& self, ShardPort& port);

  // `held` covers each extent that the incarnation was writing or had asked to write.
  void end(const std::vector<Return>& held);

  void send(ShardId shard, const Command& command);
  bool can_relieve(ShardId other, ShardId busy) const { return port_->can_relieve(other, busy); }

  // For a command that shows others a write.
  void send_after_deaths(ShardId shard, const Command& command);

  // The pages stay unsaved under `ticket` until the shard confirms them.
  void give_back(ShardId shard, Return returned, Ticket ticket);

  Ticket present_ticket() const { return ticket_; }
  Ticket open_ticket() { return *open_.insert(ticket_); }
  void close_ticket(Ticket ticket) { open_.erase(open_.find(ticket)); }

  // take_finished() gives `done` back once every ticket that is open now has been closed.
  void when_saved(std::function<void()> done) { waiters_.emplace(ticket_++, std::move(done)); }
  bool has_finished() const;
  std::function<void()> take_finished();

  bool all_saved() const { return open_.empty(); }
  uint64_t unsaved_bytes() const { return unsaved_bytes_; }

  void on_write_grant(ShardId shard, GrantNumber number) { sessions_[shard].last_grant = number; }
  void on_saved(ShardId shard);
  void on_deaths_committed();
  void on_shard_lost(ShardId shard);

 private:
  struct Unsaved {
    Return returned;
    Ticket ticket = 0;
  };

  struct Session {
    GrantNumber last_grant = 0;
    std::list<HandBack> hand_backs;  // sent first, and so confirmed first
    std::list<Unsaved> unsaved;
  };

  using Queues = absl::btree_map<ShardId, std::vector<Bytes>>;

  void wait_for_deaths(ShardId shard);
  void submit(Queues queues);
  void confirm_oldest(Session& session);

  const Settings& settings_;
  Memory& memory_;
  ShardPort* port_ = nullptr;
  Incarnation incarnation_ = kNoIncarnation;
  std::map<ShardId, Session> sessions_;
  bool awaiting_deaths_ = false;
  Queues first_wave_;   // goes once the deaths now awaited are committed
  Queues second_wave_;  // may have seen later deaths, so Memory must be asked again
  uint64_t unsaved_bytes_ = 0;
  Ticket ticket_ = 0;
  absl::btree_multiset<Ticket> open_;
  std::map<Ticket, std::function<void()>> waiters_;
};

}  // namespace keyspan::pages
