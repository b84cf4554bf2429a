#include "pages/saver.h"

#include "base/probe.h"

namespace keyspan::pages {
namespace {

// Each kind of work stops after about this much in one tick, so that faults and calls get their turn.
constexpr uint64_t kPagesPerTick = 2 * uint64_t{kExtentPages};

// An extent is being swept if it is written again this soon after it was saved, with no release between.
constexpr Duration kLongestSweep = 10s;
constexpr Duration kEvictionRetry = 10ms;

}  // namespace

Saver::Saver(const CacheOptions& options, const Clock& clock, Memory& memory, Holdings& holdings,
             Holds& holds, Outbox& outbox, CacheStats& stats)
    : options_(options),
      clock_(clock),
      holdings_(holdings),
      holds_(holds),
      outbox_(outbox),
      stats_(stats),
      quiet_(options, memory) {}

void Saver::on_answer(const Holding& holding, const PageSet& pages) {
  const Time now = clock_.now();
  const bool swept = holding.saved_at > std::max(last_release_, now - kLongestSweep);
  if (holding.writable.any()) quiet_.watch(holding.id, swept, now);
  if (holding.held.any() && holdings_.attached(holding.id.segment) == nullptr) flush(holding);
  if (auto chore = chores_.find(holding.id); chore != chores_.end()) {
    flush(holding, chore->second.withdrawn & pages);
    chore->second.withdrawn -= pages;
    settle_accounts(holding);
  }
}

void Saver::on_recall(Holding& holding, const Recall& recall) {
  const PageSet save = recall.save & holding.writable;
  const PageSet drop = recall.drop & holding.held;
  if (save != recall.save || drop != recall.drop) KS_PROBE("pages: recall crossed a return");
  if ((save | drop).none()) return;
  stats_.pages_recalled += (save | drop).count();
  const Time now = clock_.now();
  Debt& debt = debts_.try_emplace(holding.id, Debt{.since = now}).first->second;
  debt.save |= save;
  // One wrong guess to write has been found out, so the rest go back too, before each is recalled in turn.
  const PageSet unused = holding.writable - holding.open;
  if (((save | drop) & unused).any()) debt.save |= unused;
  debt.drop |= drop;
  pay(holding, now);
}

void Saver::pay(Holding& holding, Time now) {
  Debt& debt = debts_.at(holding.id);
  Holds::Verdict verdict;
  if (now < debt.since + options_.hold + Holds::kLongest) {
    verdict = holds_.against_recall(holding.id, debt.save | debt.drop, now);
  }
  debts_due_ = std::min(debts_due_, verdict.retry);
  const Busy busy =
      give_back(holding, debt.save - verdict.kept, debt.drop - verdict.kept, Leaving::Reason::Recalled);
  if (busy.pages.any()) debts_due_ = std::min(debts_due_, now + busy.retry);
}

void Saver::flush(const Holding& holding, const PageSet& pages) {
  const Time now = clock_.now();
  auto [chore, added] = chores_.try_emplace(holding.id);
  if (added) chore->second = {.ticket = outbox_.open_ticket(), .since = now};
  chore->second.save |= pages;
  chores_due_ = std::min(chores_due_, now);
}

void Saver::flush_all(absl::FunctionRef<PageSet(const ExtentId&)> expected) {
  last_release_ = clock_.now();
  for (const ExtentId& extent : holdings_.at_risk()) {
    const Holding& holding = *holdings_.find(extent);
    const PageSet spared = expected(extent) - holding.open;
    if ((spared & (holding.writable | holding.asked_to_write)).any())
      KS_PROBE("pages: a sweep goes on through another thread's release");
    flush(holding, holding.writable - spared);
    PageSet& withdrawn = chores_.at(extent).withdrawn;
    PageSet guesses = holding.asked_to_write - withdrawn - spared;
    for (const Fault& fault : holding.faults) {
      if (fault.access == Access::Write) guesses -= PageSet::of(place_of(fault.page));  // a reader asks again
    }
    if (guesses.any()) outbox_.send(holding.shard, Withdraw{extent, guesses});
    withdrawn |= guesses;
    settle_accounts(holding);
  }
}

void Saver::pass_on(const Holding& holding, const PageSet& pages) {
  const PageSet writable = pages & holding.writable;
  if (writable.none()) return;
  flush(holding, writable);
  chores_.at(holding.id).drop |= writable;
}

void Saver::drop_copies(Holding& holding, const PageSet& pages) {
  const PageSet copies = pages - holding.writable - holding.asked();
  give_back(holding, {}, copies - holds_.against_saving(holding.id, copies, clock_.now()).kept);
}

void Saver::write_behind(const Holding& holding) {
  if (holding.writable.any() && !quiet_.swept(holding.id)) flush(holding);
}

// Returns the work done, in pages.
uint64_t Saver::do_chore(Holding& holding, Time now) {
  const Chore& chore = chores_.at(holding.id);
  PageSet drop;
  Holds::Verdict verdict;
  if (holdings_.attached(holding.id.segment) == nullptr) {
    drop = holding.held - holding.asked();
  } else if (now < chore.since + Holds::kLongest) {
    verdict = holds_.against_saving(holding.id, chore.save, now);
  }
  chores_due_ = std::min(chores_due_, verdict.retry);
  const PageSet save = chore.save - verdict.kept;
  drop |= chore.drop & save;
  const ExtentId id = holding.id;
  const bool finished = (verdict.kept | chore.withdrawn).none();
  const Busy busy = give_back(holding, save, drop);
  // The quiet watch comes back to the lasting ones.
  if (busy.pages != busy.lasting) {
    chores_due_ = std::min(chores_due_, now + busy.retry);
  } else if (finished) {
    end_chore(id);
  }
  return (save | drop).count();
}

void Saver::end_chore(const ExtentId& extent) {
  if (auto chore = chores_.extract(extent)) outbox_.close_ticket(chore.mapped().ticket);
}

Busy Saver::give_back(Holding& holding, const PageSet& save, const PageSet& drop, Leaving::Reason reason) {
  const Busy busy = holdings_.secure(holding, save, drop, reason);
  if (busy.pages.any()) KS_PROBE("pages: a page is busy with I/O");
  Departure departure = holdings_.give_up(holding, save - busy.pages, drop - busy.pages);
  const Return& returned = departure.returned;
  auto chore = chores_.find(holding.id);
  if (chore != chores_.end() && returned.changed.count() > kExtentPages / 2)
    holding.saved_at = chore->second.since;
  if ((returned.rights | returned.dropped).any()) {
    // Whoever waits for a chore also waits for its pages when they leave for another reason.
    outbox_.give_back(holding.shard, std::move(departure),
                      chore == chores_.end() ? outbox_.present_ticket() : chore->second.ticket);
  }
  settle_accounts(holding);
  holdings_.tidy(holding);
  return busy;
}

void Saver::abandon(Holding& holding) {
  holdings_.secure(holding, {}, holding.held, Leaving::Reason::Final);
  if (const auto work = holdings_.give_up(holding, {}, holding.held).work) work->finish();
  settle_accounts(holding);
}

Departure Saver::salvage(Holding& holding) {
  Departure departure = holdings_.salvage(holding);
  settle_accounts(holding);
  return departure;
}

// Strikes what the holding no longer has from every list.
void Saver::settle_accounts(const Holding& holding) {
  quiet_.gave_up(holding);
  if (auto debt = debts_.find(holding.id); debt != debts_.end()) {
    debt->second.save &= holding.writable;
    debt->second.drop &= holding.held;
    if ((debt->second.save | debt->second.drop).none()) debts_.erase(debt);
  }
  if (auto chore = chores_.find(holding.id); chore != chores_.end()) {
    chore->second.save &= holding.writable;
    chore->second.drop &= holding.writable;
    chore->second.withdrawn &= holding.asked_to_write;
    if ((holding.held | chore->second.withdrawn).none()) end_chore(holding.id);
  }
}

Time Saver::next_deadline() const {
  return std::min({debts_due_, chores_due_, quiet_.next_deadline(), overfull() ? eviction_due_ : kNever});
}

void Saver::tick() {
  const Time now = clock_.now();
  if (now >= debts_due_) {
    debts_due_ = kNever;
    for (auto next = debts_.begin(); next != debts_.end();) pay(*holdings_.find((next++)->first), now);
  }
  check_quiet(now);
  if (now >= chores_due_) do_chores(now);
  if (now >= eviction_due_) evict(now);
}

void Saver::check_quiet(Time now) {
  // Comparing a page costs a fraction of saving it.
  for (uint64_t work = 0; work < 4 * kPagesPerTick && quiet_.next_deadline() <= now;) {
    const Holding& holding = *holdings_.find(quiet_.next_extent());
    work += holding.open.count() + 1;
    const PageSet pages = quiet_.check(holding, now);
    if (pages.any()) flush(holding, pages);
  }
}

void Saver::do_chores(Time now) {
  chores_due_ = kNever;
  uint64_t work = 0;
  for (size_t left = chores_.size(); left > 0; --left) {
    if (work >= kPagesPerTick) {
      chores_due_ = now;
      return;
    }
    auto chore = chores_.upper_bound(last_chore_);
    last_chore_ = (chore == chores_.end() ? chores_.begin() : chore)->first;
    work += do_chore(*holdings_.find(last_chore_), now);
  }
}

void Saver::evict(Time now) {
  for (uint64_t work = 0; work < 4 * kPagesPerTick && overfull();) {
    Holding& holding = holdings_.oldest();
    holdings_.touch(holding);
    PageSet drop = holding.held - holding.writable - holding.asked();
    drop -= holds_.against_recall(holding.id, drop, now).kept;
    work += drop.count() + 1;
    drop -= give_back(holding, {}, drop).pages;
    stats_.pages_evicted += drop.count();
    fruitless_evictions_ = drop.any() ? 0 : fruitless_evictions_ + 1;
    if (fruitless_evictions_ >= holdings_.size()) {
      fruitless_evictions_ = 0;
      eviction_due_ = now + kEvictionRetry;
      return;
    }
  }
}

}  // namespace keyspan::pages
