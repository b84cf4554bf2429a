#include "x86/lookahead/regions.h"

#include <absl/container/flat_hash_map.h>

#include <cstdlib>

namespace keyspan::x86::ahead {

// A private mapping of a file shows others' changes to it, so only programs and libraries count as steady.
std::vector<Region> parse_regions(const std::string& maps, bool alone) {
  using Kind = Region::Kind;
  using FileId = std::pair<uint64_t, uint64_t>;  // its device and inode
  struct File {
    uint64_t start = 0;
    bool has_code = false;
  };

  absl::flat_hash_map<FileId, File> files;
  std::vector<Region> regions;
  std::vector<FileId> ids;
  for (size_t line = 0, end = 0; (end = maps.find('\n', line)) != std::string::npos; line = end + 1) {
    char* at = nullptr;
    Region region{.start = std::strtoull(&maps[line], &at, 16)};
    region.end = std::strtoull(at + 1, &at, 16);
    const std::string_view modes(at + 1, 4);
    const uint64_t offset = std::strtoull(at + 5, &at, 16);
    uint64_t device = std::strtoull(at, &at, 16) << 32;
    device |= std::strtoull(at + 1, &at, 16);
    File& file = files[ids.emplace_back(device, std::strtoull(at, &at, 10))];
    if (offset == 0) file.start = region.start;
    file.has_code |= modes[2] == 'x' || ids.back().second == 0;
    region.file_start = file.start;
    region.writable = modes[1] == 'w';
    // The kernel keeps changing the clock's pages, though they look private and read-only.
    const bool is_clock = std::string_view(at, &maps[end] - at).find("[vvar") != std::string_view::npos;
    if (modes[0] == 'r' && modes[3] == 'p' && !is_clock)
      region.kind = alone || !region.writable ? Kind::Steady : Kind::Unsteady;
    regions.push_back(region);
  }
  for (size_t i = 0; i < regions.size(); ++i) {
    if (regions[i].kind == Kind::Steady && !files[ids[i]].has_code) regions[i].kind = Kind::Unsteady;
  }
  return regions;
}

}  // namespace keyspan::x86::ahead
