#include "council/health/health_watch.h"

#include "base/probe.h"

namespace keyspan::council {
namespace {

constexpr Duration kWatchEvery = 1s;

// More than two clocks drift apart in a beat.
constexpr Duration kDriftPerBeat = 100us;

// One stall or cut gives one mark. Two marks within 1.5 s make a complaint.
constexpr Duration kMarkSpacing = 200ms;
constexpr Duration kMarkPenalty = 2s;
constexpr Duration kMarkTolerance = 2500ms;

// Where the whole network is bad, all nodes complain, ever more rarely.
constexpr Duration kFirstComplaintPause = 2s;
constexpr Duration kLastComplaintPause = 16s;

// Above this, the shards of relieved nodes could soon cost programs their memory.
constexpr double kCrampedAbove = 0.75;

}  // namespace

void HealthWatch::receive(const Beat& beat) {
  if (beat.node == kNoNode || beat.node != lease_client_.ward()) return;
  const Duration transit = context_.clock.real() - beat.sent;
  // After a long gap, the ward has had another watcher, or was suspected.
  if (!last_beat_ || last_beat_->node != beat.node || beat.sent - last_beat_->sent > 1s) {
    least_transit_ = transit;
  } else if (beat.number > last_beat_->number) {
    least_transit_ = std::min(least_transit_ + kDriftPerBeat, transit);
    if (beat.number > last_beat_->number + 1 || beat.sent - last_beat_->sent > kBeat + kLateBy ||
        transit - least_transit_ > kLateBy)
      add_mark();
  } else {
    return;
  }
  last_beat_ = beat;
}

void HealthWatch::receive(const Echo& answer) {
  if (answer.place >= round_trips_.size()) return;
  round_trips_[answer.place] = context_.clock.real() - answer.asked_at;
  if (answer.place == Watcher && round_trips_[Ward] > kLongerBy + 2 * round_trips_[Watcher]) add_mark();
}

void HealthWatch::step() {
  if (context_.now() < step_at_) return;
  step_at_ = context_.now() + kWatchEvery;
  const ClusterMap& map = lease_client_.map();
  if (map.members.size() >= kFewestToCompare) {
    send_echo(Ward, lease_client_.ward());
    if (round_trips_[Ward] > kLongerBy) send_echo(Watcher, lease_client_.watcher());
  }
  const std::optional<Address> leader = lease_client_.leader();
  if (leader &&
      std::ranges::any_of(map.members, [](const auto& each) { return each.second.is_relieved(); }) &&
      listener_.vitals().fullness > kCrampedAbove)
    context_.post.send(*leader, Complaint{context_.self.node});
}

void HealthWatch::send_echo(Place place, NodeId node) {
  if (const Member* member = lease_client_.map().find(node))
    context_.post.send(member->address, Echo{.place = place, .asked_at = context_.clock.real()});
}

bool HealthWatch::is_relieved(NodeId node) const {
  const Member* member = lease_client_.map().find(node);
  return member != nullptr && member->is_relieved();
}

void HealthWatch::add_mark() {
  const Time now = context_.now();
  if (now - marked_at_ < kMarkSpacing) return;
  marked_at_ = now;
  forgiven_at_ = std::min(std::max(forgiven_at_, now), now + kMarkTolerance) + kMarkPenalty;
  if (forgiven_at_ <= now + kMarkTolerance || now < complained_at_ + pause_) return;
  const std::optional<Address> leader = lease_client_.leader();
  const NodeId ward = lease_client_.ward();
  if (!leader || ward == kNoNode || lease_client_.map().members.size() < kFewestToCompare ||
      is_relieved(ward) || is_relieved(context_.self.node))
    return;
  KS_PROBE("council: a node complains of a slow path");
  const bool goes_on = now < complained_at_ + 2 * kLastComplaintPause;
  pause_ = goes_on ? std::min(2 * pause_, kLastComplaintPause) : kFirstComplaintPause;
  complained_at_ = now;
  context_.post.send(*leader, Complaint{context_.self.node, ward});
}

}  // namespace keyspan::council
