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

  Outbox(const Settings& settings, const Clock& clock, Memory& memory)
      : settings_(settings), clock_(clock), memory_(memory) {}

  // Sends what earlier incarnations have left to hand back.
  void begin(const Origin& self, ShardPort& port);

  // `held` covers each extent that the incarnation was writing or had asked to write.
  void end(const std::vector<Departure>& held);

  void send(ShardId shard, const Command& command);
  MapVersion map_version() const { return port_->map_version(); }
  bool may_return(const Origin& expelled) const { return port_->may_return(expelled); }
  std::optional<Incarnation> awaits_machine(ShardId shard) const { return port_->awaits_machine(shard); }

  // At once, ahead of whatever is held back, since a line waits for it.
  void answer(ShardId shard, const AskAlive& question);

  // For a command that shows others a write.
  void send_after_deaths(ShardId shard, const Command& command);

  // The pages stay unsaved under `ticket` until the shard confirms them.
  void give_back(ShardId shard, Departure departure, Ticket ticket);

  // A call of the key space is about to take effect ahead of earlier stores. A shard must know that first, or
  // a restore after a crash would pass for exact. One word lasts a while, and is renewed early, so few calls
  // wait. Returns what this one must wait for. That is unsaved work of the key space, so a release waits for
  // it anyway.
  Marks overtake(KeySpaceId space, ShardId shard);

  // The same, after a write. Any page shard would do, and the node has lately needed this one.
  Marks overtake(KeySpaceId space) { return overtake(space, last_asked_); }

  // Sends what has been waiting for Memory's work in the background, if that is done.
  bool has_departures() const;
  size_t count_departing() const { return departing_.size(); }  // shards
  void send_departures();

  // Sends what has only that to wait for. Memory's answer may call the cache, so nothing else may be under
  // way.
  bool must_ask_about_deaths() const { return !awaiting_deaths_ && !first_wave_.empty(); }
  void ask_about_deaths();

  Ticket present_ticket() const { return ticket_; }
  Ticket open_ticket(const Holding& holding) { return open_ticket(holding.space, holding.id, ticket_); }
  void close_ticket(const ExtentId& extent, Ticket ticket);

  // Covers the tickets that are open now, and no later one.
  Ticket mark() { return ticket_++; }
  bool is_saved(const ExtentId& extent, Ticket mark) const;
  bool is_space_saved(KeySpaceId space, Ticket mark) const;
  bool is_awaited(const Holding& holding, Ticket ticket) const;
  Marks unsaved_in(KeySpaceId space, Marks marks) const;

  // take_finished() gives `done` back once the tickets that the marks cover have been closed.
  void when_saved(const Marks& marks, std::function<void()> done);
  void when_space_saved(KeySpaceId space, std::function<void()> done);  // marks all its extents at one stroke
  void when_all_saved(std::function<void()> done);
  bool has_finished() const { return !finished_.empty(); }
  std::function<void()> take_finished();

  bool all_saved() const { return open_.empty(); }
  uint64_t unsaved_bytes() const { return unsaved_bytes_; }
  uint64_t pages_to_hand_back() const;
  uint64_t confirmations() const { return confirmations_; }

  void on_write_grant(ShardId shard, GrantNumber number) { sessions_[shard].last_grant = number; }
  void on_saved(ShardId shard);
  void on_deaths_committed();
  void on_shard_lost(ShardId shard);

 private:
  // A hand-back's, so that every mark covers it.
  static constexpr Ticket kOldestTicket = 0;

  struct Unsaved {
    KeySpaceId space = 0;
    Return returned;
    Ticket ticket = 0;
    std::shared_ptr<Background> work;
    std::optional<Time> overtaking_until;  // set if it is an Overtaking, and no Return
  };

  struct Overtakings {
    Time sent_until = Time::min();
    Time saved_until = Time::min();
    Duration lateness{};  // by which the last word had expired when it was saved; the next must outlast that
  };

  struct Salvaged {
    KeySpaceId space = 0;
    HandBack handed;
    std::shared_ptr<Background> work;  // that fills its data
  };

  struct Session {
    GrantNumber last_grant = 0;
    AskAlive answered;
    std::list<Salvaged> hand_backs;  // sent first, and so confirmed first
    std::list<Unsaved> unsaved;
  };

  // A shard's commands stay in order, so all wait behind a departure.
  struct Queued {
    Command command;
    bool after_deaths = false;
    std::shared_ptr<Background> work;

    bool ready() const { return work == nullptr || work->done(); }
  };

  struct Waiter {
    size_t extents = 0;
    std::function<void()> done;
  };

  using Queues = absl::btree_map<ShardId, std::vector<Bytes>>;

  Ticket open_ticket(KeySpaceId space, const ExtentId& extent, Ticket ticket);
  Time stamp();
  void stamp(ShardId shard, Command& command);
  void finish_waiters_for(KeySpaceId space);
  void queue(ShardId shard, Queued queued);
  void dispatch(ShardId shard, Queued queued);
  void discard_departures(ShardId shard);
  void wait_for_deaths(ShardId shard);
  void submit(Queues queues);
  void confirm_oldest(Session& session);

  const Settings& settings_;
  const Clock& clock_;
  Memory& memory_;
  Time last_stamp_ = Time::min();
  ShardId last_asked_ = 0;  // for a write right
  absl::btree_map<KeySpaceId, Overtakings> overtakings_;
  ShardPort* port_ = nullptr;
  Incarnation incarnation_ = kNoIncarnation;
  std::map<ShardId, Session> sessions_;
  std::map<ShardId, std::deque<Queued>> departing_;
  bool awaiting_deaths_ = false;
  Queues first_wave_;   // goes once the deaths now awaited are committed
  Queues second_wave_;  // may have seen later deaths, so Memory must be asked again
  uint64_t unsaved_bytes_ = 0;
  uint64_t confirmations_ = 0;
  Ticket ticket_ = kOldestTicket;
  absl::btree_multimap<std::pair<ExtentId, Ticket>, KeySpaceId> open_;
  absl::btree_multiset<std::pair<KeySpaceId, Ticket>> open_by_space_;  // the same tickets
  std::multimap<std::pair<ExtentId, Ticket>, std::shared_ptr<Waiter>> waiters_;
  std::multimap<std::pair<KeySpaceId, Ticket>, std::function<void()>> space_waiters_;
  std::deque<std::function<void()>> finished_;
};

}  // namespace keyspan::pages
