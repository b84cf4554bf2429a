#pragma once

// The node's cache of device numbers: a file that the agent writes and every shim maps. Needs no C++ runtime.

#include <array>
#include <atomic>
#include <bit>
#include <cstdint>
#include <optional>

#include "sysv/files/sighting.h"

namespace keyspan::devices {

inline constexpr char kTableName[] = "devices";  // in the node's run folder

// The kernel soon uses a device number again, but never a mount's unique id. The agent cannot check what a
// program says of those, so one user's word reaches no other.
struct Name {
  uint64_t mount = 0;  // or 0: whichever mount of the device was asked about last
  uint32_t device = 0;
  uint32_t user = 0;

  bool operator==(const Name&) const = default;
};

// What programs are told of a mounted file system.
struct Place {
  uint32_t number = 0;  // its st_dev on every node
  sysv::Sighting::Reach reach = sysv::Sighting::Reach::Local;
  bool doubtful = false;      // another node may have it under another number
  bool has_folder = false;    // its source is SERVER:/FOLDER
  bool provisional = false;   // the cluster's numbers are lost for now, so ask again
  bool exported = false;      // it is local, and this machine serves a part of it by NFS
  uint32_t point_length = 0;  // of the mount point's path
  uint32_t machine = 0;       // differs for each boot
  // A PathHash of what is at the mount point. 0 for a local one that the whole machine has there.
  uint64_t path_on_server = 0;
};

class Table {
 public:
  std::optional<Place> find(const Name& name) const {
    for (const Line& line : sets_[set_of(name)]) {
      const uint64_t version = line.version.load(std::memory_order_acquire);
      Words words;
      for (size_t i = 0; i < words.size(); ++i) words[i] = line.words[i].load(std::memory_order_acquire);
      const auto entry = std::bit_cast<Entry>(words);
      if (entry.name == name && version % 2 == 0 && version == line.version.load()) return entry.place;
    }
    return std::nullopt;
  }

  // Whether any program of the user has been given a doubtful number. Users 4,096 apart share the answer.
  bool has_doubts(uint32_t user) const { return doubts_[user % kUsers]; }

  // For the one writer. May push another entry out.
  void put(const Name& name, const Place& place) {
    if (place.doubtful) doubts_[name.user % kUsers] = true;
    Line* chosen = &sets_[set_of(name)][++turn_ % kWays];
    for (Line& line : sets_[set_of(name)]) {
      if (std::bit_cast<Name>(std::array{line.words[0].load(), line.words[1].load()}) == name) chosen = &line;
    }
    const auto words = std::bit_cast<Words>(Entry{name, place});
    ++chosen->version;
    for (size_t i = 0; i < words.size(); ++i) chosen->words[i] = words[i];
    ++chosen->version;
  }

 private:
  static constexpr int kSetBits = 9;
  static constexpr size_t kWays = 8;
  static constexpr size_t kUsers = 4096;

  struct Entry {
    Name name;
    Place place;
  };
  using Words = std::array<uint64_t, sizeof(Entry) / sizeof(uint64_t)>;

  struct alignas(64) Line {
    std::atomic<uint64_t> version;  // odd while it is written
    std::atomic<uint64_t> words[std::tuple_size_v<Words>];
  };

  static size_t set_of(const Name& name) {
    constexpr uint64_t kSpread = 0x9e3779b97f4a7c15;
    return ((name.mount * kSpread + name.device) * kSpread + name.user) * kSpread >> (64 - kSetBits);
  }

  Line sets_[1 << kSetBits][kWays];
  std::atomic<bool> doubts_[kUsers];
  uint64_t turn_;
};

}  // namespace keyspan::devices
