#include "sysv/client/undo_queue.h"

namespace keyspan::sysv {

std::optional<UndoQueue::Entry> UndoQueue::pop() {
  if (waiting_.empty() || commands_ >= kMostUnderWay) return std::nullopt;
  Entry oldest = std::move(waiting_.front());
  waiting_.pop_front();
  commands_ += under_way_[oldest.end.call] = oldest.homes.size();
  return oldest;
}

void UndoQueue::confirm(CallId end) {
  if (const auto counted = under_way_.extract(end)) commands_ -= counted.mapped();
}

void UndoQueue::age() {
  under_way_.clear();
  commands_ = 0;
}

}  // namespace keyspan::sysv
