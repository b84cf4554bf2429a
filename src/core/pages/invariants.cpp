// What holds between a page shard's steps, and between a cache's turns.

#include "base/check.h"
#include "pages/directory/extent_record.h"
#include "pages/writeback/saver.h"

namespace keyspan::pages {

void ExtentRecord::check_invariants() const {
  KS_CHECK(!blank());
  KS_CHECK(charged_ >= static_cast<int64_t>((saved_.pages | lent()).count() * kPageSize));

  // A page has one writer and no other copy, or no writer. Nobody holds a lost page.
  PageSet loaned;
  for (const Loan& loan : loans_) {
    KS_CHECK(loan.pages.any() && (loan.pages & loaned).none());
    loaned |= loan.pages;
    KS_CHECK((loan.pages & copies_beside(loan.lost ? Origin() : loan.writer)).none());
    KS_CHECK(loan.lost || copies_.at(loan.writer).covers(loan.pages));
  }
  KS_CHECK(lent().covers(asked_to_save_));

  // A page that is waited for has been recalled, or a node has been asked whether it lives.
  PageSet awaited = asked_to_save_;
  for (const auto& [holder, pages] : asked_to_drop_) {
    KS_CHECK(pages.none() || copies_.at(holder).covers(pages));
    awaited |= pages;
  }
  for (const Waiter& waiter : queue_) {
    if (waiter.liveness.is_asked()) awaited |= waiter.pages;
    KS_CHECK(waiter.pages.any() && awaited.covers(waiter.pages));
  }
}

void Holdings::check_invariants() const {
  uint64_t held = 0;
  uint64_t asked = 0;
  size_t at_risk = 0;
  for (const auto& [id, holding] : holdings_) {
    KS_CHECK(holding.held.covers(holding.writable | holding.unfilled));
    KS_CHECK((holding.writable - holding.unfilled).covers(holding.open));
    KS_CHECK((holding.asked_to_read & holding.asked_to_write).none());
    KS_CHECK((holding.asked() & holding.writable).none());
    for (const Fault& fault : holding.faults) KS_CHECK(holding.asked().has(place_of(fault.page)));
    KS_CHECK(at_risk_.contains(id) == (holding.writable | holding.asked_to_write).any());
    held += holding.held.count();
    asked += holding.asked().count();
    at_risk += at_risk_.count(id);
  }
  KS_CHECK(held == stats_.resident_pages && asked == asked_pages_ && at_risk == at_risk_.size());
}

// The next release will find every written page: it is new since the last one, is being given back, or is a
// silent process's.
void Saver::check_invariants() const {
  for (const ExtentId& extent : holdings_.at_risk()) {
    const Holding& holding = *holdings_.find(extent);
    KS_CHECK(holdings_.is_new_risk(holding) ||
             (being_saved(extent) | writers_.unknown(extent)).covers(holding.open));
    writers_.for_each_writer(extent,
                             [&](uint32_t, const PageSet& pages) { KS_CHECK(holding.open.covers(pages)); });
  }
}

}  // namespace keyspan::pages
