#include "agent/space_watch.h"

#include "base/codec.h"

namespace keyspan::agent {

void SpaceWatch::resume() {
  if (std::exchange(is_open_, true)) return;
  const sysv::SpaceCall watch{.verb = sysv::SpaceCall::Verb::Watch,
                              .number = version_,
                              .room = node_.admission().budget().largest_quota(applicant_)};
  node_.caller()->call({}, watch, *this);
}

sysv::Overrides SpaceWatch::overrides(KeySpaceId space) const {
  const auto found = spaces_.find(space);
  return found == spaces_.end() ? sysv::Overrides() : found->second.overrides;
}

void SpaceWatch::on_result(sysv::CallId /*call*/, sysv::Result result) {
  is_open_ = false;
  std::optional<sysv::Bulletin> bulletin = decode<sysv::Bulletin>(result.data);
  if (!bulletin) return;
  version_ = bulletin->version;
  applicant_ = bulletin->applicant;
  spaces_.clear();
  replication::Budget::Quotas quotas;
  for (sysv::Bulletin::Entry& entry : bulletin->spaces) {
    if (const uint64_t quota = sysv::quota_of(entry.overrides))
      quotas[entry.space] = static_cast<int64_t>(quota);
    spaces_[entry.space] = entry;
  }
  node_.set_quotas(quotas);
  on_change_();
  resume();
}

}  // namespace keyspan::agent
