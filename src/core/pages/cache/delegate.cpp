#include "pages/cache/delegate.h"

#include "base/check.h"
#include "base/probe.h"

namespace keyspan::pages {

Delegate::Delegate(const Origin& self, const Delegation& delegation)
    : extent_(delegation.extent),
      id_(delegation.id),
      self_(self),
      partner_(delegation.partner),
      began_(delegation.grant.has_value()),
      pages_(delegation.pages) {
  history_.on_write(delegation.own, self_.node);
  history_.on_write(pages_ - delegation.own, partner_.node);
  if (!began_) {
    history_.on_drop(self_, pages_, delegation.subscribed);
    return;
  }
  token_ = both_ = unsent_ = copied_ = lent_ = pages_;
  contents_.store(pages_, delegation.data);
  pages_.for_each([&](unsigned place) { versions_[place] = 1; });
}

void Delegate::take(Request& request) {
  const PageSet pages = (request.needed | request.guessed) & pages_;
  ending_ |= request.contended && (request.needed & pages_).any();
  // As at a shard, a mere guess takes nothing from a writer unless a thread is waiting for it too.
  const bool writes = request.access == Access::Write;
  const PageSet mere = pages - request.needed - request.expected;
  if ((request.needed & pages_).none()) {
    skipped_ |= mere - token_;
    if (writes) skipped_ |= mere - request.proven - history_.safe_to_guess(self_.node, {});
  }
  const PageSet asked = pages - skipped_;
  (writes ? asked_.write : asked_.read) |= asked;
  asked_.proven |= asked & request.proven;
  if (request.patient) asked_.patient |= asked;
  for (PageSet* part : {&request.needed, &request.guessed, &request.remote_ok, &request.expected})
    *part -= pages_;
}

void Delegate::take(Withdraw& withdraw) {
  const PageSet pages = (withdraw.pages & asked_.write) - withdrawn_;
  withdrawn_ |= pages;
  next_.withdrawn |= pages;
  withdraw.pages -= pages_;
}

void Delegate::take(Insist& insist) {
  asked_.patient -= insist.pages;
  insist.pages -= pages_;
}

void Delegate::take(Return& returned, Ticket ticket) {
  const PageSet rights = returned.rights & pages_;
  const PageSet changed = returned.changed & pages_;
  const PageSet dropped = returned.dropped & pages_;
  KS_CHECK(lent_.covers(rights) && copied_.covers(dropped));
  if (rights.any()) next_.tickets.push_back(ticket);
  contents_.store(changed, returned.data.select(changed));
  changed.for_each([&](unsigned place) { ++versions_[place]; });
  unsent_ |= changed;
  changed_ |= changed;
  destroyed_ |= returned.destroyed & rights;
  ending_ |= destroyed_.any();
  history_.on_write(changed, self_.node);
  history_.on_drop(self_, dropped, returned.subscribed);
  lent_ -= rights;
  asked_to_save_ -= rights;
  copied_ -= dropped;
  asked_to_drop_ -= dropped;
  returned_ |= rights | dropped;
  for (PageSet* part : {&returned.rights, &returned.changed, &returned.dropped, &returned.destroyed})
    *part -= pages_;
  returned.data = returned.data.select(returned.changed);
}

void Delegate::receive(const Transfer& transfer) {
  if (ending_) return;
  history_.on_grant(partner_, transfer.seen, Access::Read);
  history_.on_write(transfer.changed, partner_.node);
  contents_.store(transfer.fresh, transfer.data);
  transfer.fresh.for_each([&](unsigned place) {
    versions_[place] = std::max<uint64_t>(versions_[place], 1) + (transfer.changed.has(place) ? 1 : 0);
  });
  for (const PageSet& given : {transfer.spare, transfer.last}) {
    KS_CHECK(pages_.covers(given) && (given & both_).none());
    both_ |= given & token_;
    token_ |= given;
  }
  // The partner acts on neither of these again before it hears from this node.
  told_.read -= token_;
  told_.write -= both_;
  told_.proven &= told_.write;
  told_.patient &= told_.read | told_.write;
  partners_ = transfer.wish;
  received_ = transfer.sequence;
  confirmed_there_ = transfer.confirmed;
}

// The rule of Request: a guess may not write the partner's data.
PageSet Delegate::writes_allowed() const {
  return asked_.write & (asked_.proven | history_.safe_to_guess(self_.node, {}));
}

Wish Delegate::wish() const {
  const PageSet allowed = writes_allowed();
  const PageSet write = allowed - both_ - withdrawn_;
  const PageSet read = (asked_.read | (asked_.write - allowed)) - token_ - withdrawn_;
  return {read, write, asked_.proven & write, asked_.patient & (read | write)};
}

// The pages that the partner is to write next. If both want to, the one in a hurry goes first, or they take
// turns. They may disagree for a moment, and then swap tokens or wait for each other's next Transfer.
PageSet Delegate::to_yield() const {
  const PageSet wanted =
      partners_.write & token_ & (partners_.proven | history_.safe_to_guess(partner_.node, {}));
  if (wanted.none()) return wanted;
  const Wish own = wish();
  return wanted - (wanted & own.write).where([&](unsigned place) {
    if (own.patient.has(place) != partners_.patient.has(place)) return partners_.patient.has(place);
    KS_PROBE("pages: both delegates want to write");
    return (versions_[place] % 2 == 0) == began_;
  });
}

void Delegate::give(const PageSet& among, Transfer& transfer) {
  const PageSet last = (among & to_yield()) - copied_;
  const PageSet spare = (among & both_) - lent_;
  both_ -= spare;
  token_ -= last;
  transfer.spare |= spare;
  transfer.last |= last;
}

// Subscribers go first, as at a shard.
void Delegate::serve(Output& output) {
  const PageSet free = token_ - asked_to_drop_;
  const PageSet allowed = writes_allowed();
  grant((asked_.read | (asked_.write - allowed)) & free, Access::Read, false, output);
  grant(allowed & both_ & free, Access::Write, false, output);
  for (const auto& [subscriber, due] : history_.pushes_due())
    grant((due & free) - (to_yield() - partners_.patient), Access::Read, true, output);
}

void Delegate::grant(const PageSet& pages, Access access, bool pushed, Output& output) {
  if (pages.none()) return;
  const PageSet fresh = pages - copied_;
  copied_ |= pages;
  seen_ |= pages;
  if (access == Access::Write) lent_ |= pages;
  if (!pushed) answered(pages);
  output.notices.emplace_back(Grant{extent_, access, 0, pages, fresh, contents_.data.select(fresh),
                                    history_.on_grant(self_, pages, access), pushed});
}

void Delegate::recall(const PageSet& save, const PageSet& drop, Output& output) {
  const Recall recall{extent_, (save & lent_) - asked_to_save_, (drop & copied_) - asked_to_drop_,
                      outranks(partner_.node, self_.node)};
  asked_to_save_ |= recall.save;
  asked_to_drop_ |= recall.drop;
  if ((recall.save | recall.drop).any()) output.notices.emplace_back(recall);
}

void Delegate::refuse(const PageSet& pages, Output& output) {
  if (pages.none()) return;
  output.notices.emplace_back(Refusal{extent_, pages, {}});
  answered(pages);
}

void Delegate::answered(const PageSet& pages) {
  const PageSet done = pages;  // which may be one of these
  for (PageSet* part : {&asked_.read, &asked_.write, &asked_.proven, &asked_.patient, &skipped_, &withdrawn_,
                        &next_.withdrawn})
    *part -= done;
  for (Unconfirmed& each : unconfirmed_) each.withdrawn -= done;
}

// A withdrawn page is safe only once no token for it can be on its way here.
void Delegate::take_confirmed(Output& output) {
  for (; !unconfirmed_.empty() && unconfirmed_.front().sequence <= confirmed_there_;
       unconfirmed_.pop_front()) {
    refuse(unconfirmed_.front().withdrawn, output);
    std::ranges::copy(unconfirmed_.front().tickets, std::back_inserter(output.saved));
  }
}

Delegate::Output Delegate::advance() {
  Output output;
  if (ending_) {
    wind_up(output);
    return output;
  }
  // What the cache has given back goes to the partner first, and what the partner has sent, to the cache.
  Transfer transfer{extent_, id_};
  give(std::exchange(returned_, {}), transfer);
  refuse(skipped_, output);
  serve(output);
  give(pages_, transfer);
  take_confirmed(output);
  recall((partners_.read | partners_.write) - partners_.patient, to_yield() - partners_.patient, output);

  const bool awaited = !next_.tickets.empty() || next_.withdrawn.any();
  const PageSet given = transfer.spare | transfer.last;
  transfer.wish = wish();
  if (!awaited && given.none() && transfer.wish == told_ && received_ == confirmed_here_) return output;
  if (awaited) {
    next_.sequence = ++sent_;
    unconfirmed_.push_back(std::exchange(next_, {}));
  }
  transfer.fresh = given & unsent_;
  transfer.changed = given & changed_;
  transfer.data = contents_.data.select(transfer.fresh);
  transfer.seen = std::exchange(seen_, {});
  transfer.sequence = sent_;
  transfer.confirmed = confirmed_here_ = received_;
  unsent_ -= given;
  changed_ -= given;
  told_ = transfer.wish;
  output.transfer = std::move(transfer);
  return output;
}

// The cache's requests wait until then, and it makes them again of the shard.
void Delegate::wind_up(Output& output) {
  recall({}, pages_, output);
  if (copied_.any()) return;
  output.settlement = settlement();
  refuse(asked_.read | asked_.write | skipped_, output);
}

std::vector<Delegate::Ticket> Delegate::take_tickets() {
  std::vector<Ticket> tickets = std::exchange(next_.tickets, {});
  for (const Unconfirmed& each : std::exchange(unconfirmed_, {}))
    std::ranges::copy(each.tickets, std::back_inserter(tickets));
  return tickets;
}

Settlement Delegate::settlement() const {
  return {id_, token_, both_, destroyed_, history_.written_by(self_.node), versions_, contents_.data};
}

}  // namespace keyspan::pages
