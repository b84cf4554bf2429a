#include "pages/policy/pace.h"

namespace keyspan::pages {
namespace {

// A remote execution that comes this soon after the last continues a streak.
constexpr Duration kSoon = 250us;

// A thread's work is measured to within this in one remote execution of ten, and is overstated by much more
// in most. So it is eager if, now and then, it seems to have done next to nothing.
constexpr Duration kError = 7us;
constexpr unsigned kHaste = 32;  // later remote executions that one such sign outweighs
constexpr unsigned kMostHaste = 4 * kHaste;

// A streak of this many earns a turn, and fewer the next.
constexpr unsigned kBurst = 12;
constexpr unsigned kToGoOn = 2;
constexpr Duration kLongestPause = 800us;  // counting the time to wake the thread and the agent
constexpr Duration kLongestTurn = 2ms;

// A thread that looks at one word this many times more is waiting, and the page would be no use to it.
constexpr unsigned kWaiting = 4;

}  // namespace

// Long enough to be worth the move, on a slow network too.
Duration Pace::turn_length() const { return std::max(2 * hold_, std::min(quickest_ / 2, kLongestTurn)); }

bool Pace::is_eager() const { return haste_ > kHaste; }

void Pace::note_use(unsigned place) { used_[uses_++ % kRemembered] = place; }

std::optional<Pace::Turn> Pace::on_fault(const Fault& fault, Time now) {
  away_ = now - ended_;
  cut_short_ |= now < ended_;
  if (away_ >= kLongestPause || streak_ < kBurst || !is_eager()) return std::nullopt;
  streak_ = kBurst - kToGoOn;
  const unsigned place = place_of(fault.page);
  note_use(place);
  if (fault.access == Access::Write) written_.front() |= PageSet::of(place);
  PageSet used;
  for (size_t i = 0; i < std::min(uses_, kRemembered); ++i) used |= PageSet::of(used_[i]);
  PageSet written;
  for (const PageSet& pages : written_) written |= pages;
  return Turn{used - written, used & written, turn_length()};
}

void Pace::on_turn(Time now) {
  had_turn_ = true;
  cut_short_ = false;
  ended_ = now + turn_length();
}

// A thread that soon met a page it could not use has had little chance to write the others.
void Pace::on_turn_over(const PageSet& changed) {
  const ptrdiff_t ageing = cut_short_ ? 1 : kAges / 2;
  std::fill(written_.begin(), std::shift_right(written_.begin(), written_.end(), ageing), PageSet());
  written_.front() = changed;
}

bool Pace::on_remote_exec(PageIndex page, size_t offset, Duration worked, Time now) {
  const bool same_word = place_of(page) == place_ && offset == offset_;
  looks_ = same_word && !changed_ ? looks_ + 1 : 0;
  place_ = place_of(page);
  offset_ = offset;
  began_ = now;

  // The remote execution after a turn finishes what the turn's end cut short, such as a critical section.
  const bool resumes = std::exchange(had_turn_, false) && away_ < kLongestPause + turn_length();
  const Duration work = std::min({away_, worked, kSoon});
  const bool hasty = !resumes && work < kError + turn_length() / (3 * (1 + rivals_));
  haste_ = hasty ? std::min(haste_ + kHaste, kMostHaste) : haste_ - std::min(haste_, 1U);
  if (!resumes) streak_ = work < kSoon && looks_ < kWaiting ? std::min(streak_ + 1, kBurst) : streak_ / 2;
  if (streak_ == 0) {
    uses_ = 0;
    forget_writes();
  }
  note_use(place_);
  return (work < kSoon || resumes) && is_eager();
}

void Pace::on_result(const RemoteExecResult& result, Time now) {
  ended_ = now;
  quickest_ = std::min(quickest_, now - began_);
  rivals_ = result.rivals > 0 ? result.rivals : rivals_ * 3 / 4;
  changed_ = result.effect.changed;
  if (result.effect.stored) written_.front() |= PageSet::of(place_);
  if (!result.effect.looping) return;
  streak_ = kBurst;
  haste_ = kMostHaste;
}

}  // namespace keyspan::pages
