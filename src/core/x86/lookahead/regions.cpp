#include "x86/lookahead/regions.h"

#include <absl/container/flat_hash_map.h>

#include <cstdlib>

namespace keyspan::x86::ahead {

// Memory is steady only if it is of a kind that is known to be: a program's or a library's file, generated
// code, or the variables of a thread that is alone. Being private is not enough. A data file shows others'
// changes, and the kernel keeps its clock in pages that look private and read-only.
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
    file.has_code |= modes[2] == 'x';
    if (ids.back().second != 0) region.file_start = file.start;
    region.writable = modes[1] == 'w';
    if (modes[0] == 'r' && modes[3] == 'p' && (ids.back().second != 0 || region.writable || modes[2] == 'x'))
      region.kind = alone || !region.writable ? Kind::Steady : Kind::Unsteady;
    regions.push_back(region);
  }
  for (size_t i = 0; i < regions.size(); ++i) {
    if (regions[i].kind == Kind::Steady && ids[i].second != 0 && !files[ids[i]].has_code)
      regions[i].kind = Kind::Unsteady;
  }
  return regions;
}

}  // namespace keyspan::x86::ahead
