#include "pages/hot/walks.h"

#include <algorithm>

namespace keyspan::pages {
namespace {

constexpr int kShortestWalk = 3;  // steps: fewer may only go through the fields of a record

}  // namespace

// A thread that computes for longer than it waits would have lost the page again by its next access.
bool Walks::on_fault(const Fault& fault, Time now) {
  auto& [walks, faulted, answered] = threads_[fault.thread];
  if (now - answered > answered - std::exchange(faulted, now)) walks.clear();

  const std::pair page(fault.segment, fault.page);
  auto* walk = std::ranges::find(walks, page, &Walk::page);
  if (walk == walks.end()) {
    if (walks.size() == kMostArrays) walks.erase(walks.begin());
    walks.push_back({page, fault.offset});
    return false;
  }
  const int step = fault.offset - std::exchange(walk->offset, fault.offset);
  if (step > 0) walk->steps = std::max(walk->steps, 0) + 1;
  if (step < 0) walk->steps = std::min(walk->steps, 0) - 1;
  return step != 0 && std::abs(walk->steps) >= kShortestWalk;
}

void Walks::on_answer(uint32_t thread, Time now) {
  if (const auto found = threads_.find(thread); found != threads_.end()) found->second.answered = now;
}

}  // namespace keyspan::pages
