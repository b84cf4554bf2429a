#include "council/steward.h"

#include "base/probe.h"

namespace keyspan::council {
namespace {

// A group renews at one moment, so this need only cover its members' jitter.
constexpr Duration kGatheringTime = 25ms;

}  // namespace

void Steward::receive(const Errand& errand) {
  if (errand.cluster != map_.cluster) return;
  if (errand.leader != leader_ || errand.tenure != gathered_.tenure) send_renewals();
  leader_ = errand.leader;
  gathered_.cluster = errand.cluster;
  gathered_.tenure = errand.tenure;
  gathered_.renewals.push_back(errand.renewal);
  leave_at_ = std::min(leave_at_, context_.now() + kGatheringTime);
  if (gathered_.renewals.size() == kRenewalsPerDatagram) send_renewals();
}

void Steward::receive(const Address& from, const Grants& grants) {
  const Duration interval = renewal_interval(context_.settings.lease);
  Receipt receipt{from, grants.answer, interval - (context_.now() - started_) % interval};
  for (const auto& [node, grant] : grants.grants) {
    const Member* member = map_.find(node);
    if (member == nullptr) continue;
    KS_PROBE("council: a steward handed out a grant");
    receipt.answer.to = node;
    receipt.answer.grant = grant;
    context_.post.send(member->address, receipt);
  }
}

void Steward::step() {
  if (context_.now() >= leave_at_) send_renewals();
}

void Steward::send_renewals() {
  if (!gathered_.renewals.empty()) context_.post.send(leader_, gathered_);
  gathered_.renewals.clear();
  leave_at_ = kNever;
}

}  // namespace keyspan::council
