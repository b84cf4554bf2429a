#include "programs/section.h"

namespace keyspan::programs {

bool SectionOdds::take_chance(uint64_t lock) {
  credit_ = std::min(credit_ + 1, kMostCredit);
  const auto found = locks_.find(lock);
  if (found == locks_.end()) return credit_ >= kPrice;
  Record& record = found->second;
  return record.ran || (record.back_off.take_chance() && credit_ >= kPrice);
}

void SectionOdds::note(uint64_t lock, bool ran) {
  if (locks_.size() == kMostLocks) locks_.clear();
  Record& record = locks_[lock];
  record.ran = ran;
  ran ? record.back_off.on_hit() : record.back_off.on_miss();
  if (!ran) credit_ -= std::min(credit_, kPrice);
}

}  // namespace keyspan::programs
