#include "programs/space_times.h"

#include <algorithm>

namespace keyspan::programs {

SpaceTimes::Entry& SpaceTimes::admit(sysv::KeySpaceId space, Time now) {
  if (now < full_until_) return others_;
  Entry entry{name_of_(space)};
  if (entry.name.empty()) return others_;
  // A space that was removed and made again has a new id, and goes on with the old counts.
  const auto namesake =
      std::ranges::find_if(spaces_, [&](const auto& each) { return each.second.name == entry.name; });
  if (namesake != spaces_.end()) {
    entry = std::move(spaces_.extract(namesake).mapped());
  } else if (spaces_.size() == kMostSpaces) {
    const auto idlest =
        std::ranges::min_element(spaces_, {}, [](const auto& each) { return each.second.last; });
    full_until_ = idlest->second.last + kKeptIdle;
    if (now < full_until_) return others_;
    spaces_.erase(idlest);
  }
  return spaces_[space] = std::move(entry);
}

void SpaceTimes::visit(const std::function<void(const std::string&, const Times&)>& visitor) const {
  for (const auto& [id, entry] : spaces_) visitor(entry.name, entry.times);
  if (others_.times != Times{}) visitor(others_.name, others_.times);
}

}  // namespace keyspan::programs
