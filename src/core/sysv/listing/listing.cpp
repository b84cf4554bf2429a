#include "sysv/listing/listing.h"

namespace keyspan::sysv {

using View = Scope::View;

bool Lister::owns(const Header& header) const {
  return scope_.user == 0 || header.uid == scope_.user || header.cuid == scope_.user;
}

bool Lister::may_want(const Header& header, Kind kind, bool has_sleepers) const {
  if (!spaces_.contains(header.space)) return false;
  if (scope_.view == View::Sleepers) return has_sleepers;
  return owns(header) && (scope_.view != View::Segments || kind == Kind::Segment);
}

void Lister::add(ObjectStatus object, int64_t footprint) {
  const bool is_foreign = !owns(object.header);
  if (is_foreign) {
    std::erase_if(object.sleepers, [&](const SleeperStatus& sleeper) { return sleeper.uid != scope_.user; });
    if (object.sleepers.empty()) return;
    for (SleeperStatus& sleeper : object.sleepers) {
      sleeper.last_pid = 0;
      sleeper.holders = 0;
    }
    object.header.calls = 0;
  }
  object.footprint = footprint;
  object.sleeper_count = object.sleepers.size();
  if (scope_.view == View::Outlines) object.sleepers.clear();
  if (auto* set = std::get_if<SetStatus>(&object.detail)) {
    if (is_foreign || object.sleepers.empty()) set->holders.clear();
    count_ += set->holders.size();
  }
  count_ += 1 + object.sleepers.size();
  objects_.push_back(std::move(object));
}

}  // namespace keyspan::sysv
