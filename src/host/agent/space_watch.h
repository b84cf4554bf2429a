#pragma once

#include <map>

#include "node/node.h"

namespace keyspan::agent {

// Follows the key spaces' settings for one incarnation, and keeps room for their quotas in the node's budget.
class SpaceWatch final : sysv::Waiter {
 public:
  // The directory takes a change as made once `on_change` has returned.
  SpaceWatch(const Clock& clock, node::Node& node, std::function<void()> on_change)
      : clock_(clock), node_(node), on_change_(std::move(on_change)) {
    resume();
  }

  // Call it when the map changes, since the directory may have been lost and be back.
  void resume();

  // Calls `done` once the directory has first answered, or turned out to be lost.
  void when_known(std::function<void()> done);

  Time next_deadline() const { return look_at_; }
  void tick();

  const std::map<KeySpaceId, sysv::Bulletin::Entry>& spaces() const { return spaces_; }
  const std::vector<uint32_t>& restored_pids() const { return restored_pids_; }
  sysv::Overrides overrides(KeySpaceId space) const;
  Limits limits(KeySpaceId space) const {
    return sysv::limits_with(overrides(space), node_.map().settings.limits);
  }

 private:
  void on_result(sysv::CallId call, sysv::Result result) override;
  bool can_claim(sysv::CallId /*call*/) override { return false; }

  uint64_t room() const { return node_.budget().largest_quota(applicant_); }

  const Clock& clock_;
  node::Node& node_;
  const std::function<void()> on_change_;
  bool is_open_ = false;
  bool is_known_ = false;
  std::vector<std::function<void()>> waiting_;
  uint64_t version_ = 0;
  KeySpaceId applicant_ = sysv::kDefaultSpace;
  uint64_t wanted_ = 0;
  // The next Watch waits while removed spaces give back the memory that the applicant needs.
  Time look_at_ = kNever;
  Time wait_until_;
  std::map<KeySpaceId, sysv::Bulletin::Entry> spaces_;
  std::vector<uint32_t> restored_pids_;
};

}  // namespace keyspan::agent
