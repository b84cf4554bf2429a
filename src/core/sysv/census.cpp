#include "sysv/census.h"

#include <absl/container/btree_set.h>

#include <algorithm>
#include <ranges>

#include "base/probe.h"

namespace keyspan::sysv {
namespace {

// New loans would send the creator that is recalling the old ones round again.
constexpr Duration kNoLoansAfterRecall = 10s;

}  // namespace

// Half of the limit stays with the census, for the shards that get more than their share.
Usage standard_loan(const Usage& limit, uint32_t shards) {
  const uint64_t objects = limit.objects / 2 / shards;
  return objects == 0 ? Usage() : Usage{objects, limit.units / 2 / shards};
}

Usage lasting_usage(const std::vector<Tally>& earlier, const std::vector<Tally>& later) {
  absl::btree_map<std::pair<ShardId, Epoch>, Usage> made;
  for (const Tally& tally : earlier) made[{tally.shard, tally.birth}] = tally.made;
  Usage lasting;
  for (const Tally& tally : later) {
    const Usage before = made[{tally.shard, tally.birth}];
    const auto old = [&](uint64_t Usage::* part) {
      return tally.usage.*part - std::min(tally.usage.*part, tally.made.*part - before.*part);
    };
    lasting = lasting + Usage{old(&Usage::objects), old(&Usage::units)};
  }
  return lasting;
}

Verdict Census::admit(const Admit& admit, WallTime now) {
  if (accounts_.empty() && !ignorant_) {
    for (ShardId shard = 0; shard < shards_; ++shard)
      accounts_[shard].allowance = standard_loan(limit_, shards_);
  }
  for (const Tally& tally : admit.tallies) learn(tally);
  Usage certain;
  if (admit.recounted) {
    certain = admit.lasting + write_off_the_lost(admit.tallies);
    ignorant_ = false;
  }

  const Usage cost{1, admit.units};
  const Usage bound = upper_bound();
  if (ignorant_ || !(bound + cost).fits(limit_)) {
    KS_PROBE("sysv: the census is at a limit");
    if (admit.recounted && !(certain + cost).fits(limit_)) return {Verdict::Outcome::Refused};
    recalled_at_ = now;
    return {Verdict::Outcome::Recount};
  }
  // The last quarter is never lent, so that recalls are rare until the limit is really near.
  const Usage loan = standard_loan(limit_, shards_);
  const bool lends = (bound + cost + loan + Usage{limit_.objects / 4, limit_.units / 4}).fits(limit_) &&
                     std::chrono::abs(now - recalled_at_) >= kNoLoansAfterRecall;
  auto& grants = accounts_[admit.tallies.front().shard].grants;
  const auto grant = grants.try_emplace(admit.ticket, Grant{admit.units, lends ? loan : Usage()}).first;
  return {Verdict::Outcome::Granted, grant->second.loan};
}

void Census::learn(const Tally& tally) {
  Account& account = accounts_[tally.shard];
  if (std::pair(tally.birth, tally.version) < std::pair(account.birth, account.version)) return;

  absl::erase_if(account.grants, [&](const auto& grant) {
    const bool open = grant.first > tally.version || std::ranges::binary_search(tally.pending, grant.first);
    return !open || tally.birth != account.birth;
  });
  for (auto& [ticket, grant] : account.grants) {
    if (ticket < tally.recalled) grant.loan = {};
  }
  account.birth = tally.birth;
  account.version = tally.version;
  account.usage = tally.usage;
  account.allowance = tally.allowance;
}

// Only a lost shard is missing from a recount. It is born again with no allowance. Returns what such shards
// may have held, which counts until then.
Usage Census::write_off_the_lost(const std::vector<Tally>& recount) {
  absl::btree_set<ShardId> counted;
  for (const Tally& tally : recount | std::views::drop(1)) counted.insert(tally.shard);
  Usage held;
  for (auto& [shard, account] : accounts_) {
    if (counted.contains(shard)) continue;
    account.allowance = {};
    held = held + account.usage;
    for (auto& [ticket, grant] : account.grants) {
      grant.loan = {};
      held = held + Usage{1, grant.units};
    }
  }
  return held;
}

// If every allowance is spent.
Usage Census::upper_bound() const {
  Usage bound;
  for (const auto& [shard, account] : accounts_) {
    bound = bound + Usage::larger(account.usage, account.allowance);
    for (const auto& [ticket, grant] : account.grants) bound = bound + Usage{1, grant.units} + grant.loan;
  }
  return bound;
}

}  // namespace keyspan::sysv
