// What every process of one recorded run agrees on: the objects, and which of them are recorded in full.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace history {

// A set holds three locks. Taking one also raises its ticket counter, which numbers its holders, and
// the witness, which counts the locks held.
inline constexpr int kLocks = 3;
inline constexpr int kWitness = kLocks;
inline constexpr int kTicketLow = kWitness + 1;
inline constexpr int kTicketHigh = kTicketLow + kLocks;
inline constexpr int kSemaphores = kTicketHigh + kLocks;
inline constexpr int kTicketCarry = 16384;
inline constexpr int kWitnessAtRest = 100;  // above 0, so that a second undo is not hidden by clamping
inline constexpr uint32_t kAllLocks = (1U << kLocks) - 1;

inline constexpr int kTypes = 4;
inline constexpr uint32_t kQueueBytes = 16384;

// Whether msgrcv with this msgtyp may take a message of this type.
inline bool selects(long selector, long type) {
  return selector == 0 || selector == type || type <= -selector;
}

inline constexpr uint32_t kRacedKeys = 6;

// The contended pages change every round, so that pages cool and a lost one does not end the contention.
inline constexpr uint32_t kRounds = 64;
inline constexpr uint32_t kHotPages = 4;
inline constexpr uint32_t kLitmusPages = 3;
inline constexpr uint32_t kPagesPerRound = kHotPages + kLitmusPages;
inline constexpr uint32_t kBeaconPage = kRounds * kPagesPerRound;
inline constexpr uint32_t kWordsPerPage = 512;

struct Plan {
  uint32_t nodes = 0;
  uint32_t workers_per_node = 6;  // every third one receives; the others lock, send and use pages
  uint32_t sets = 2000;
  uint32_t queues = 0;
  uint32_t message_words = 8;
  uint32_t sample = 1;  // one set, queue and uncontended page in this many is recorded in full
  uint32_t gates = 0;   // further sets, each held by one node for as long as it lives
  uint32_t cold_pages = 0;
  uint32_t shares = 1;  // threads that set up, and processes that audit
  uint32_t first_key = 0x4b530000;

  bool operator==(const Plan&) const = default;

  uint32_t workers() const { return nodes * workers_per_node; }
  uint32_t receivers_per_node() const { return workers_per_node / 3; }
  uint32_t mixers() const { return nodes * (workers_per_node - receivers_per_node()); }

  uint32_t message_bytes() const { return message_words * 8; }
  int queue_capacity() const { return static_cast<int>(kQueueBytes / message_bytes()); }

  uint32_t guarded_page(uint32_t set) const { return kBeaconPage + 1 + set; }
  uint32_t private_page(uint32_t worker) const { return guarded_page(sets) + worker; }
  uint32_t pages() const { return private_page(workers()); }

  // The last of each run, because the first objects are the busiest.
  bool sampled(uint32_t index) const { return index % sample == sample - 1; }
  bool watches_set(uint32_t set) const { return set >= sets || sampled(set); }
  bool watches_page(uint32_t page) const { return page <= kBeaconPage || sampled(page - guarded_page(0)); }
};

// What GETALL said about a set, in two words.
struct Snapshot {
  std::array<uint16_t, kLocks> locks{};
  uint16_t witness = 0;
  std::array<uint32_t, kLocks> tickets{};

  static constexpr int kTicketBits = 21;

  static Snapshot unpack(uint64_t values, uint64_t tickets) {
    Snapshot snapshot{.witness = static_cast<uint16_t>(values >> (16 * kLocks))};
    for (int lock = 0; lock < kLocks; ++lock) {
      snapshot.locks[lock] = values >> (16 * lock);
      snapshot.tickets[lock] = (tickets >> (kTicketBits * lock)) % (1U << kTicketBits);
    }
    return snapshot;
  }

  std::array<uint64_t, 2> pack() const {
    std::array<uint64_t, 2> words{uint64_t{witness} << (16 * kLocks), 0};
    for (int lock = 0; lock < kLocks; ++lock) {
      words[0] |= uint64_t{locks[lock]} << (16 * lock);
      words[1] |= uint64_t{tickets[lock]} << (kTicketBits * lock);
    }
    return words;
  }

  // Whether whole calls and single undos can lead here, while the caller holds the locks in `held`.
  bool possible(uint32_t held) const {
    int taken = 0;
    for (int lock = 0; lock < kLocks; ++lock) {
      if (locks[lock] > ((held >> lock & 1) != 0 ? 0 : 1)) return false;
      if (locks[lock] == 0 && tickets[lock] == 0) return false;
      taken += 1 - locks[lock];
    }
    return witness == kWitnessAtRest + taken;
  }
};

}  // namespace history
