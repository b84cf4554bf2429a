#include "pages/directory/extent_record.h"

#include "base/probe.h"

namespace keyspan::pages {
namespace {

constexpr unsigned kCopiesAhead = 32;

constexpr unsigned kManyPages = 8;
constexpr size_t kMostSmallDelegations = 4;  // of an extent, between two nodes

constexpr int64_t kRecordBytes = 1536;

PageSet pages_of(const absl::btree_map<Origin, PageSet>& holders, const Origin& origin) {
  auto found = holders.find(origin);
  return found == holders.end() ? PageSet() : found->second;
}

void remove(absl::btree_map<Origin, PageSet>& holders, const Origin& origin, const PageSet& pages) {
  auto found = holders.find(origin);
  if (found == holders.end()) return;
  found->second -= pages;
  if (found->second.none()) holders.erase(found);
}

}  // namespace

PageSet ExtentRecord::lent() const {
  PageSet pages = delegations_.out();
  for (const Loan& loan : loans_) {
    if (!loan.lost) pages |= loan.pages;
  }
  return pages;
}

// A scan that has run into a writer's pages is taking over that writer's work, and would otherwise recall it
// one page at a time. Other writers are left alone.
PageSet ExtentRecord::lent_to_bystanders(const PageSet& needed) const {
  auto met = std::ranges::find_if(loans_, [&](const Loan& loan) { return (loan.pages & needed).any(); });
  PageSet pages = (delegations_.out() & needed).any() ? PageSet() : delegations_.out();
  for (const Loan& loan : loans_) {
    if (!loan.lost && (met == loans_.end() || loan.writer != met->writer)) pages |= loan.pages;
  }
  return pages;
}

std::vector<std::pair<Origin, PageSet>> ExtentRecord::lost_by_holder() const {
  std::vector<std::pair<Origin, PageSet>> lost = delegations_.lost();
  for (const Loan& loan : loans_) {
    if (loan.lost) lost.emplace_back(loan.writer, loan.pages);
  }
  return lost;
}

PageSet ExtentRecord::lost() const {
  PageSet pages;
  for (const auto& [holder, held] : lost_by_holder()) pages |= held;
  return pages;
}

PageSet ExtentRecord::copies_beside(const Origin& origin) const {
  PageSet pages = delegations_.maybe_copied();
  for (const auto& [holder, held] : copies_) {
    if (holder != origin) pages |= held;
  }
  return pages;
}

PageSet ExtentRecord::conflicts(const Origin& from, Access access) const {
  PageSet pages = access == Access::Read ? lent() : copies_beside(from);
  for (const Waiter& waiter : queue_) {
    if (waiter.purpose == Purpose::Write) pages |= waiter.pages;
  }
  return pages;
}

unsigned ExtentRecord::writers_waiting_for(unsigned place) const {
  return std::ranges::count_if(queue_, [&](const Waiter& waiter) {
    return waiter.purpose == Purpose::Write && waiter.pages.has(place);
  });
}

PageSet ExtentRecord::paid_for() const {
  PageSet pages = history_.written() | delegations_.pages();
  for (const Loan& loan : loans_) pages |= loan.pages;
  for (const Waiter& waiter : queue_) {
    if (waiter.purpose == Purpose::Write) pages |= waiter.pages;
  }
  for (const Waiter& waiter : patient_) pages |= waiter.pages;
  return pages;
}

// Reading costs only the record.
void ExtentRecord::admit(const Origin& from, Request& request, const StepContext& context) {
  if (charged_ == 0) creator_ = request.creator;
  if (context.step.admits(creator_) || (request.access == Access::Read && !blank())) return;
  const PageSet refused = (request.needed | request.guessed) - paid_for();
  if (refused.none()) return;
  KS_PROBE("pages: no memory for new pages");
  context.tell(from, Refusal{.extent = context.extent,
                             .skipped = refused - request.needed,
                             .no_room = refused & request.needed});
  request.needed -= refused;
  request.guessed -= refused;
}

void ExtentRecord::charge(Step& step, bool freed) {
  const auto bytes = static_cast<int64_t>((paid_for().count() + saved_.garbage) * kPageSize);
  step.settle(creator_, charged_, freed ? 0 : kRecordBytes + bytes);
}

void ExtentRecord::request(const Origin& from, const Request& request, const PageSet& hot,
                           const PageSet& pinned, const StepContext& context) {
  PageSet skipped;
  if (request.guessed.any()) {
    PageSet in_use = hot | lent_to_bystanders(request.needed);
    for (const Waiter& waiter : queue_) in_use |= waiter.pages;
    skipped = (request.guessed & (pinned | (in_use - request.expected))) - request.needed;
  }
  const PageSet proven =
      request.proven | (history_.handed_on_with(request.proven & request.needed) & request.patterned);
  if (request.access == Access::Write) {
    // Copies of others' data are of use only to a thread that is writing over it, and then only the next few.
    const PageSet foreign = PageSet::all() - history_.safe_to_guess(from.node, request.lock);
    const unsigned met = (request.needed & foreign).next(0);
    skipped |= (request.guessed & foreign) - proven - request.needed - request.expected -
               PageSet::span(met, met + kCopiesAhead);
  }
  if (skipped.any()) context.tell(from, Refusal{context.extent, skipped, {}});
  if (!request.patient && request.guessed.any())
    recall_again(from, (request.needed | request.guessed) - skipped, context);
  (request.patient ? patient_ : queue_)
      .push_back({.origin = from,
                  .purpose = request.access == Access::Read ? Purpose::Read : Purpose::Write,
                  .pages = (request.needed | request.guessed) - skipped,
                  .remote_ok = request.remote_ok,
                  .proven = proven,
                  .lock = request.lock,
                  .domain = request.domain,
                  .delegable = PageSet::all() - pinned - (hot - request.expected)});
}

void ExtentRecord::insist(const Origin& from, const PageSet& pages) {
  for (Waiter& waiter : patient_) {
    if (waiter.origin != from || (waiter.pages & pages).none()) continue;
    queue_.emplace_back(waiter).pages &= pages;
    waiter.pages -= pages;
  }
}

void ExtentRecord::exec(const Origin& from, RemoteExec exec) {
  const Purpose purpose = x86::stores(exec.journey.program) ? Purpose::ExecToWrite : Purpose::ExecToRead;
  const PageSet page = PageSet::of(place_of(exec.page));
  queue_.push_back({.origin = from, .purpose = purpose, .pages = page, .exec = std::move(exec)});
}

void ExtentRecord::unpark(const Origin& from, Token token, Step& step) {
  for (Waiter& waiter : queue_) {
    if (waiter.origin == from && waiter.exec && waiter.exec->token == token) waiter.exec->may_park = false;
  }
  visitors_.dismiss(
      [&](const Visitors::Visitor& one) { return one.origin == from && one.exec.token == token; }, step);
}

void ExtentRecord::turn_away(const PageSet& pinned, const StepContext& context) {
  const PageSet kept = pinned - lost();
  for (Waiter& waiter : queue_) {
    const PageSet pages = waiter.pages & waiter.remote_ok & kept;
    if (pages.any()) context.tell(waiter.origin, Refusal{.extent = context.extent, .pinned = pages});
    waiter.pages -= pages;
  }
}

void ExtentRecord::suspect(const Origin& from, const StepContext& context) {
  delegations_.suspect(from);
  visitors_.dismiss([&](const Visitors::Visitor& one) { return one.origin == from; }, context.step);
  for (Waiter& waiter : queue_) {
    if (waiter.origin != from || !(waiter.exec || waiter.section)) continue;
    refuse_as_lost(waiter, waiter.pages, context);
    waiter.pages = {};
  }
}

// A remote user learns of the loss when it asks for the page.
void ExtentRecord::refuse_as_lost(const Waiter& waiter, const PageSet& pages,
                                  const StepContext& context) const {
  if (waiter.exec) return context.tell(waiter.origin, RemoteExecResult{waiter.exec->token});
  if (waiter.section) return context.tell(waiter.origin, SectionResult{waiter.token});
  PageSet unheld = pages;
  for (const auto& [holder, held] : lost_by_holder()) {
    if ((held & pages).none()) continue;
    unheld -= held;
    context.tell(waiter.origin, Refusal{.extent = context.extent, .lost = held & pages, .holder = holder});
  }
  if (unheld.any()) context.tell(waiter.origin, Refusal{.extent = context.extent, .lost = unheld});
}

void ExtentRecord::forewarn(const Origin& from, const PageSet& hot, const StepContext& context) {
  PageSet idle = PageSet::all() - hot - lent();
  for (const Waiter& waiter : queue_) idle -= waiter.pages;
  recall({from, Purpose::Write}, idle, context);
}

void ExtentRecord::withdraw(const Origin& from, const PageSet& pages, const StepContext& context) {
  PageSet skipped;
  for (std::vector<Waiter>* line : {&queue_, &patient_}) {
    for (Waiter& waiter : *line) {
      if (waiter.origin != from || waiter.purpose != Purpose::Write) continue;
      skipped |= waiter.pages & pages;
      waiter.pages -= pages;
    }
  }
  if (skipped.any()) context.tell(from, Refusal{context.extent, skipped, {}});
}

void ExtentRecord::take_back(const Origin& from, const Return& returned) {
  if (returned.settlement) settle(from, *returned.settlement);
  PageSet owned;
  for (const Loan& loan : loans_) {
    if (loan.writer == from) owned |= loan.pages;
  }
  saved_.store(returned.changed & owned, returned.data);
  history_.on_write(returned.changed & owned, from.node, returned.lock, returned.released);
  end_loans(returned.rights & owned);
  lose(returned.destroyed & returned.rights & owned);
  const PageSet dropped = returned.dropped - (owned - returned.rights);
  history_.on_drop(from, dropped & pages_of(copies_, from), returned.subscribed);
  remove(copies_, from, dropped);
  remove(asked_to_drop_, from, dropped);
}

// Returns the pages that the sender alone could write.
PageSet ExtentRecord::settle(const Origin& from, const Settlement& settlement) {
  const Delegations::Outcome outcome = delegations_.settle(from, settlement);
  saved_.store(outcome.taken, settlement.data);
  history_.on_write(outcome.taken & settlement.own, from.node);
  history_.on_write(outcome.taken - settlement.own, outcome.partner);
  lose(outcome.exclusive & settlement.destroyed);
  if (outcome.first.any()) sharers_.on_settled(outcome.first, std::ranges::max(settlement.versions));
  return outcome.exclusive - settlement.destroyed;
}

void ExtentRecord::hand_back(NodeId from, const HandBack& handed) {
  PageSet found;
  PageSet seen;
  for (const Settlement& settlement : handed.settlements)
    seen |= settle({handed.incarnation, from}, settlement);
  delegations_.settle_unseen({handed.incarnation, from}, handed.last_grant);
  for (const Loan& loan : loans_) {
    if (!loan.lost || loan.writer != Origin{handed.incarnation, from}) continue;
    found |= loan.pages;
    // What the node offers for a grant that never reached it is from an earlier one, and may be stale.
    if (loan.number <= handed.last_grant) {
      seen |= loan.pages;
    } else if ((loan.pages & handed.changed).any()) {
      KS_PROBE("pages: handed back under an older grant");
    }
  }
  if (found.any()) KS_PROBE("pages: lost pages handed back");
  saved_.store(seen & handed.changed, handed.data);
  history_.on_write(seen & handed.changed, from);
  end_loans(found);
  lose(seen & handed.destroyed);
}

// They count as lent to a writer that never comes back.
void ExtentRecord::lose(const PageSet& pages) {
  if (pages.any()) loans_.push_back({.pages = pages, .lost = true});
}

void ExtentRecord::clear(const Origin& from, Token token, const PageSet& pages) {
  queue_.push_back({from, Purpose::Clear, pages, token});
}

// Nobody has a copy of a lost page or waits for one, so there is nothing to recall.
unsigned ExtentRecord::clear_lost() {
  const PageSet pages = lost();
  zero(pages);
  return pages.count();
}

void ExtentRecord::expel(const Origin& origin) {
  copies_.erase(origin);
  asked_to_drop_.erase(origin);
  history_.expel(origin);
  sharers_.expel(origin);
  delegations_.expel(origin);
  visitors_.expel(origin);
  for (std::vector<Waiter>* line : {&queue_, &patient_})
    std::erase_if(*line, [&](const Waiter& waiter) { return waiter.origin == origin; });
  for (Loan& loan : loans_) {
    if (loan.writer != origin) continue;
    KS_PROBE("pages: writer expelled");
    loan.lost = true;
    asked_to_save_ -= loan.pages;
  }
}

void ExtentRecord::dismiss_waiters(const StepContext& context) {
  visitors_.dismiss([](const Visitors::Visitor&) { return true; }, context.step);
  std::ranges::move(std::exchange(patient_, {}), std::back_inserter(queue_));
  for (const Waiter& waiter : queue_) {
    if (waiter.purpose == Purpose::Clear) {
      context.tell(waiter.origin, Done{waiter.token});
    } else {
      refuse_as_lost(waiter, waiter.pages, context);
    }
  }
  queue_.clear();
}

void ExtentRecord::advance(const StepContext& context) {
  // Saves are never refused, so while memory is short they must leave no garbage behind.
  if (saved_.garbage > saved_.data.pages.count() / 32 && !context.step.admits(creator_)) saved_.pack();
  skip_delegated(context);

  // A remote execution takes no time and leaves the page here, so it need not wait for those ahead of it.
  for (Waiter& waiter : queue_) {
    if (waiter.section && waiter.pages.any()) try_section(waiter, context);
    if (waiter.exec && (waiter.pages - lost() - obstacles(waiter)).any())
      serve_remote_execs(PageSet(waiter.pages), context);
  }

  PageSet claimed;    // by a waiter further ahead
  PageSet read_turn;  // just given to a reader: the readers behind it share its turn
  const auto available = [&](const Waiter& waiter) {
    const PageSet pages = waiter.pages - (waiter.purpose == Purpose::Read ? claimed - read_turn : claimed);
    return pages.any() ? pages - obstacles(waiter) : pages;
  };
  for (Waiter& waiter : queue_) {
    const PageSet gone = waiter.purpose == Purpose::Clear ? PageSet() : waiter.pages & lost();
    if (gone.any()) refuse_as_lost(waiter, gone, context);
    waiter.pages -= gone;

    const bool reads = waiter.purpose == Purpose::Read;
    const PageSet ready = waiter.section ? PageSet() : available(waiter);
    if (ready.any() && waiter.exec) {
      serve_remote_execs(ready, context);
    } else if (ready.any()) {
      if ((ready & claimed).any()) KS_PROBE("pages: reader shares an earlier turn");
      waiter.pages -= ready;
      serve(waiter, ready, context);
      if (reads) read_turn |= ready;
    }
    claimed |= waiter.pages;
  }
  skip_delegated(context);
  std::erase_if(queue_, [](const Waiter& waiter) { return waiter.pages.none(); });

  claimed = {};
  for (Waiter& waiter : queue_) {
    if (!claimed.covers(waiter.pages)) recall(waiter, waiter.pages - claimed, context);
    claimed |= waiter.pages;
  }
  delegations_.revoke(claimed, [&](const Origin& to, const DelegationId& id) {
    KS_PROBE("pages: a delegation is revoked");
    context.tell(to, Revocation{context.extent, id});
  });
  serve_ahead(claimed, context);
  skip_delegated(context);
}

// A delegate's request crossed the news. It asks again, of itself.
void ExtentRecord::skip_delegated(const StepContext& context) {
  if (delegations_.empty()) return;
  for (std::vector<Waiter>* line : {&queue_, &patient_}) {
    for (Waiter& waiter : *line) {
      const PageSet pages = waiter.pages & delegations_.pages_of(waiter.origin);
      if (pages.none() || (waiter.purpose != Purpose::Read && waiter.purpose != Purpose::Write)) continue;
      waiter.pages -= pages;
      context.tell(waiter.origin, Refusal{context.extent, pages, {}});
    }
  }
  std::erase_if(patient_, [](const Waiter& waiter) { return waiter.pages.none(); });
}

// Gives out what nobody waits for. Subscribers go first, or a patient writer would take their version away.
void ExtentRecord::serve_ahead(const PageSet& claimed, const StepContext& context) {
  for (const auto& [subscriber, due] : history_.pushes_due()) {
    const PageSet pages = due - claimed - lent() - lost() - delegations_.pages();
    if (pages.none()) continue;
    KS_PROBE("pages: a saved page is pushed to its reader");
    Grant push = make_grant(subscriber, pages, Access::Read, context);
    push.pushed = true;
    context.tell(subscriber, std::move(push));
  }
  for (Waiter& waiter : patient_) {
    const PageSet gone = waiter.pages & lost();
    if (gone.any()) context.tell(waiter.origin, Refusal{context.extent, gone, {}});
    const PageSet ready = waiter.pages - gone - claimed - obstacles(waiter);
    waiter.pages -= gone | ready;
    if (ready.any()) KS_PROBE("pages: a patient request is granted");
    serve(waiter, ready, context);
  }
  std::erase_if(patient_, [](const Waiter& waiter) { return waiter.pages.none(); });
}

PageSet ExtentRecord::obstacles(const Waiter& waiter) const {
  if (waiter.purpose == Purpose::ExecToRead) return lent();
  if (waiter.purpose == Purpose::Clear || waiter.purpose == Purpose::ExecToWrite) return copies_beside({});
  const PageSet pages = lent() | pages_of(asked_to_drop_, waiter.origin);
  return waiter.purpose == Purpose::Read ? pages : pages | copies_beside(waiter.origin);
}

void ExtentRecord::serve(const Waiter& waiter, const PageSet& pages, const StepContext& context) {
  if (waiter.purpose == Purpose::Clear) {
    zero(pages);
    if (waiter.pages.none()) context.tell(waiter.origin, Done{waiter.token});
    return;
  }
  // The one place that gives out write rights, whatever made the guess. See Request.
  const PageSet to_read =
      waiter.purpose == Purpose::Read
          ? pages
          : pages - waiter.proven - history_.safe_to_guess(waiter.origin.node, waiter.lock);
  if (to_read.any() && waiter.purpose == Purpose::Write)
    KS_PROBE("pages: a guess may not write another node's data");
  const PageSet to_write = pages - to_read - delegate(waiter, pages - to_read, context);
  for (const auto& [part, access] : {std::pair(to_read, Access::Read), {to_write, Access::Write}}) {
    if (part.none()) continue;
    ++grants_;
    context.tell(waiter.origin, make_grant(waiter.origin, part, access, context));
  }
  if (pages.any()) sharers_.set_domain(waiter.origin, waiter.domain);
}

// Grants those of the pages that are better left to the writer and one other node, and returns them.
PageSet ExtentRecord::delegate(const Waiter& waiter, const PageSet& pages, const StepContext& context) {
  PageSet delegated;
  if (pages.none() || waiter.domain == kNoDomain || context.suspects.contains(waiter.origin))
    return delegated;
  const PageSet fit = (pages & waiter.delegable) - history_.guarded() - delegations_.pages();
  for (const auto& [partner, part] : sharers_.partners_of(waiter.origin, fit)) {
    if (context.suspects.contains(partner)) continue;
    // Each delegation has its own messages, so a tile's pages wait until they are asked for together.
    if (part.count() < kManyPages &&
        delegations_.count_between(waiter.origin, partner) >= kMostSmallDelegations)
      continue;
    KS_PROBE("pages: pages are delegated");
    Grant grant = make_grant(waiter.origin, part, Access::Write, context);
    grant.data = {};
    const DelegationId id{context.lost_at, grant.number};
    const auto delegation = [&, part = part](const Origin& to, const Origin& other) {
      return Delegation{context.extent,
                        id,
                        other,
                        part,
                        part & history_.written_by(to.node),
                        part & history_.subscribed_by(to)};
    };
    Delegation first = delegation(waiter.origin, partner);
    first.grant = std::move(grant);
    first.data = saved_.data.select(part);
    context.tell(waiter.origin, std::move(first));
    context.tell(partner, delegation(partner, waiter.origin));
    end_loans(part);
    remove(copies_, waiter.origin, part);
    history_.unsubscribe_all(part);
    delegations_.begin(id, part, waiter.origin, partner);
    delegated |= part;
  }
  return delegated;
}

Grant ExtentRecord::make_grant(const Origin& to, const PageSet& pages, Access access,
                               const StepContext& context) {
  PageSet& held = copies_[to];
  const PageSet fresh = pages - held;
  held |= pages;
  touched_ |= pages;
  Grant grant{context.extent,
              access,
              0,
              pages,
              fresh,
              saved_.data.select(fresh),
              history_.on_grant(to, pages, access)};
  sharers_.on_grant(to, pages, grant.provenance.shared);
  if (access == Access::Write) {
    grant.number = ++context.last_grant;
    loans_.push_back({to, grant.number, pages});
    // Parked threads would not see its changes.
    visitors_.dismiss([&](const Visitors::Visitor& one) { return pages.has(place_of(one.exec.page)); },
                      context.step);
  }
  return grant;
}

std::array<char, kPageSize> ExtentRecord::contents(unsigned place) const {
  std::array<char, kPageSize> bytes{};
  if (saved_.data.pages.has(place)) copy_out(saved_.data.run(place, place + 1), bytes.data());
  return bytes;
}

void ExtentRecord::serve_remote_execs(const PageSet& page, const StepContext& context) {
  const unsigned place = page.next(0);
  std::array<char, kPageSize> bytes = contents(place);
  const std::array before = bytes;
  for (Waiter& waiter : queue_) {
    if (!waiter.exec || waiter.pages != page || obstacles(waiter).has(place)) continue;
    waiter.pages = {};
    const std::optional<NodeId> writer =
        visitors_.run({waiter.origin, *waiter.exec, context.step.wall}, bytes, {context.step, context.heat});
    if (writer) history_.on_write(page, *writer);
  }
  history_.unsubscribe_all(page);
  if (bytes != before) saved_.store(page, {page, copy_bytes(bytes.data(), bytes.size())});
}

bool ExtentRecord::is_outranked(const Origin& holder, const PageSet& pages) const {
  return std::ranges::any_of(queue_, [&](const Waiter& waiter) {
    return (waiter.pages & pages).any() && outranks(waiter.origin.node, holder.node);
  });
}

// For a node that joins a line. Those that are keeping the pages must learn that it outranks them.
void ExtentRecord::recall_again(const Origin& from, const PageSet& pages, const StepContext& context) const {
  for (const auto& [holder, held] : copies_) {
    const Recall recall{context.extent, held & pages & asked_to_save_,
                        pages & pages_of(asked_to_drop_, holder), true};
    const PageSet owed = recall.save | recall.drop;
    if (owed.any() && outranks(from.node, holder.node)) context.tell(holder, recall);
  }
}

void ExtentRecord::recall(const Waiter& waiter, const PageSet& pages, const StepContext& context) {
  if (waiter.purpose == Purpose::Read || waiter.purpose == Purpose::ExecToRead) {
    Holders writers;
    for (const Loan& loan : loans_) {
      const PageSet save = (loan.pages & pages) - asked_to_save_;
      if (save.any()) writers[loan.writer] |= save;
    }
    for (const auto& [writer, save] : writers) {
      asked_to_save_ |= save;
      context.tell(writer, Recall{context.extent, save, {}, is_outranked(writer, save)});
    }
    return;
  }
  for (const auto& [holder, held] : copies_) {
    if (holder == waiter.origin && waiter.purpose == Purpose::Write) continue;
    if ((held & pages).none()) continue;
    PageSet& asked = asked_to_drop_[holder];
    const PageSet drop = (held & pages) - asked;
    asked |= drop;
    if (drop.any()) context.tell(holder, Recall{context.extent, {}, drop, is_outranked(holder, drop)});
  }
}

void ExtentRecord::zero(const PageSet& pages) {
  saved_.store(pages, {});
  touched_ -= pages;
  history_.on_zeroed(pages);
  delegations_.forget(pages);
  end_loans(pages);
}

void ExtentRecord::end_loans(const PageSet& pages) {
  for (Loan& loan : loans_) loan.pages -= pages;
  std::erase_if(loans_, [](const Loan& loan) { return loan.pages.none(); });
  asked_to_save_ -= pages;
}

void ExtentRecord::add_to(Report& report, const ExtentId& extent) const {
  report.saved_pages += saved_.data.pages.count();
  for (const auto& [holder, pages] : lost_by_holder()) {
    report.lost_pages += pages.count();
    pages.for_each_run([&, holder = holder](unsigned first, unsigned end) {
      report.lost.push_back({extent.segment, extent.range(first, end), holder});
    });
  }
}

}  // namespace keyspan::pages
