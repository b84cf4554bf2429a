#include "sysv/files/file_keys.h"

#include <algorithm>
#include <array>
#include <bitset>
#include <cerrno>

namespace keyspan::sysv {
namespace {

using Reach = Sighting::Reach;

// A private file system's paths mean nothing to others.
std::array<uint64_t, 3> names_of(const Sighting& sighting) {
  if (sighting.reach == Reach::Private) return {sighting.number};
  return {sighting.reach == Reach::Local ? 0 : sighting.number, sighting.path_on_server, sighting.path};
}

bool known_and_equal(uint64_t one, uint64_t other) { return one != 0 && one == other; }

}  // namespace

FileKeys::Match FileKeys::compare(const File& file, NodeId from, const Sighting& sighting) {
  const Sighting& first = file.first;
  if (first.inode != sighting.inode) return Match::None;
  if (first.reach == Reach::Private || sighting.reach == Reach::Private)
    return first.number == sighting.number ? Match::Name : Match::None;
  // Under any node's name, since a machine's agent may have restarted.
  for (const auto& [node, view] : file.views) {
    if (view.device == sighting.device && known_and_equal(view.born, sighting.born)) return Match::View;
  }
  for (const uint64_t name : names_of(sighting)) {
    if (std::ranges::count(file.names, name) != 0) return Match::Name;
  }
  const auto view = file.views.find(from);
  const bool same_node = view != file.views.end();
  const bool same_device =
      same_node && view->second.device == sighting.device && first.number == sighting.number;
  const bool both_local = first.reach == Reach::Local && sighting.reach == Reach::Local;
  if (same_node ? !same_device : both_local) return Match::None;
  if (both_local && file.roamed) return Match::None;  // the times on record may be another machine's
  if (known_and_equal(first.born, sighting.born) || known_and_equal(first.changed, sighting.changed))
    return Match::Time;
  if (both_local) return Match::InodeReused;
  // A server whose number its clients share.
  if (first.number == sighting.number) return Match::Name;
  const bool differs = (first.born != 0 && sighting.born != 0) ||
                       (first.reach == Reach::Named && sighting.reach == Reach::Named) ||
                       (first.leaf != 0 && sighting.leaf != 0 && first.leaf != sighting.leaf);
  return differs ? Match::None : Match::Doubt;
}

int FileKeys::resolve(NodeId from, const Sighting& sighting) {
  std::vector<File> none;
  const auto found = files_.find(static_cast<uint16_t>(sighting.inode));
  std::vector<File>& alike = found != files_.end() ? found->second : none;
  Match best = Match::None;
  File* known = nullptr;
  for (File& file : alike) {
    if (const Match match = compare(file, from, sighting); match > best) {
      best = match;
      known = &file;
    }
  }
  if (best == Match::Doubt) return -ENOTUNIQ;
  if (known == nullptr && count_ == kMaxFiles)
    return sighting.doubtful != 0 ? -ENOSPC : static_cast<uint8_t>(sighting.number);
  const uint8_t bits = known != nullptr ? known->bits : choose_bits(alike, sighting);
  if (sighting.path == 0) return bits;

  if (known == nullptr) {
    known = &files_[static_cast<uint16_t>(sighting.inode)].emplace_back();
    ++count_;
  }
  if (best <= Match::InodeReused) *known = {.bits = bits, .first = sighting};
  learn(*known, from, sighting);
  return bits;
}

void FileKeys::save_to(std::vector<snapshot::Record>& records) const {
  for (const auto& [bits, alike] : files_) {
    for (const File& file : alike) {
      const Sighting& first = file.first;
      snapshot::File saved{file.bits,  first.inode,   first.number, static_cast<uint32_t>(first.reach),
                           first.born, first.changed, first.leaf,   file.roamed,
                           {},         file.names};
      for (const auto& [node, view] : file.views) saved.views.push_back({node, view.device, view.born});
      records.emplace_back(std::move(saved));
    }
  }
}

void FileKeys::restore(const snapshot::File& saved) {
  if (count_ == kMaxFiles || saved.views.size() > kMaxViews || saved.names.size() > kMaxNames) return;
  std::vector<File>& alike = files_[static_cast<uint16_t>(saved.inode)];
  const auto clashes = [&](const File& file) {
    const bool same_inode = file.first.inode == saved.inode;
    return file.first.number == saved.number ? same_inode : file.bits == saved.bits;
  };
  if (std::ranges::any_of(alike, clashes)) return;
  File& file = alike.emplace_back(File{.bits = saved.bits, .roamed = saved.roamed, .names = saved.names});
  file.first = {.inode = saved.inode,
                .number = saved.number,
                .reach = static_cast<Reach>(saved.reach),
                .born = saved.born,
                .changed = saved.changed,
                .leaf = saved.leaf};
  for (const auto& [node, device, born] : saved.views) file.views[node] = {device, born};
  ++count_;
}

// Two inode numbers of one file system share a key in Linux too. So do some of over 256 file systems.
uint8_t FileKeys::choose_bits(const std::vector<File>& alike, const Sighting& sighting) {
  std::bitset<256> taken;
  for (const File& file : alike) {
    if (file.first.number != sighting.number || file.first.inode == sighting.inode) taken.set(file.bits);
  }
  auto bits = static_cast<uint8_t>(sighting.number);
  while (!taken.all() && taken.test(bits)) ++bits;
  return bits;
}

void FileKeys::learn(File& file, NodeId from, const Sighting& sighting) {
  file.first.changed = sighting.changed;
  file.roamed |= !file.views.empty() && !file.views.contains(from);
  if (file.views.empty() || sighting.reach == Reach::Local) {
    absl::erase_if(file.views, [&](const auto& view) { return view.second.device == sighting.device; });
    if (file.views.size() == kMaxViews && !file.views.contains(from)) file.views.erase(file.views.begin());
    file.views[from] = {sighting.device, sighting.born};
  }
  for (const uint64_t name : names_of(sighting)) {
    if (name != 0 && file.names.size() < kMaxNames && std::ranges::count(file.names, name) == 0)
      file.names.push_back(name);
  }
}

}  // namespace keyspan::sysv
