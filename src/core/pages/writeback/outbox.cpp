#include "pages/writeback/outbox.h"

#include "base/check.h"
#include "base/overloaded.h"
#include "base/probe.h"

namespace keyspan::pages {
namespace {

constexpr Duration kOvertakingLasts = 500ms;

// Stands for the extent of a key space's Overtakings.
ExtentId no_extent(KeySpaceId space) { return {space, UINT64_MAX - 1}; }

// Another node may wait for a copy to be dropped, but it tells the shard's repair so itself. An Inspect
// goes to every shard, and to hurry all is to hurry none.
bool may_be_waited_for(const Command& command) {
  return std::visit(Overloaded{
                        [](const Request& request) { return !request.patient; },
                        [](const Return& returned) { return returned.rights.any(); },
                        [](const Forewarn&) { return false; },
                        [](const Unwanted&) { return false; },
                        [](const Inspect&) { return false; },
                        [](const auto&) { return true; },
                    },
                    command);
}

}  // namespace

void Outbox::begin(const Origin& self, ShardPort& port) {
  KS_CHECK(port_ == nullptr);
  port_ = &port;
  incarnation_ = self.incarnation;
  for (const auto& [shard, session] : sessions_) {
    for (const auto& [space, handed, work] : session.hand_backs) queue(shard, {handed, false, work});
  }
}

void Outbox::end(const std::vector<Departure>& held) {
  while (!departing_.empty()) discard_departures(departing_.begin()->first);
  std::map<ExtentId, Salvaged> extents;
  auto add = [&](KeySpaceId space, const Return& returned) {
    extents[returned.extent].space = space;
    HandBack& handed = extents[returned.extent].handed;
    handed.changed |= returned.changed;
    handed.destroyed = (handed.destroyed - returned.changed) | returned.destroyed;
    handed.data.replace(returned.changed, returned.data);
  };
  for (auto& [shard, session] : sessions_) {
    for (Unsaved& unsaved : session.unsaved) {
      if (unsaved.work != nullptr) unsaved.returned.destroyed = unsaved.work->destroyed();
      if (!unsaved.overtaking_until) add(unsaved.space, unsaved.returned);
    }
    session.unsaved.clear();
  }
  for (const auto& [space, returned, work] : held) {
    add(space, returned);
    extents[returned.extent].work = work;
  }
  for (auto& [extent, salvaged] : extents) {
    HandBack& handed = salvaged.handed;
    Session& session = sessions_[shard_of(settings_, extent)];
    handed.extent = extent;
    handed.incarnation = incarnation_;
    handed.last_grant = session.last_grant;
    session.hand_backs.push_back(std::move(salvaged));
  }
  for (auto& [shard, session] : sessions_) session.last_grant = 0;
  port_ = nullptr;
  overtakings_.clear();
  awaiting_deaths_ = false;
  first_wave_.clear();
  second_wave_.clear();
  unsaved_bytes_ = 0;
  open_.clear();
  open_by_space_.clear();
  for (const auto& [shard, session] : sessions_) {
    for (const Salvaged& salvaged : session.hand_backs)
      open_ticket(salvaged.space, salvaged.handed.extent, kOldestTicket);
  }
  waiters_.clear();
  space_waiters_.clear();
  finished_.clear();
}

void Outbox::send(ShardId shard, const Command& command) { queue(shard, {command}); }

void Outbox::answer(ShardId shard, const AskAlive& question) {
  if (std::exchange(sessions_[shard].answered, question) != question)
    port_->submit(shard, encode_command(Alive{question.extent, stamp()}));
}

void Outbox::queue(ShardId shard, Queued queued) {
  KS_CHECK(port_ != nullptr);
  if (queued.ready() && !departing_.contains(shard)) return dispatch(shard, std::move(queued));
  if (queued.work == nullptr) KS_PROBE("pages: a command waits behind a departure");
  departing_[shard].push_back(std::move(queued));
}

bool Outbox::has_departures() const {
  return std::ranges::any_of(departing_, [](const auto& entry) { return entry.second.front().ready(); });
}

void Outbox::send_departures() {
  for (auto next = departing_.begin(); next != departing_.end();) {
    auto& [shard, line] = *next;
    for (; !line.empty() && line.front().ready(); line.pop_front()) dispatch(shard, std::move(line.front()));
    next = line.empty() ? departing_.erase(next) : std::next(next);
  }
}

void Outbox::discard_departures(ShardId shard) {
  const auto line = departing_.extract(shard);
  if (!line) return;
  for (const Queued& queued : line.mapped()) {
    if (queued.work != nullptr && !std::holds_alternative<HandBack>(queued.command)) queued.work->finish();
  }
}

// No two are equal, however coarse the clock.
Time Outbox::stamp() { return last_stamp_ = std::max(clock_.now(), last_stamp_ + 1ns); }

// By now no thread can store to a Return's pages, and a Request is not yet granted.
void Outbox::stamp(ShardId shard, Command& command) {
  std::visit(Overloaded{
                 [&](Request& request) {
                   if (request.access == Access::Read) return;
                   request.sent = stamp();
                   last_asked_ = shard;
                 },
                 [&](Return& returned) {
                   if (returned.changed.any()) returned.sent = stamp();
                 },
                 [&](RemoteExec& exec) { exec.sent = stamp(); },
                 [&](Clear& clear) { clear.sent = stamp(); },
                 [](auto&) {},
             },
             command);
}

Outbox::Marks Outbox::overtake(KeySpaceId space, ShardId shard) {
  const Time now = stamp();
  if (!overtakings_.contains(space))
    absl::erase_if(overtakings_, [&](const auto& entry) { return entry.second.sent_until < now; });
  Overtakings& known = overtakings_[space];
  if (known.sent_until < now + kOvertakingLasts / 2) {
    KS_PROBE("pages: calls overtake stores");
    known.sent_until = now + kOvertakingLasts + 2 * known.lateness;
    send(shard, Overtaking{tag_of(account_of(0, space)), known.sent_until});
    sessions_[shard].unsaved.push_back({.space = space,
                                        .returned = {no_extent(space)},
                                        .ticket = open_ticket(space, no_extent(space), ticket_),
                                        .overtaking_until = known.sent_until});
  }
  return now <= known.saved_until ? Marks() : Marks{{no_extent(space), mark()}};
}

void Outbox::dispatch(ShardId shard, Queued queued) {
  Command& command = queued.command;
  stamp(shard, command);
  if (queued.work != nullptr) {
    auto* handed = std::get_if<HandBack>(&command);
    (handed != nullptr ? handed->destroyed : std::get<Return>(command).destroyed) |= queued.work->destroyed();
  }
  if (auto* returned = std::get_if<Return>(&command)) returned->data = returned->data.without_zeros();
  if (queued.after_deaths) wait_for_deaths(shard);
  for (Queues* wave : {&second_wave_, &first_wave_}) {
    auto queue = wave->find(shard);
    if (queue != wave->end()) return queue->second.push_back(encode_command(command));
  }
  may_be_waited_for(command) ? port_->submit(shard, encode_command(command))
                             : port_->submit_unawaited(shard, encode_command(command));
}

void Outbox::wait_for_deaths(ShardId shard) {
  (awaiting_deaths_ ? second_wave_ : first_wave_).try_emplace(shard);
}

void Outbox::ask_about_deaths() {
  if (!must_ask_about_deaths()) return;
  awaiting_deaths_ = true;
  if (memory_.deaths_committed()) return on_deaths_committed();
  KS_PROBE("pages: written page waits for a death");
}

void Outbox::send_after_deaths(ShardId shard, const Command& command) { queue(shard, {command, true}); }

void Outbox::give_back(ShardId shard, Departure departure, Ticket ticket) {
  Return& returned = departure.returned;
  queue(shard, {returned, returned.changed.any(), departure.work});
  if (returned.rights.none()) return;
  open_ticket(departure.space, returned.extent, ticket);
  unsaved_bytes_ += returned.data.bytes.size();
  sessions_[shard].unsaved.push_back(
      {departure.space, std::move(returned), ticket, std::move(departure.work)});
}

Outbox::Ticket Outbox::open_ticket(KeySpaceId space, const ExtentId& extent, Ticket ticket) {
  open_.emplace(std::pair(extent, ticket), space);
  open_by_space_.emplace(space, ticket);
  return ticket;
}

void Outbox::close_ticket(const ExtentId& extent, Ticket ticket) {
  const KeySpaceId space = open_.extract(open_.find({extent, ticket})).mapped();
  open_by_space_.erase(open_by_space_.find({space, ticket}));
  finish_waiters_for(space);
  for (auto next = waiters_.lower_bound({extent, 0});
       next != waiters_.end() && next->first.first == extent && is_saved(extent, next->first.second);
       next = waiters_.erase(next)) {
    if (--next->second->extents == 0) finished_.push_back(std::move(next->second->done));
  }
}

void Outbox::when_all_saved(std::function<void()> done) {
  Marks marks;
  const Ticket now = mark();
  for (const auto& [open, space] : open_) marks[open.first] = now;
  when_saved(marks, std::move(done));
}

void Outbox::when_space_saved(KeySpaceId space, std::function<void()> done) {
  space_waiters_.emplace(std::pair(space, mark()), std::move(done));
  finish_waiters_for(space);
}

void Outbox::finish_waiters_for(KeySpaceId space) {
  for (auto next = space_waiters_.lower_bound({space, 0});
       next != space_waiters_.end() && next->first.first == space &&
       is_space_saved(space, next->first.second);
       next = space_waiters_.erase(next))
    finished_.push_back(std::move(next->second));
}

bool Outbox::is_space_saved(KeySpaceId space, Ticket mark) const {
  const auto oldest = open_by_space_.lower_bound({space, 0});
  return oldest == open_by_space_.end() || oldest->first != space || oldest->second > mark;
}

bool Outbox::is_awaited(const Holding& holding, Ticket ticket) const {
  const auto has_mark = [&](const auto& waiters, const auto& scope) {
    const auto next = waiters.lower_bound({scope, ticket});
    return next != waiters.end() && next->first.first == scope;
  };
  return has_mark(space_waiters_, holding.space) || has_mark(waiters_, holding.id);
}

bool Outbox::is_saved(const ExtentId& extent, Ticket mark) const {
  const auto oldest = open_.lower_bound({extent, 0});
  return oldest == open_.end() || oldest->first > std::pair(extent, mark);
}

Outbox::Marks Outbox::unsaved_in(KeySpaceId space, Marks marks) const {
  absl::erase_if(marks, [&](const auto& mark) {
    return is_saved(mark.first, mark.second) || open_.lower_bound({mark.first, 0})->second != space;
  });
  return marks;
}

void Outbox::when_saved(const Marks& marks, std::function<void()> done) {
  const auto waiter = std::make_shared<Waiter>(Waiter{0, std::move(done)});
  for (const auto& [extent, mark] : marks) {
    if (is_saved(extent, mark)) continue;
    ++waiter->extents;
    waiters_.emplace(std::pair(extent, mark), waiter);
  }
  if (waiter->extents == 0) finished_.push_back(std::move(waiter->done));
}

std::function<void()> Outbox::take_finished() {
  if (finished_.empty()) return nullptr;
  std::function<void()> done = std::move(finished_.front());
  finished_.pop_front();
  return done;
}

void Outbox::on_saved(ShardId shard) {
  ++confirmations_;
  confirm_oldest(sessions_[shard]);
}

uint64_t Outbox::pages_to_hand_back() const {
  uint64_t pages = 0;
  for (const auto& [shard, session] : sessions_) {
    for (const Salvaged& salvaged : session.hand_backs) pages += salvaged.handed.changed.count();
  }
  return pages;
}

void Outbox::confirm_oldest(Session& session) {
  if (!session.hand_backs.empty()) {
    close_ticket(session.hand_backs.front().handed.extent, kOldestTicket);
    return session.hand_backs.pop_front();
  }
  KS_CHECK(!session.unsaved.empty());
  const Unsaved& oldest = session.unsaved.front();
  if (oldest.overtaking_until) {
    Overtakings& known = overtakings_[oldest.space];
    known.saved_until = std::max(known.saved_until, *oldest.overtaking_until);
    known.lateness = std::max(clock_.now() - *oldest.overtaking_until, Duration());
  }
  close_ticket(oldest.returned.extent, oldest.ticket);
  unsaved_bytes_ -= oldest.returned.data.bytes.size();
  session.unsaved.pop_front();
}

// Two waves get every page out even if processes end so often that some death is always uncommitted.
void Outbox::on_deaths_committed() {
  submit(std::exchange(first_wave_, std::exchange(second_wave_, {})));
  awaiting_deaths_ = false;
}

void Outbox::submit(Queues queues) {
  for (auto& [shard, commands] : queues) {
    for (Bytes& command : commands) port_->submit(shard, std::move(command));
  }
}

void Outbox::on_shard_lost(ShardId shard) {
  discard_departures(shard);
  first_wave_.erase(shard);
  second_wave_.erase(shard);
  Session& session = sessions_[shard];
  while (!session.hand_backs.empty() || !session.unsaved.empty()) confirm_oldest(session);
  sessions_.erase(shard);
}

}  // namespace keyspan::pages
