#include "sysv/census.h"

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

void Census::admit(const Origin& from, const Admit& admit, const StepContext& context) {
  const Verdict::Outcome outcome = judge(admit);
  if (outcome == Verdict::Outcome::Granted && !counters_.empty() && !counters_.contains({from, admit.call})) {
    KS_PROBE("sysv: a creation waits for a count");
    waiting_.emplace_back(from, admit);
    return;
  }
  answer(from, admit, outcome, context);
  // Those who wait go on even if others still count, or counts that overlap could starve them.
  if (outcome != Verdict::Outcome::Recount && counters_.erase({from, admit.call}) > 0)
    answer_waiting(context);
}

void Census::set_standing(const Origin& origin, Standing standing, const StepContext& context) {
  const auto is_its = [&](const auto& entry) { return entry.first == origin; };
  if (standing == Standing::Expelled) std::erase_if(waiting_, is_its);
  if (standing != Standing::Trusted && absl::erase_if(counters_, is_its) > 0) answer_waiting(context);
}

void Census::dismiss(const StepContext& context) const {
  for (const auto& [from, admit] : waiting_)
    context.tell(from, admit.call, Verdict{Verdict::Outcome::Refused});
}

void Census::answer_waiting(const StepContext& context) {
  for (const auto& [from, admit] : std::exchange(waiting_, {})) answer(from, admit, judge(admit), context);
}

Verdict::Outcome Census::judge(const Admit& admit) {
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
  if (!ignorant_ && (upper_bound() + cost).fits(limit_)) return Verdict::Outcome::Granted;
  KS_PROBE("sysv: the census is at a limit");
  return admit.recounted && !(certain + cost).fits(limit_) ? Verdict::Outcome::Refused
                                                           : Verdict::Outcome::Recount;
}

void Census::answer(const Origin& from, const Admit& admit, Verdict::Outcome outcome,
                    const StepContext& context) {
  const WallTime now = context.step.wall;
  Verdict verdict{outcome};
  if (outcome == Verdict::Outcome::Recount) {
    recalled_at_ = now;
    if (admit.recounted && !context.suspects.contains(from)) counters_.emplace(from, admit.call);
  } else if (outcome == Verdict::Outcome::Granted) {
    // The last quarter is never lent, so that recalls are rare until the limit is really near.
    const Usage loan = standard_loan(limit_, shards_);
    const Usage kept{1 + limit_.objects / 4, limit_.units / 4};
    const bool lends = counters_.empty() &&
                       (upper_bound() + Usage{0, admit.units} + loan + kept).fits(limit_) &&
                       std::chrono::abs(now - recalled_at_) >= kNoLoansAfterRecall;
    auto& grants = accounts_[admit.tallies.front().shard].grants;
    verdict.loan =
        grants.try_emplace(admit.ticket, Grant{admit.units, lends ? loan : Usage()}).first->second.loan;
  }
  context.tell(from, admit.call, verdict);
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
