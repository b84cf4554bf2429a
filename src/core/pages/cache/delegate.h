#pragma once

#include <deque>
#include <vector>

#include "pages/directory/history.h"

namespace keyspan::pages {

// One node's half of a delegation. It stands in for the directory towards its own cache, and passes pages
// straight to its partner: one hop where the chain takes three, and one crossing of the network for three.
//
// Each page has two tokens. A node needs one to read and both to write, and a token never comes without the
// page's contents. A right that the cache gives back sends a token to the partner at once, so the page is
// *saved* when the partner confirms: either node alone can then settle it. See journal/delegation.md.
class Delegate {
 public:
  using Ticket = uint64_t;  // see Outbox

  // What advance() has for others.
  struct Output {
    std::vector<Notice> notices;  // for the cache
    std::optional<Transfer> transfer;
    std::vector<Ticket> saved;
    std::optional<Settlement> settlement;  // the last output
  };

  Delegate(const Origin& self, const Delegation& delegation);

  const Origin& partner() const { return partner_; }
  const PageSet& pages() const { return pages_; }

  // The cache's commands. Each takes its own pages out of one.
  void take(Request& request);
  void take(Withdraw& withdraw);
  void take(Insist& insist);
  void take(Return& returned, Ticket ticket);

  void receive(const Transfer& transfer);

  // Stops hearing the partner, and settles once the cache has given everything back.
  void end() { ending_ = true; }

  // Call it after any of those.
  Output advance();

  // What is known now, whatever the cache has.
  Settlement settlement() const;

  // Those that are not saved yet.
  std::vector<Ticket> take_tickets();

 private:
  // What waits for the partner to confirm a Transfer.
  struct Unconfirmed {
    uint64_t sequence = 0;
    std::vector<Ticket> tickets;
    PageSet withdrawn;
  };

  PageSet writes_allowed() const;
  Wish wish() const;
  PageSet to_yield() const;
  void give(const PageSet& among, Transfer& transfer);
  void serve(Output& output);
  void grant(const PageSet& pages, Access access, bool pushed, Output& output);
  void recall(const PageSet& save, const PageSet& drop, Output& output);
  void refuse(const PageSet& pages, Output& output);
  void answered(const PageSet& pages);
  void take_confirmed(Output& output);
  void wind_up(Output& output);

  ExtentId extent_;
  DelegationId id_;
  Origin self_;
  Origin partner_;
  bool began_;  // as the writer
  PageSet pages_;
  bool ending_ = false;

  PageSet token_;    // at least one
  PageSet both_;     // of those
  PageSet unsent_;   // the partner lacks their contents
  PageSet changed_;  // of those
  PageSet destroyed_;
  PageStore contents_;
  Versions versions_ = Versions(kExtentPages);
  History history_;

  // Of the cache.
  PageSet copied_;
  PageSet lent_;
  PageSet returned_;  // since the last advance()
  PageSet seen_;
  PageSet asked_to_save_;
  PageSet asked_to_drop_;
  Wish asked_;
  PageSet skipped_;
  PageSet withdrawn_;  // still asked for, until the partner knows

  Wish told_;
  Wish partners_;
  Unconfirmed next_;
  std::deque<Unconfirmed> unconfirmed_;
  uint64_t sent_ = 0;
  uint64_t received_ = 0;
  uint64_t confirmed_here_ = 0;
  uint64_t confirmed_there_ = 0;
};

}  // namespace keyspan::pages
