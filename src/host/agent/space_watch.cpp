#include "agent/space_watch.h"

#include <absl/cleanup/cleanup.h>

#include "base/codec.h"

namespace keyspan::agent {
namespace {

// A removed space keeps the segments that are still attached, so its memory may never come.
constexpr Duration kFreeingPatience = 10s;
constexpr Duration kFreeingCheck = 20ms;

}  // namespace

void SpaceWatch::tick() {
  if (look_at_ == kNever || clock_.now() < look_at_) return;
  look_at_ = room() < wanted_ && clock_.now() < wait_until_ ? clock_.now() + kFreeingCheck : kNever;
  resume();
}

void SpaceWatch::resume() {
  if (look_at_ != kNever || std::exchange(is_open_, true)) return;
  const sysv::SpaceCall watch{.verb = sysv::SpaceCall::Verb::Watch, .number = version_, .room = room()};
  node_.caller()->call({}, watch, *this);
}

void SpaceWatch::when_known(std::function<void()> done) {
  is_known_ ? done() : waiting_.push_back(std::move(done));
}

sysv::Overrides SpaceWatch::overrides(KeySpaceId space) const {
  const auto found = spaces_.find(space);
  return found == spaces_.end() ? sysv::Overrides() : found->second.overrides;
}

void SpaceWatch::on_result(sysv::CallId /*call*/, sysv::Result result) {
  is_open_ = false;
  const absl::Cleanup tell = [this] {
    is_known_ = true;
    for (const std::function<void()>& done : std::exchange(waiting_, {})) done();
  };
  std::optional<sysv::Bulletin> bulletin = decode<sysv::Bulletin>(result.data);
  if (!bulletin) return;
  version_ = bulletin->version;
  applicant_ = bulletin->applicant;
  restored_pids_ = std::move(bulletin->restored_pids);
  spaces_.clear();
  replication::Budget::Quotas quotas;
  std::set<KeySpaceId> with_quotas;
  for (sysv::Bulletin::Entry& entry : bulletin->spaces) {
    if (const uint64_t quota = sysv::quota_of(entry.overrides)) {
      quotas[entry.space] = static_cast<int64_t>(quota);
      with_quotas.insert(entry.space);
    }
    spaces_[entry.space] = entry;
  }
  node_.set_quotas(quotas);
  node_.caller()->private_homes().set_spaces_with_quotas(std::move(with_quotas));
  on_change_();
  wanted_ = bulletin->wanted;
  if (room() < wanted_ && wanted_ <= node_.budget().largest_quota_among(bulletin->living, applicant_)) {
    look_at_ = clock_.now();
    wait_until_ = look_at_ + kFreeingPatience;
  }
  resume();
}

}  // namespace keyspan::agent
