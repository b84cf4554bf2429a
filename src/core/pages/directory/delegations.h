#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <vector>

#include "pages/protocol.h"

namespace keyspan::pages {

// A directory's account of the pages of one extent that it has delegated.
//
// One delegate's settlement is enough for the pages of which it had a token. The others wait for its
// partner's, and are lost while that is expelled. If tokens were on their way, the higher version is the true
// one.
class Delegations {
 public:
  using Revoke = absl::FunctionRef<void(const Origin&, const DelegationId&)>;

  struct Outcome {
    PageSet taken;      // the settlement has their newest contents so far
    PageSet exclusive;  // those that its sender may have written since
    PageSet first;      // all the delegation's pages, if this is its first settlement
    NodeId partner = kNoNode;
  };

  // The `writer` starts with both tokens.
  void begin(const DelegationId& id, const PageSet& pages, const Origin& writer, const Origin& partner);

  // If one delegate has settled, the other is asked to by the next revoke().
  Outcome settle(const Origin& from, const Settlement& settlement);

  // Settles for an expelled writer those delegations that never reached it.
  void settle_unseen(const Origin& writer, GrantNumber last_grant);

  // Ends the delegations that hold any of `pages`, and those that have lost a delegate.
  void revoke(const PageSet& pages, Revoke tell);
  void suspect(const Origin& origin);
  void expel(const Origin& origin);

  // Lost pages have been zeroed.
  void forget(const PageSet& pages);

  bool empty() const { return records_.empty(); }
  PageSet pages() const;
  size_t count_between(const Origin& one, const Origin& other) const;

  // Those for which `origin` has yet to settle.
  PageSet pages_of(const Origin& origin) const;

  // A live delegate may be writing these, and may be reading those.
  PageSet out() const;
  PageSet maybe_copied() const;

  // With the expelled node that could bring them back.
  std::vector<std::pair<Origin, PageSet>> lost() const;

  KS_FIELDS(records_)

 private:
  struct Party {
    Origin origin;
    bool settled = false;
    bool expelled = false;
    bool asked = false;

    bool is_active() const { return !settled && !expelled; }
    KS_FIELDS(origin, settled, expelled, asked)
  };

  struct Record {
    DelegationId id;
    PageSet pages;
    PageSet unknown;  // the shard's contents may be stale
    PageSet shared;   // a delegate that has settled had only one token
    std::array<Party, 2> parties;
    Versions versions;  // of the first settlement
    bool ending = false;

    bool is_active() const { return parties[0].is_active() || parties[1].is_active(); }
    Party* unsettled(const Origin& origin);
    KS_FIELDS(id, pages, unknown, shared, parties, versions, ending)
  };

  void tidy();

  std::vector<Record> records_;
};

}  // namespace keyspan::pages
