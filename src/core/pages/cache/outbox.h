#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <deque>
#include <functional>
#include <list>
#include <map>
#include <vector>

#include "model/machine.h"
#include "pages/cache/holdings.h"

namespace keyspan::pages {

// A cache's way out to the shards. It holds a Return back until Memory has made it true, and written pages
// until known deaths are committed. It keeps them until they are saved, if need be into the next incarnation.
class Outbox {
 public:
  // Orders unsaved work: one who waits for an extent to be saved waits for its tickets up to a mark.
  using Ticket = uint64_t;
  using Marks = absl::btree_map<ExtentId, Ticket>;

  // Sees each command just before it would leave.
  class Diversion {
   public:
    virtual ~Diversion() = default;

    // May take pages out of the command. True if nothing is left to send. `ticket` is a Return's.
    virtual bool divert(Command& command, Ticket ticket) = 0;
  };

  Outbox(const Settings& settings, Memory& memory) : settings_(settings), memory_(memory) {}

  // Sends what earlier incarnations have left to hand back.
  void begin(const Origin& self, ShardPort& port, Diversion& diversion);

  // `held` covers each extent that the incarnation was writing or had asked to write.
  void end(const std::vector<Departure>& held);

  void send(ShardId shard, const Command& command);
  bool may_return(const Origin& expelled) const { return port_->may_return(expelled); }

  // For a command that shows others a write.
  void send_after_deaths(ShardId shard, const Command& command);

  // The pages stay unsaved under `ticket` until the shard confirms them.
  void give_back(ShardId shard, Departure departure, Ticket ticket);

  // These two skip the queue: a delegate has its pages only from commands that have been through it.
  void settle(const ExtentId& extent, Settlement settlement, Ticket ticket);
  void send_direct(const Origin& to, const Transfer& transfer);

  // Sends what has been waiting for Memory's work in the background, if that is done.
  bool has_departures() const;
  void send_departures();

  Ticket present_ticket() const { return ticket_; }
  Ticket open_ticket(const ExtentId& extent) { return open_.emplace(extent, ticket_)->second; }
  void open_ticket(const ExtentId& extent, Ticket ticket) { open_.emplace(extent, ticket); }
  void close_ticket(const ExtentId& extent, Ticket ticket);

  // Covers the tickets that are open now, and no later one.
  Ticket mark() { return ticket_++; }
  Marks mark_all();
  bool is_saved(const ExtentId& extent, Ticket mark) const;

  // take_finished() gives `done` back once the tickets that the marks cover have been closed.
  void when_saved(const Marks& marks, std::function<void()> done);
  bool has_finished() const { return !finished_.empty(); }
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

  struct Salvaged {
    HandBack handed;
    std::shared_ptr<Background> work;  // that fills its data
  };

  struct Session {
    GrantNumber last_grant = 0;
    std::list<Salvaged> hand_backs;  // sent first, and so confirmed first
    std::list<Unsaved> unsaved;
  };

  // A shard's commands stay in order, so all wait behind a departure.
  struct Queued {
    Command command;
    bool after_deaths = false;
    std::shared_ptr<Background> work;
    std::optional<Ticket> ticket;  // of a Return that gives back rights
    uint64_t bytes = 0;            // that it counts as unsaved

    bool ready() const { return work == nullptr || work->done(); }
  };

  struct Waiter {
    size_t extents = 0;
    std::function<void()> done;
  };

  using Queues = absl::btree_map<ShardId, std::vector<Queued>>;

  void queue(ShardId shard, Queued queued);
  void dispatch(ShardId shard, Queued queued);
  std::vector<Queued> take_queued(ShardId shard);
  void wait_for_deaths(ShardId shard);
  void submit(Queues queues);
  void submit(ShardId shard, Queued queued);
  void send_return(ShardId shard, Return returned, Ticket ticket);
  void end_ticket(const Queued& queued, const ExtentId& extent);
  void confirm_oldest(Session& session);

  const Settings& settings_;
  Memory& memory_;
  ShardPort* port_ = nullptr;
  Diversion* diversion_ = nullptr;
  Incarnation incarnation_ = kNoIncarnation;
  std::map<ShardId, Session> sessions_;
  std::map<ShardId, std::deque<Queued>> departing_;
  bool awaiting_deaths_ = false;
  Queues first_wave_;   // goes once the deaths now awaited are committed
  Queues second_wave_;  // may have seen later deaths, so Memory must be asked again
  uint64_t unsaved_bytes_ = 0;
  Ticket ticket_ = 0;
  absl::btree_multiset<std::pair<ExtentId, Ticket>> open_;
  std::multimap<std::pair<ExtentId, Ticket>, std::shared_ptr<Waiter>> waiters_;
  std::deque<std::function<void()>> finished_;
};

}  // namespace keyspan::pages
