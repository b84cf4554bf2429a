#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

#include "base/fields.h"

namespace keyspan::pages {

// An extent is the most that one message carries: 1 MB.
inline constexpr unsigned kExtentPages = 256;

// Some of the pages of one extent, by their place in it.
class PageSet {
 public:
  // The pages from `first` up to, but without, `end`.
  static PageSet span(unsigned first, unsigned end) {
    PageSet set;
    for (unsigned i = 0; i < kWords; ++i) set.words_[i] = below(end, i) & ~below(first, i);
    return set;
  }
  static PageSet of(unsigned page) { return span(page, page + 1); }
  static PageSet all() { return span(0, kExtentPages); }

  bool has(unsigned page) const { return ((words_[page / 64] >> (page % 64)) & 1) != 0; }
  bool any() const { return *this != PageSet(); }
  bool none() const { return !any(); }
  bool covers(const PageSet& other) const { return (other - *this).none(); }

  unsigned count() const {
    unsigned total = 0;
    for (uint64_t word : words_) total += std::popcount(word);
    return total;
  }

  // How many members come before `page`.
  unsigned rank(unsigned page) const { return (*this & span(0, page)).count(); }

  // The first member at or after `page`, or kExtentPages.
  unsigned next(unsigned page) const {
    for (unsigned i = page / 64; i < kWords; ++i) {
      if (uint64_t rest = words_[i] & ~below(page, i)) return i * 64 + std::countr_zero(rest);
    }
    return kExtentPages;
  }

  // The bounds of the run of members that holds `page`.
  unsigned run_end(unsigned page) const { return (all() - *this).next(page); }
  unsigned run_start(unsigned page) const {
    for (unsigned i = page / 64 + 1; i-- > 0;) {
      if (uint64_t gaps = ~words_[i] & below(page, i))
        return i * 64 + static_cast<unsigned>(std::bit_width(gaps));
    }
    return 0;
  }

  // The pages that follow members.
  PageSet successors() const {
    PageSet set;
    for (unsigned i = 0; i < kWords; ++i) set.words_[i] = words_[i] << 1 | (i == 0 ? 0 : words_[i - 1] >> 63);
    return set;
  }

  PageSet run_around(unsigned page) const { return span(run_start(page), run_end(page)); }

  unsigned runs() const { return (*this - successors()).count(); }

  // The runs of at most `widest` other pages that lie between members, and wholly in `among`.
  PageSet gaps(unsigned widest, const PageSet& among) const {
    PageSet found;
    (all() - *this).for_each_run([&](unsigned first, unsigned end) {
      if (first > 0 && end < kExtentPages && end - first <= widest && among.covers(span(first, end)))
        found |= span(first, end);
    });
    return found;
  }

  template <class Visit>
  void for_each(Visit visit) const {
    for (unsigned i = 0; i < kWords; ++i) {
      for (uint64_t rest = words_[i]; rest != 0; rest &= rest - 1) visit(i * 64 + std::countr_zero(rest));
    }
  }

  template <class Test>
  PageSet where(Test test) const {
    PageSet chosen;
    for_each([&](unsigned page) { chosen.words_[page / 64] |= uint64_t{test(page)} << (page % 64); });
    return chosen;
  }

  // Calls visit(first, end) for each run of members, in order.
  template <class Visit>
  void for_each_run(Visit visit) const {
    for (unsigned first = next(0); first < kExtentPages;) {
      unsigned end = run_end(first);
      visit(first, end);
      first = next(end);
    }
  }

  PageSet& operator|=(const PageSet& other) {
    for (unsigned i = 0; i < kWords; ++i) words_[i] |= other.words_[i];
    return *this;
  }
  PageSet& operator&=(const PageSet& other) {
    for (unsigned i = 0; i < kWords; ++i) words_[i] &= other.words_[i];
    return *this;
  }
  PageSet& operator-=(const PageSet& other) {
    for (unsigned i = 0; i < kWords; ++i) words_[i] &= ~other.words_[i];
    return *this;
  }
  friend PageSet operator|(PageSet left, const PageSet& right) { return left |= right; }
  friend PageSet operator&(PageSet left, const PageSet& right) { return left &= right; }
  friend PageSet operator-(PageSet left, const PageSet& right) { return left -= right; }
  bool operator==(const PageSet&) const = default;

  KS_FIELDS(words_)

 private:
  static constexpr unsigned kWords = kExtentPages / 64;

  // The bits of one word that stand for pages before `page`.
  static uint64_t below(unsigned page, unsigned word) {
    unsigned bits = page - std::min(page, word * 64);
    return bits >= 64 ? ~uint64_t{0} : (uint64_t{1} << bits) - 1;
  }

  std::array<uint64_t, kWords> words_{};
};

}  // namespace keyspan::pages
