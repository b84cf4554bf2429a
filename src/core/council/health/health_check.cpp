#include "council/health/health_check.h"

namespace keyspan::council {
namespace {

constexpr Duration kVolleyEvery = 25ms;
constexpr Duration kLastAnswerPatience = 300ms;

// Less is an ordinary wait for a processor.
constexpr Duration kLeastLateness = 2ms;

// A node with this much could not take a part of another's and stay well below its limit.
constexpr double kNoRoomAbove = 0.5;

}  // namespace

void HealthCheck::receive(const Address& leader, const CheckOrder& order) {
  if (order.check == order_.check) {
    if (report_) context_.post.send(leader, *report_);
    return;
  }
  if (order.panel.size() > kPanelSize) return;
  leader_ = leader;
  order_ = order;
  began_ = due_at_ = context_.clock.real();
  before_ = listener_.vitals();
  lateness_ = {};
  volleys_.clear();
  report_.reset();
  step_at_ = context_.now();
}

void HealthCheck::receive(const Echo& answer) {
  if (answer.check != order_.check || answer.number >= volleys_.size() || answer.place >= kPanelSize) return;
  std::optional<Duration>& time = volleys_[answer.number].round_trips[answer.place];
  time = time.value_or(context_.clock.real() - answer.asked_at);
}

void HealthCheck::step() {
  if (context_.now() < step_at_) return;
  step_at_ = context_.now() + kVolleyEvery;
  const Time now = context_.clock.real();
  if (const Duration late = now - std::exchange(due_at_, now + kVolleyEvery); late > kLeastLateness)
    lateness_ += late;
  if (now >= began_ + kCheckRounds * kCheckRound + kLastAnswerPatience) return finish();
  const size_t round = (now - began_) / kCheckRound;
  if (round >= kCheckRounds) return;
  for (size_t place = 0; place < order_.panel.size(); ++place) {
    const Member* member = map_.find(order_.panel[place]);
    if (member == nullptr || order_.panel[place] == context_.self.node) continue;
    context_.post.send(member->address, Echo{order_.check, static_cast<uint8_t>(place),
                                             static_cast<uint32_t>(volleys_.size()), now});
  }
  volleys_.push_back({round});
}

Timings HealthCheck::summarise(size_t place, size_t round) const {
  Timings timings;
  std::vector<Duration> times;
  bool is_in_gap = false;
  for (const Volley& volley : volleys_) {
    const std::optional<Duration>& time = volley.round_trips[place];
    const bool was_in_gap = std::exchange(is_in_gap, !time);
    if (volley.round != round) continue;
    if (time) {
      times.push_back(*time);
    } else {
      ++timings.lost;
      timings.gaps += was_in_gap ? 0 : 1;
    }
  }
  if (times.empty()) return timings;
  std::ranges::sort(times);
  timings.answered = times.size();
  timings.least = times.front();
  timings.p90 = times[times.size() * 9 / 10];
  timings.most = times.back();
  return timings;
}

void HealthCheck::finish() {
  step_at_ = kNever;
  const Vitals after = listener_.vitals();
  const int64_t seconds = (context_.clock.real() - began_) / 1s;
  CheckReport report{.check = order_.check,
                     .from = context_.self.node,
                     .lateness = lateness_ / seconds,
                     .work = (after.work - before_.work) / seconds,
                     .bytes = (after.bytes - before_.bytes) / seconds,
                     .has_room = after.fullness <= kNoRoomAbove};
  report.peers.resize(order_.panel.size());
  for (size_t place = 0; place < order_.panel.size(); ++place) {
    for (size_t round = 0; round < kCheckRounds; ++round)
      report.peers[place][round] = summarise(place, round);
  }
  volleys_.clear();
  report_ = report;
  context_.post.send(leader_, std::move(report));
}

}  // namespace keyspan::council
