#include "agent/memory_watch.h"

#include <fcntl.h>
#include <malloc.h>
#include <spdlog/spdlog.h>

#include <cinttypes>
#include <cstdio>

#include "base/blocks.h"
#include "os/memory_limit.h"

namespace keyspan::agent {
namespace {

// Memory grows only as fast as the agent works, and a reading costs as much as a call.
constexpr Duration kWorkBetweenReadings = 10ms;
constexpr Duration kReadingPeriod = 200ms;
constexpr Duration kReviewPeriod = 1s;
constexpr double kDefaultShare = 0.75;  // the rest is for the machine's programs
constexpr int64_t kLeastReserve = 128 << 20;

}  // namespace

MemoryWatch::MemoryWatch(os::EventLoop& loop, node::Node& node, pager::Pager& pager, int64_t configured)
    : loop_(loop),
      node_(node),
      pager_(pager),
      configured_(configured),
      statm_(os::must(open("/proc/self/statm", O_RDONLY | O_CLOEXEC), "cannot watch the agent's memory")),
      cgroup_limit_(os::cgroup_limit()),
      reading_{.limit = read_limit()},
      worker_(loop, 1) {
  spdlog::info("memory budget: {} MB", reading_.limit >> 20);
  poll(loop.clock().now());
}

int64_t MemoryWatch::read_limit() const {
  return configured_ == 0 ? os::memory_limit(kDefaultShare) : std::min(configured_, os::memory_limit(1));
}

MemoryWatch::Use MemoryWatch::read_use() const {
  std::array<char, 128> text{};
  os::must(pread(statm_.get(), text.data(), text.size() - 1, 0), "cannot read the agent's memory use");
  int64_t size = 0;
  int64_t resident = 0;
  int64_t of_files = 0;
  std::sscanf(text.data(), "%" SCNd64 " %" SCNd64 " %" SCNd64, &size, &resident, &of_files);
  return {.mapped_pages = size, .heap = (resident - of_files) * static_cast<int64_t>(pages::kPageSize)};
}

void MemoryWatch::poll(Time now) {
  if (now < read_at_ && loop_.time_awake() < read_when_awake_) return;
  read_when_awake_ = loop_.time_awake() + kWorkBetweenReadings;
  read_at_ = now + kReadingPeriod;
  reading_.at = now;
  const Use use = read_use();
  reading_.heap = use.heap;
  reading_.idle = static_cast<int64_t>(idle_block_bytes());
  if (std::exchange(mapped_pages_, use.mapped_pages) != use.mapped_pages || now >= replenish_at_) {
    replenish_at_ = now + kReadingPeriod;
    const auto reserve = reserve_.replenish(std::max(kLeastReserve, reading_.limit / 16));
    if (reserve && !reading_.last_reserve) spdlog::warn("the kernel refuses this agent more memory");
    reading_.last_reserve = reserve;
  }
  // Only a cgroup charges the agent for its programs' page tables, so they first take what that allows beyond
  // the budget.
  const int64_t beyond = std::max<int64_t>(cgroup_limit_ - reading_.limit, 0);
  const int64_t tables = pager_.limit_page_tables(beyond + node_.budget().most_page_tables());
  reading_.page_tables = std::max<int64_t>(tables - beyond, 0);
  node_.on_memory_reading(reading_);
  if (now >= review_at_) review(now);
}

// What is slow happens on the worker: an operator may change a limit, and freed memory may have to be given
// back before the heap's size means anything.
void MemoryWatch::review(Time now) {
  const replication::Budget& budget = node_.budget();
  const bool rationing = budget.rationing().any();
  if (!std::exchange(rationing_, rationing) && rationing) {
    spdlog::warn("memory is short: objects take {} MB here, and their largest users may add no more",
                 budget.used() >> 20);
  }
  const bool refusing = node_.shards().copies_refused() > 0;
  if (!std::exchange(refusing_copies_, refusing) && refusing)
    spdlog::error("no memory for more shard copies: add a node, or remove objects");

  const bool refused = reading_.last_reserve.has_value();
  const bool trim = refused || reading_.heap - reading_.idle - budget.used() > reading_.limit / 8;
  const auto limits = std::make_shared<std::pair<int64_t, int64_t>>();
  review_at_ = kNever;
  worker_.run(
      [this, refused, trim, limits] {
        if (refused) unmap_released_blocks();
        if (trim) malloc_trim(0);
        *limits = {read_limit(), os::cgroup_limit()};
      },
      [this, limits, next = now + kReviewPeriod] {
        std::tie(reading_.limit, cgroup_limit_) = *limits;
        review_at_ = next;
      });
}

}  // namespace keyspan::agent
