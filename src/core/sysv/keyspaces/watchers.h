#pragma once

#include <absl/container/btree_map.h>

#include "sysv/objects/step_context.h"

namespace keyspan::sysv {

// The nodes that follow the SpaceDirectory's bulletins. Each keeps a Watch open, which the next bulletin
// answers, and confirms that bulletin with its next Watch.
class Watchers {
 public:
  explicit Watchers(uint64_t first_version = 1) : version_(first_version) {}

  void watch(const Call& call) {
    const auto& watch = std::get<SpaceCall>(call.request);
    watchers_[call.from] = {call.id, watch.number, watch.room};
  }
  void expel(const Origin& node) { watchers_.erase(node); }

  // The bulletin has changed.
  void outdate() { ++version_; }

  void answer(absl::FunctionRef<Bytes(uint64_t version)> bulletin, const StepContext& context) {
    std::optional<Bytes> text;
    for (auto& [node, watcher] : watchers_) {
      if (watcher.open == 0 || watcher.heard == version_) continue;
      if (!text) text = bulletin(version_);
      context.tell(node, std::exchange(watcher.open, 0), Done{.data = *text});
    }
  }

  bool have_all_heard(const absl::btree_set<Origin>& excused) const {
    return std::ranges::all_of(watchers_, [&](const auto& each) {
      return each.second.heard == version_ || excused.contains(each.first);
    });
  }

  // The largest quota for Bulletin::applicant that all who have heard can hold.
  uint64_t room() const {
    uint64_t least = UINT64_MAX;
    for (const auto& [node, watcher] : watchers_) {
      if (watcher.heard == version_) least = std::min(least, watcher.room);
    }
    return least;
  }

  KS_FIELDS(version_, watchers_)

 private:
  struct Watcher {
    CallId open = 0;
    uint64_t heard = 0;
    uint64_t room = 0;

    KS_FIELDS(open, heard, room)
  };

  uint64_t version_;
  absl::btree_map<Origin, Watcher> watchers_;
};

}  // namespace keyspan::sysv
