#include "council/leases/hailer.h"

#include <algorithm>

namespace keyspan::council {

void Hailer::confirm() {
  heard_at_ = context_.now();
  unanswered_since_.reset();
  answered_.clear();
  is_cut_off_ = false;
}

void Hailer::on_answer(const Address& from, const Voters& voters) {
  answered_.insert(from);
  const auto has_answered = [&](const Voter& voter) { return answered_.contains(voter.address); };
  if (2 * std::ranges::count_if(voters, has_answered) > std::ssize(voters)) confirm();
}

bool Hailer::step(const Voters& voters, Duration quiet, Duration gap) {
  const Time now = context_.now();
  const bool is_overdue = unanswered_since_.has_value();
  is_cut_off_ = is_overdue && now - *unanswered_since_ >= kWardSilence + 2 * gap;
  if (now - hailed_at_ < gap || (!is_overdue && now - heard_at_ < quiet)) return false;
  hailed_at_ = now;
  unanswered_since_ = unanswered_since_.value_or(now);
  for (const Voter& voter : voters) context_.post.send(voter.address, Hail{});
  return is_overdue;
}

}  // namespace keyspan::council
