#include "bench/hot_patterns.h"

#include <immintrin.h>
#include <sys/sem.h>

#include <array>
#include <atomic>
#include <numeric>
#include <span>
#include <utility>

#include "bench/check.h"

namespace keyspan::bench {
namespace {

using std::memory_order_acquire;
using std::memory_order_relaxed;
using std::memory_order_release;
using Word = std::atomic_ref<uint64_t>;

// Remembers the highest value seen in each page, which must never go back.
class Watermarks {
 public:
  void see(size_t page, uint64_t value) {
    expect(value >= seen_[page], "a count never goes back");
    seen_[page] = value;
  }

 private:
  std::array<uint64_t, kHotPages> seen_{};
};

// Progress counters side by side. A reader looks at one of them.
class Counters : public Pattern {
 public:
  Counters(Run& run, Pages pages) : run_(run), pages_(pages), slots_(run.team.size()) {
    if (slots_ > Page::kWords) throw std::invalid_argument("this pattern takes at most 512 processes");
  }

  void write(size_t page) override {
    const Word mine(pages_[page].words[run_.team.rank()]);
    const uint64_t before = mine.load(memory_order_relaxed);
    mine.store(before + 1, memory_order_relaxed);
    expect(before == written_[page]++, "a counter holds its owner's last store");
  }

  void read(size_t page) override {
    const size_t slot = run_.random() % slots_;
    const uint64_t value = Word(pages_[page].words[slot]).load(memory_order_relaxed);
    expect(value >= std::exchange(seen_[page].words[slot], value), "a counter never goes back");
  }

  uint64_t writes_in(size_t page) override { return sum(page); }

 protected:
  uint64_t sum(size_t page) {
    uint64_t total = 0;
    for (uint64_t& word : std::span(pages_[page].words, slots_))
      total += Word(word).load(memory_order_relaxed);
    return total;
  }

 private:
  Run& run_;
  Pages pages_;
  size_t slots_;
  std::array<uint64_t, kHotPages> written_{};
  std::array<Page, kHotPages> seen_{};
};

// A status table: everyone polls all of it, and now and then updates its own row.
class Table final : public Counters {
 public:
  using Counters::Counters;
  unsigned write_odds() const override { return 8; }
  void read(size_t page) override { totals_.see(page, sum(page)); }

 private:
  Watermarks totals_;
};

class Tickets final : public Pattern {
 public:
  explicit Tickets(Pages pages) : pages_(pages) {}

  void write(size_t page) override {
    const uint64_t ticket = Word(pages_[page].words[0]).fetch_add(1);
    next_.see(page, ticket);
    next_.see(page, ticket + 1);
    drawn_ += fingerprint(ticket * kHotPages + page);
  }
  void read(size_t page) override { next_.see(page, writes_in(page)); }
  uint64_t writes_in(size_t page) override { return Word(pages_[page].words[0]).load(); }

  // Each ticket was drawn exactly once.
  uint64_t imbalance(const std::vector<uint64_t>& writes) const override {
    uint64_t issued = 0;
    for (size_t page = 0; page < writes.size(); ++page) {
      for (uint64_t ticket = 0; ticket < writes[page]; ++ticket)
        issued += fingerprint(ticket * kHotPages + page);
    }
    return drawn_ - issued;
  }

 private:
  Pages pages_;
  Watermarks next_;
  uint64_t drawn_ = 0;
};

// A test-and-test-and-set lock, beside the two words that it keeps equal.
class SpinLock final : public Pattern {
 public:
  explicit SpinLock(Pages pages) : pages_(pages) {}

  void write(size_t page) override { add(page, 1); }
  void read(size_t page) override { add(page, 0); }
  uint64_t writes_in(size_t page) override { return pages_[page].words[8]; }

 private:
  void add(size_t page, uint64_t amount) {
    uint64_t* words = pages_[page].words;
    const Word lock(words[0]);
    while (lock.load(memory_order_relaxed) != 0 || lock.exchange(1, memory_order_acquire) != 0) _mm_pause();
    const uint64_t first = words[8];
    const uint64_t second = words[16];
    if (amount != 0) {
      words[8] = first + amount;
      words[16] = second + amount;
    }
    lock.store(0, memory_order_release);
    expect(first == second, "a spin lock has one holder");
    counts_.see(page, first);
  }

  Pages pages_;
  Watermarks counts_;
};

// Writers make the sequence odd, rewrite four words and make it even. Readers retry if it moved.
class Seqlock final : public Pattern {
 public:
  explicit Seqlock(Pages pages) : pages_(pages) {}

  unsigned write_odds() const override { return 8; }

  void write(size_t page) override {
    uint64_t* words = pages_[page].words;
    const Word sequence(words[0]);
    uint64_t even = sequence.load(memory_order_relaxed) & ~uint64_t{1};
    for (; !sequence.compare_exchange_weak(even, even + 1); even &= ~uint64_t{1}) _mm_pause();
    for (size_t i = 1; i <= kFields; ++i) Word(words[i]).store((even + 2) * i, memory_order_release);
    sequence.store(even + 2, memory_order_release);
  }

  void read(size_t page) override {
    uint64_t* words = pages_[page].words;
    for (const Word sequence(words[0]);; _mm_pause()) {
      const uint64_t before = sequence.load(memory_order_acquire);
      uint64_t difference = 0;
      for (size_t i = 1; i <= kFields; ++i)
        difference |= Word(words[i]).load(memory_order_acquire) ^ before * i;
      if (before % 2 != 0 || sequence.load(memory_order_relaxed) != before) continue;
      expect(difference == 0, "a seqlock's reader sees one version");
      return versions_.see(page, before);
    }
  }

  uint64_t writes_in(size_t page) override { return pages_[page].words[0] / 2; }

 private:
  static constexpr size_t kFields = 4;

  Pages pages_;
  Watermarks versions_;
};

// A private page is added to a shared one, under a semaphore.
class Sums final : public Pattern {
 public:
  Sums(Pages pages, int semaphores) : pages_(pages), semaphores_(semaphores) {
    std::iota(std::begin(addend_.words), std::end(addend_.words), 1);
  }

  void lock(size_t page) override { change(page, -1); }
  void unlock(size_t page) override { change(page, 1); }

  void write(size_t page) override {
    for (size_t i = 0; i < Page::kWords; ++i) pages_[page].words[i] += addend_.words[i];
  }
  void read(size_t page) override { counts_.see(page, writes_in(page)); }

  uint64_t writes_in(size_t page) override {
    const uint64_t count = pages_[page].words[0];
    uint64_t difference = 0;
    for (size_t i = 0; i < Page::kWords; ++i) difference |= pages_[page].words[i] ^ count * addend_.words[i];
    expect(difference == 0, "a page under a semaphore holds whole sums");
    return count;
  }

 private:
  void change(size_t page, short amount) const {
    sembuf operation{static_cast<unsigned short>(page), amount, SEM_UNDO};
    checked(semop(semaphores_, &operation, 1), "semop");
  }

  Page addend_;
  Pages pages_;
  int semaphores_;
  Watermarks counts_;
};

}  // namespace

std::unique_ptr<Pattern> make_pattern(const std::string& name, Run& run, Pages pages, int semaphores) {
  if (name == "counters") return std::make_unique<Counters>(run, pages);
  if (name == "table") return std::make_unique<Table>(run, pages);
  if (name == "tickets") return std::make_unique<Tickets>(pages);
  if (name == "spin-lock") return std::make_unique<SpinLock>(pages);
  if (name == "seqlock") return std::make_unique<Seqlock>(pages);
  if (name == "sums") return std::make_unique<Sums>(pages, semaphores);
  throw std::invalid_argument("--pattern must be counters, table, tickets, spin-lock, seqlock or sums");
}

}  // namespace keyspan::bench
