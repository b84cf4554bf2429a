#include "sysv/quota/quota_server.h"

#include <absl/container/btree_set.h>

#include <algorithm>
#include <ranges>

#include "base/check.h"
#include "base/probe.h"

namespace keyspan::sysv {
namespace {

// New loans would send the creator that is recalling the old ones round again.
constexpr Duration kNoLoansAfterRecall = 10s;

}  // namespace

// Half of the limit stays with the quota server, for the shards that get more than their share.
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

void QuotaServer::admit(const Origin& from, const Admit& admit, const StepContext& context) {
  const Usage certain = learn(admit);
  if (!line_.empty() && line_.front().from == from && line_.front().call == admit.call) {
    line_.front().has_counted = true;
    return serve_line(certain, context);
  }
  const Applicant applicant{from,         admit.call,  admit.tallies.front().shard,
                            admit.ticket, admit.units, admit.is_private};
  if (Usage bound = upper_bound(); decide(applicant, certain, bound, context)) return;
  KS_PROBE("sysv: the quota server is at a limit");
  line_.push_back(applicant);
  if (line_.size() == 1) order_count(context);
}

void QuotaServer::set_standing(const Origin& origin, Standing standing, const StepContext& context) {
  if (standing == Standing::Trusted || line_.empty()) return;
  const bool was_counting = line_.front().from == origin;
  if (was_counting) line_.erase(line_.begin());
  if (standing == Standing::Expelled)
    std::erase_if(line_, [&](const Applicant& applicant) { return applicant.from == origin; });
  if (was_counting) serve_line({}, context);
}

// The first is refused when it comes back.
void QuotaServer::dismiss(const StepContext& context) const {
  for (const Applicant& applicant : line_ | std::views::drop(1))
    context.tell(applicant.from, applicant.call, Verdict{Verdict::Outcome::Refused});
}

// Answers if the usage is known well enough: it has been at least `certain`, and is at most `bound`.
bool QuotaServer::decide(const Applicant& applicant, const Usage& certain, Usage& bound,
                         const StepContext& context) {
  const Usage cost{1, applicant.units};
  if (ignorant_ || !(bound + cost).fits(limit_)) {
    if ((certain + cost).fits(limit_)) return false;
    context.tell(applicant.from, applicant.call, Verdict{Verdict::Outcome::Refused});
    return true;
  }
  if (!line_.empty() && line_.front().has_counted) {
    KS_PROBE("sysv: a creation waits for a count");
    return false;
  }
  // The last quarter is not lent, so that recalls are rare until the limit is really near. Private objects
  // fill the shards evenly, so their loans are seldom left unused.
  const uint64_t kept_part = applicant.is_private ? 32 : 4;
  const Usage loan = standard_loan(limit_, shards_);
  const Usage kept{limit_.objects / kept_part, limit_.units / kept_part};
  const bool lends = line_.empty() && (bound + cost + loan + kept).fits(limit_) &&
                     std::chrono::abs(context.step.wall - recalled_at_) >= kNoLoansAfterRecall;
  Account& account = accounts_[applicant.home];
  const Usage before = account.upper_bound();
  const Grant offered{applicant.units, lends ? loan : Usage()};
  const Grant& grant = account.grants.try_emplace(applicant.ticket, offered).first->second;
  note_change(before, account.upper_bound());
  bound = bound + cost + grant.loan;
  context.tell(applicant.from, applicant.call, Verdict{Verdict::Outcome::Granted, grant.loan});
  return true;
}

// No count is running.
void QuotaServer::serve_line(const Usage& certain, const StepContext& context) {
  Usage bound = upper_bound();
  for (const Applicant& applicant : std::exchange(line_, {})) {
    if (!decide(applicant, applicant.is_covered ? certain : Usage(), bound, context))
      line_.push_back(applicant);
  }
  order_count(context);
}

// Nobody waits for a suspected node: it counts for itself alone.
void QuotaServer::order_count(const StepContext& context) {
  for (Applicant& applicant : line_) applicant.is_covered = true;
  auto counter = line_.begin();
  for (; counter != line_.end(); ++counter) {
    recalled_at_ = context.step.wall;
    context.tell(counter->from, counter->call, Verdict{Verdict::Outcome::Recount});
    if (!context.suspects.contains(counter->from)) break;
  }
  line_.erase(line_.begin(), counter);
}

// Returns what is certain to have existed at once, when the creator's last count was ordered.
Usage QuotaServer::learn(const Admit& admit) {
  if (accounts_.empty() && !ignorant_) {
    for (ShardId shard = 0; shard < shards_; ++shard) accounts_[shard].quota = standard_loan(limit_, shards_);
    bound_.reset();
  }
  for (const Tally& tally : admit.tallies) learn(tally);
  if (!admit.recounted) return {};
  ignorant_ = false;
  return admit.lasting + write_off_the_lost(admit.tallies);
}

void QuotaServer::learn(const Tally& tally) {
  Account& account = accounts_[tally.shard];
  if (std::pair(tally.birth, tally.version) < std::pair(account.birth, account.version)) return;

  const Usage before = account.upper_bound();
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
  account.quota = tally.quota;
  note_change(before, account.upper_bound());
}

// Only a lost shard is missing from a recount. It is born again with no quota. Returns what such shards
// may have held, which counts until then.
Usage QuotaServer::write_off_the_lost(const std::vector<Tally>& recount) {
  absl::btree_set<ShardId> counted;
  for (const Tally& tally : recount | std::views::drop(1)) counted.insert(tally.shard);
  Usage held;
  for (auto& [shard, account] : accounts_) {
    if (counted.contains(shard)) continue;
    account.quota = {};
    held = held + account.usage;
    for (auto& [ticket, grant] : account.grants) {
      grant.loan = {};
      held = held + Usage{1, grant.units};
    }
  }
  bound_.reset();
  return held;
}

// If its quota is spent.
Usage QuotaServer::Account::upper_bound() const {
  Usage bound = Usage::larger(usage, quota);
  for (const auto& [ticket, grant] : grants) bound = bound + Usage{1, grant.units} + grant.loan;
  return bound;
}

Usage QuotaServer::upper_bound() {
  if (bound_ && !KS_BAD_LUCK("sysv: the quota server checks its sum")) return *bound_;
  Usage bound;
  for (const auto& [shard, account] : accounts_) bound = bound + account.upper_bound();
  KS_CHECK(!bound_ || (bound.fits(*bound_) && bound_->fits(bound)));
  return bound_.emplace(bound);
}

// Of one account's bound. Near the limit every creation comes here, and must not cost a sum over all shards.
void QuotaServer::note_change(const Usage& before, const Usage& after) {
  if (bound_ && bound_->units != UINT64_MAX) {  // a sum that has saturated cannot be taken apart
    bound_ = Usage{bound_->objects - before.objects, bound_->units - before.units} + after;
  } else {
    bound_.reset();
  }
}

}  // namespace keyspan::sysv
