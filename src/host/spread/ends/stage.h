#pragma once

#include <map>
#include <vector>

#include "abi/move.h"
#include "spread/channel.h"

namespace keyspan::spread {

inline constexpr uint64_t kEndOfMemory = 0x7fff'ffff'f000;
inline constexpr size_t kMostAreas = 4096;

// A forked child's own pages, in the runner's memory from kStage on. The runner's child inherits them. The
// runner is root and the image is its user's word, so this opens no file, and checks every address.
//
// The first fill makes it a template. A process that is forked from that can fill it once more, for another
// child. It then changes only the pages that differ, so the rest stay shared.
class Stage {
 public:
  static constexpr uint64_t kScriptSize = 1 << 20;  // the restorer has so much at kStage

  // The anonymous memory that holds an area's pages.
  struct Place {
    uint64_t start = 0;               // 0 if the area has none
    std::vector<uint64_t> own_pages;  // of a file's area, by their distance from its start
    bool is_templates = false;        // so it has another child's pages until they are replaced
  };

  // Fetches the pages. Throws if the image is malformed, memory is short or the origin gives up.
  void fill(const Image& image, Channel& channel);

  bool is_template() const { return is_template_; }
  const Place& place_of(size_t area) const { return places_.at(area); }

  // Unused addresses for an area, from which whole page tables can be moved to its own.
  uint64_t reserve(const Area& area);

  // Maps anonymous memory of the area's kind there.
  uint64_t map(const Area& area, int access);

  // Whether a child of fork gets the pages.
  void set_inherited(bool is_inherited) const;

  void clear();

 private:
  // An anonymous area of the template's child, with room for the same area of a later one to have grown.
  struct Kept {
    Area extent;
    uint64_t place = 0;  // of its start
    std::map<uint64_t, Digest> chunks;
  };

  Place keep(const Area& area);
  Place reuse(const Area& area, std::vector<HeldChunk>& held);
  uint64_t take_pages(uint64_t from, const Image& image, Channel& channel);
  void store(const Chunk& chunk, const Image& image);

  std::vector<Place> places_;
  std::map<size_t, Kept> kept_;  // by the area's index
  uint64_t used_ = kScriptSize;
  bool is_template_ = false;
};

}  // namespace keyspan::spread
