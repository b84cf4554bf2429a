// What no single home can answer: totals and listings.

#include <sys/shm.h>

#include "sysv/client/caller.h"
#include "sysv/named_semaphore.h"
#include "sysv/rules.h"

namespace keyspan::sysv {

void Caller::answer_info(CallId call, const Control& control, KeySpaceId space) {
  const auto [topic, is_new] = info_calls_.try_emplace({control.kind, control.command == SHM_INFO, space});
  topic->second.emplace_back(call, control);
  if (is_new) survey_for_info(topic->first);
}

void Caller::list_semaphores(CallId call, const Credentials& who, int32_t first) {
  const Survey survey{.call = ++last_id_,
                      .kind = Kind::Segment,
                      .space = who.space,
                      .lists_semaphores = std::pair(who.uid, first)};
  gatherer_.survey(survey, [this, call](const std::vector<Tally>& tallies) {
    std::vector<int32_t> ids;
    for (const Tally& tally : tallies) std::ranges::copy(tally.semaphores, std::back_inserter(ids));
    const auto count = std::min<int64_t>(std::ssize(ids), kMostListedSemaphores);
    std::ranges::partial_sort(ids, ids.begin() + count);
    finish(call, {count, copy_bytes(ids.data(), count * sizeof(int32_t)), {}});
  });
}

// The homes name the segments, since the pages of a removed one are freed only later.
void Caller::survey_for_info(const InfoTopic& topic) {
  const auto calls = std::exchange(info_calls_.at(topic), {});
  if (calls.empty()) return static_cast<void>(info_calls_.erase(topic));
  const auto [kind, lists_segments, space] = topic;
  gatherer_.survey_one_moment(
      {++last_id_, kind, lists_segments, false, space}, [this, topic, calls](std::vector<Tally> tallies) {
        std::vector<SegmentInfo> segments;
        for (const Tally& tally : tallies) std::ranges::copy(tally.segments, std::back_inserter(segments));
        count_resident(segments, [this, topic, calls, tallies = std::move(tallies)](uint64_t pages) {
          // IPC_INFO has no totals, and its highest index still leads to every object that is left.
          const bool is_whole = tallies.size() == settings_.object_shards;
          for (const auto& [call, control] : calls) {
            const bool is_known = is_whole || control.command == IPC_INFO;
            finish(call, is_known ? info(control, settings_.limits, tallies, pages) : Result{-EIO, {}, {}});
          }
          survey_for_info(topic);
        });
      });
}

void Caller::count_resident(const std::vector<SegmentInfo>& segments, std::function<void(uint64_t)> done) {
  if (segments.empty()) return done(0);
  pages_.count_resident(segments, [alive = std::weak_ptr(alive_), done = std::move(done)](uint64_t pages) {
    if (!alive.expired()) done(pages);
  });
}

void Caller::inspect(std::function<void(Listing)> done, const Scope& scope,
                     const std::vector<ShardId>& shards) {
  gatherer_.inspect({++last_id_, {}, scope}, shards, std::move(done));
}

void Caller::inspect_in_parts(const Scope& scope, std::function<void(const Listing&)> take,
                              std::function<void()> done) {
  const auto take_part = [take = std::move(take)](const Listing& part, const std::function<void()>& next) {
    take(part);
    next();
  };
  gatherer_.inspect_in_parts({++last_id_, {}, scope}, take_part, std::move(done));
}

}  // namespace keyspan::sysv
