#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "pages/protocol.h"

namespace keyspan::pages {

// Finds the pages of an extent that just two nodes keep passing to each other.
class Sharers {
 public:
  // `handed` pages are to be written, and another node has had them since this one last did.
  void on_grant(const Origin& to, const PageSet& pages, const PageSet& handed);

  // Call it after on_grant.
  void set_domain(const Origin& origin, Domain domain);

  // Those of `pages` that are worth delegating to `writer`, by partner. The two are in different domains.
  std::vector<std::pair<Origin, PageSet>> partners_of(const Origin& writer, const PageSet& pages) const;

  // A delegation has ended, after so many writes. One that did not pay makes the next harder to get.
  void on_settled(const PageSet& pages, uint64_t writes);
  void expel(const Origin& origin) { sharers_.erase(origin); }

  KS_FIELDS(sharers_, turns_, turns_needed_)

 private:
  static constexpr uint8_t kFewestTurns = 2;

  struct Sharer {
    PageSet pages;
    Domain domain = kNoDomain;

    KS_FIELDS(pages, domain)
  };

  void forget_turns(const PageSet& pages);

  absl::btree_map<Origin, Sharer> sharers_;  // two at most for each page: a third starts it afresh
  std::vector<uint8_t> turns_;               // of each page between those two; empty until there is one
  uint8_t turns_needed_ = kFewestTurns;
};

}  // namespace keyspan::pages
