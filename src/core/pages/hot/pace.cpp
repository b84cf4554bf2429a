#include "pages/hot/pace.h"

namespace keyspan::pages {
namespace {

// A fault continues a streak if it comes this soon after a remote execution, or after a fetch. That counts
// the time to wake the thread and the agent.
constexpr Duration kSoon = 250us;
constexpr Duration kSoonAfterFetch = 2ms;

constexpr unsigned kBurst = 12;

}  // namespace

// When a page is recalled, the thread may be in a critical section. A remote execution finishes that at once,
// where a fetch would leave all the others spinning while it waited behind them.
bool Pace::on_fault(const Fault& fault, Time now) {
  if (now - ended_ >= (fetched_ ? kSoonAfterFetch : kSoon)) streak_ /= 2;
  const bool fetches = streak_ == kBurst && (!fetched_ || fault.access > *fetched_);
  fetched_ = fetches ? std::optional(fault.access) : std::nullopt;
  return fetches;
}

// The page would be no use to a thread that waits for another.
void Pace::on_result(const RemoteExecResult& result, Time now) {
  ended_ = now;
  waiting_since_ = result.effect.waiting ? result.waiting_since : std::nullopt;
  if (result.waiting_since || result.awaited) {
    streak_ = 0;
  } else {
    streak_ = result.effect.looping ? kBurst : std::min(streak_ + 1, kBurst);
  }
}

}  // namespace keyspan::pages
