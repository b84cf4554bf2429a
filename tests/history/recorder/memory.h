// One process's recorded accesses to shared memory. Every word counts up by one with each write, so a
// value says which write it came from.
#pragma once

#include <map>
#include <optional>

#include "history/recorder/journal.h"

namespace history {

void create_segments(const Plan& plan);

struct Word {
  uint32_t page = 0;
  uint32_t index = 0;

  auto operator<=>(const Word&) const = default;
};

// An access that gets SIGBUS is recorded, and returns nothing.
class Memory {
 public:
  explicit Memory(Journal& journal);

  std::optional<uint64_t> load(Word word);
  void increment(Word word);  // atomic

  // A plain store of the next value, to a word that no other process writes.
  void store_own(Word word);
  // A plain load and store, by the holder of the word's lock.
  void update(Word word);

  // Two plain accesses with no fence between them, to watched words.
  void load_both(Word first, Word second);
  void store_both_own(Word first, Word second);

  // Reads a cold page and checks its contents.
  void probe(uint32_t page);

 private:
  uint64_t* address(Word word) const;
  Record& begin(Kind kind, Word word, uint64_t value = 0);
  void store(Word word, uint64_t value);
  bool knows(Word word) { return known_.contains(word) || load(word); }

  Journal& journal_;
  const Plan plan_;
  uint64_t* words_;
  uint64_t* cold_ = nullptr;
  std::map<Word, uint64_t> known_;  // the latest value read or written
};

}  // namespace history
