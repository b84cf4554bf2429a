#include "sysv/file_keys.h"

#include <algorithm>
#include <array>
#include <cerrno>

namespace keyspan::sysv {
namespace {

using Reach = Sighting::Reach;

constexpr uint32_t kPlaces = 256;

uint32_t first_place(uint64_t inode) { return (inode & 0xffff) * kPlaces; }

std::array<uint64_t, 4> names_of(const Sighting& sighting) {
  return {sighting.source, sighting.mount_point, sighting.path_on_server, sighting.path};
}

bool known_and_equal(uint64_t one, uint64_t other) { return one != 0 && one == other; }

}  // namespace

FileKeys::Match FileKeys::compare(const File& file, NodeId from, const Sighting& sighting) {
  const Sighting& first = file.first;
  if (first.inode != sighting.inode) return Match::None;
  const auto view = file.views.find(from);
  const bool same_node = view != file.views.end();
  const bool same_device = same_node && view->second.device == sighting.device;
  if (same_device && known_and_equal(view->second.born, sighting.born)) return Match::View;
  for (const uint64_t name : names_of(sighting)) {
    if (std::ranges::count(file.names, name) != 0) return Match::Name;
  }
  const bool both_local = first.reach == Reach::Local && sighting.reach == Reach::Local;
  if (same_node ? !same_device : both_local) return Match::None;
  if (both_local && file.roamed) return Match::None;  // the times on record may be another machine's
  if (known_and_equal(first.born, sighting.born) || known_and_equal(first.changed, sighting.changed))
    return Match::Time;
  if (both_local) return Match::InodeReused;
  const bool differs = (first.born != 0 && sighting.born != 0) ||
                       (first.reach == Reach::Named && sighting.reach == Reach::Named) ||
                       (first.leaf != 0 && sighting.leaf != 0 && first.leaf != sighting.leaf);
  return differs ? Match::None : Match::Doubt;
}

int FileKeys::resolve(NodeId from, const Sighting& sighting) {
  const uint32_t start = first_place(sighting.inode);
  Match best = Match::None;
  uint32_t place = 0;
  for (auto at = files_.lower_bound(start); at != files_.end() && at->first < start + kPlaces; ++at) {
    if (const Match match = compare(at->second, from, sighting); match > best) {
      best = match;
      place = at->first;
    }
  }
  if (best == Match::Doubt) return -ENOTUNIQ;
  if (best == Match::None) place = make_room(sighting.inode);

  File& file = files_[place];
  if (best <= Match::InodeReused) file = {.first = sighting};
  file.first.changed = sighting.changed;
  file.roamed |= !file.views.empty() && !file.views.contains(from);
  if (file.views.size() == kMaxViews && !file.views.contains(from)) file.views.erase(file.views.begin());
  if (file.views.empty() || sighting.reach == Reach::Local)
    file.views[from] = {sighting.device, sighting.born};
  file.last_use = ++uses_;
  for (const uint64_t name : names_of(sighting)) {
    if (name == 0) continue;
    std::erase(file.names, name);
    file.names.insert(file.names.begin(), name);
  }
  file.names.resize(std::min(file.names.size(), kMaxNames));
  return static_cast<int>(place % kPlaces);
}

// The search starts from the rest of the inode number, so a forgotten file is likely to get its key again.
uint32_t FileKeys::make_room(uint64_t inode) {
  if (files_.size() >= kMaxFiles) forget_oldest(files_.begin(), files_.end());
  const uint32_t start = first_place(inode);
  const auto begin = files_.lower_bound(start);
  const auto end = files_.lower_bound(start + kPlaces);
  if (std::distance(begin, end) == kPlaces) forget_oldest(begin, end);
  uint8_t bits = 0;
  for (uint64_t rest = inode >> 16; rest != 0; rest >>= 8) bits ^= rest;
  while (files_.contains(start + bits)) ++bits;
  return start + bits;
}

void FileKeys::forget_oldest(Files::iterator begin, Files::iterator end) {
  files_.erase(std::min_element(begin, end, [](const auto& one, const auto& other) {
    return one.second.last_use < other.second.last_use;
  }));
}

}  // namespace keyspan::sysv
