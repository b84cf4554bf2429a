#include "agent/loss_watch.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

namespace keyspan::agent {
namespace {

constexpr Duration kInspectionPatience = 1s;

// Each look asks every page shard, and pages can stay lost for days.
constexpr Duration kFirstLookPause = 2s;
constexpr Duration kLastLookPause = 30s;

uint64_t count_endings(const ClusterMap& map) {
  return map.last_incarnation - std::ranges::count_if(map.members, [](const auto& entry) {
           return entry.second.incarnation != kNoIncarnation;
         });
}

}  // namespace

void LossWatch::on_map_changed() {
  if (!orphans_.is_in_charge()) {
    endings_ = lost_pages_ = 0;
    look_at_ = kNever;
  } else if (const uint64_t endings = count_endings(node_.map());
             std::exchange(endings_, endings) != endings) {
    pause_ = kFirstLookPause;
    look_at_ = std::max(clock_.now(), looked_at_ + kInspectionPatience);
  }
}

void LossWatch::poll(Time now) {
  if (now < look_at_) return;
  looked_at_ = now;
  look_at_ = now + pause_;
  if (node_.caller() == nullptr) return;
  pause_ = std::min(2 * pause_, kLastLookPause);
  node_.cache().inspect(kInspectionPatience, [this, endings = endings_](const pages::Report& report) {
    if (endings == endings_) on_report(report);
  });
}

void LossWatch::on_report(const pages::Report& report) {
  const bool is_whole = report.silent_shards == 0;
  if (is_whole && report.lost_pages == 0) look_at_ = kNever;
  if (report.lost_pages > lost_pages_) {
    std::set<std::string> writers;
    for (const pages::LostPages& pages : report.lost) {
      const Member* writer = node_.map().find(pages.writer.node);
      writers.insert(writer != nullptr ? writer->name : "a former node");
    }
    spdlog::error("{} page(s) of shared memory are lost, which {} had not saved; see `keyspan status`",
                  report.lost_pages, fmt::join(writers, " and "));
  } else if (!is_whole) {
    return;
  } else if (report.lost_pages == 0 && lost_pages_ > 0) {
    spdlog::info("no page is lost any more");
  }
  lost_pages_ = report.lost_pages;
}

}  // namespace keyspan::agent
