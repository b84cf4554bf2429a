#include "sysv/loans/key_lender.h"

#include "base/planted_bug.h"
#include "base/probe.h"

namespace keyspan::sysv {
namespace {

// So an object that one process makes, another opens and either removes is never recalled.
constexpr uint8_t kGetsToLend = 2;

}  // namespace

// The margin is for clocks that run at different rates.
KeyLender::KeyLender(const Settings& settings) : term_(loan_term(settings) * 101 / 100) {}

LentKey KeyLender::describe(Kind kind, const Header& header, uint64_t size, const StepContext& context) {
  if (kind == Kind::Set) size = std::min<uint64_t>(size, context.spaces.limits(header.space).semmsl);
  return {kind, header, kind == Kind::Queue ? UINT64_MAX : size};
}

void KeyLender::lend(const Origin& to, const LoanId& loan, std::vector<LentKey> keys,
                     const StepContext& context) {
  if (is_recalling(loan.space)) return;
  Space& space = spaces_[loan.space];
  space.loans[to] = {loan.number, context.step.moment.time + term_};
  for (const LentKey& key : keys) space.gets[{key.kind, key.header.id}] = kGetsToLend;
  context.tell(to, 0, KeyLoan{loan, std::move(keys)});
}

void KeyLender::take_back(const Origin& from, const LoanId& loan) {
  const auto space = spaces_.find(loan.space);
  if (space == spaces_.end()) return;
  auto& loans = space->second.loans;
  if (const auto own = loans.find(from); own != loans.end() && own->second.number == loan.number)
    loans.erase(own);
}

void KeyLender::expire(const StepContext& context) {
  timekeeper_.reset();
  for (auto& [id, space] : spaces_)
    absl::erase_if(space.loans,
                   [&](const auto& each) { return each.second.ends <= context.step.moment.time; });
}

void KeyLender::expel(const Origin& origin) {
  for (auto& [id, space] : spaces_) space.loans.erase(origin);
  std::erase_if(waiting_, [&](const Waiting& waiting) { return waiting.from == origin; });
}

void KeyLender::note_get(const Origin& from, const LentKey& key, const StepContext& context) {
  const auto space = spaces_.find(key.header.space);
  if (space == spaces_.end() || !space->second.loans.contains(from)) return;
  uint8_t& gets = space->second.gets[{key.kind, key.header.id}];
  if (gets == kGetsToLend) return;
  if (++gets < kGetsToLend) return;
  KS_PROBE("sysv: a new key is added to loans");
  for (const auto& [borrower, loan] : space->second.loans) {
    if (!loan.recalled && loan.ends > context.step.moment.time)
      context.tell(borrower, 0, KeyLoan{{space->first, loan.number}, {key}});
  }
}

bool KeyLender::hold_change(const Call& call, Kind kind, const Header& object, const StepContext& context) {
  const auto space = spaces_.find(object.space);
  if (space == spaces_.end()) return false;
  const auto gets = space->second.gets.find({kind, object.id});
  if (gets == space->second.gets.end()) return false;
  if (gets->second == kGetsToLend)
    return hold_change(call.from, static_cast<const Invoke&>(call), {object.space, object.space}, context);
  space->second.gets.erase(gets);
  return false;
}

bool KeyLender::hold_change(const Origin& from, const Command& command, const SpaceRange& spaces,
                            const StepContext& context) {
  if (!has_loans(spaces) || KS_PLANTED_BUG("no-recall")) return false;
  KS_PROBE("sysv: a change waits for lent keys");
  for (auto& [id, space] : spaces_) {
    if (!spaces.contains(id)) continue;
    for (auto& [borrower, loan] : space.loans) {
      if (!std::exchange(loan.recalled, true)) context.tell(borrower, 0, RecallKeys{{id, loan.number}});
    }
  }
  waiting_.push_back({from, spaces, command});
  return true;
}

bool KeyLender::withdraw(const Origin& from, CallId call, const StepContext& context) {
  const auto is_that_call = [&](const Waiting& waiting) {
    const auto* invoke = std::get_if<Invoke>(&waiting.command);
    return waiting.from == from && invoke != nullptr && invoke->id == call;
  };
  if (std::erase_if(waiting_, is_that_call) == 0) return false;
  context.tell(from, call, Done{-kNeverSlept});
  return true;
}

// A new head cannot read the old one's clock, so it counts each term afresh.
void KeyLender::begin_step(const StepContext& context) {
  const Moment& now = context.step.moment;
  if (std::exchange(epoch_, now.epoch) == now.epoch || spaces_.empty()) return;
  KS_PROBE("sysv: loans of keys outlive an epoch");
  for (auto& [id, space] : spaces_) {
    for (auto& [borrower, loan] : space.loans) loan.ends = now.time + term_;
  }
}

std::vector<KeyLender::Waiting> KeyLender::end_step(const StepContext& context) {
  std::erase_if(spaces_, [](const auto& each) { return each.second.loans.empty(); });
  const Origin& keeper = context.step.keeper;
  if (!spaces_.empty() && keeper.incarnation != kNoIncarnation && timekeeper_ != keeper) {
    timekeeper_ = keeper;
    Duration longest{};
    for (const auto& [id, space] : spaces_) {
      for (const auto& [borrower, loan] : space.loans)
        longest = std::max(longest, loan.ends - context.step.moment.time);
    }
    context.tell(keeper, 0, LoanTimer{longest});
  }
  std::vector<Waiting> free;
  for (Waiting& waiting : std::exchange(waiting_, {}))
    (has_loans(waiting.spaces) ? waiting_ : free).push_back(std::move(waiting));
  return free;
}

bool KeyLender::has_loans(const SpaceRange& spaces) const {
  const auto first = spaces_.lower_bound(spaces.first);
  return first != spaces_.end() && first->first <= spaces.last;
}

bool KeyLender::is_recalling(KeySpaceId space) const {
  return std::ranges::any_of(waiting_,
                             [&](const Waiting& waiting) { return waiting.spaces.contains(space); });
}

}  // namespace keyspan::sysv
