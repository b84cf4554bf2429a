#include "council/leases/lease_relay.h"

#include "base/probe.h"

namespace keyspan::council {
namespace {

// A group renews at one moment, so this need only cover its members' jitter.
constexpr Duration kGatheringTime = 25ms;

}  // namespace

void LeaseRelay::receive(const RelayedRenewal& relayed) {
  if (relayed.cluster != map_.cluster) return;
  if (relayed.leader != leader_ || relayed.tenure != gathered_.tenure) send_renewals();
  leader_ = relayed.leader;
  gathered_.cluster = relayed.cluster;
  gathered_.tenure = relayed.tenure;
  gathered_.renewals.push_back(relayed.renewal);
  leave_at_ = std::min(leave_at_, context_.now() + kGatheringTime);
  if (gathered_.renewals.size() == kRenewalsPerDatagram) send_renewals();
}

void LeaseRelay::receive(const Address& from, const Grants& grants) {
  const Duration interval = renewal_interval(context_.settings.lease);
  RelayedAnswer receipt{from, grants.answer, interval - (context_.now() - started_) % interval};
  for (const auto& [node, grant] : grants.grants) {
    const Member* member = map_.find(node);
    if (member == nullptr) continue;
    KS_PROBE("council: a lease relay handed out a grant");
    receipt.answer.to = node;
    receipt.answer.grant = grant;
    context_.post.send(member->address, receipt);
  }
}

void LeaseRelay::step() {
  if (context_.now() >= leave_at_) send_renewals();
}

void LeaseRelay::send_renewals() {
  if (!gathered_.renewals.empty()) context_.post.send(leader_, gathered_);
  gathered_.renewals.clear();
  leave_at_ = kNever;
}

}  // namespace keyspan::council
