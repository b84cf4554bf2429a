#pragma once

// Freeing millions of elements takes seconds, and a node that is silent for so long is suspected.

#include <malloc.h>

#include <algorithm>
#include <deque>
#include <functional>
#include <iterator>
#include <utility>

namespace keyspan {

// While one exists, it takes over the contents of the large Piecemeal containers that its thread destroys.
class Debris {
 public:
  static constexpr size_t kPiece = 1024;  // elements

  using Heaps = std::deque<std::function<bool()>>;  // each frees a piece, and says whether it was the last

  // Takes them over in the same way on a thread that works for another, which then adopts them.
  class Gathering {
   public:
    explicit Gathering(Heaps& heaps) : outer_(std::exchange(current_, &heaps)) {}
    Gathering(const Gathering&) = delete;
    Gathering& operator=(const Gathering&) = delete;
    ~Gathering() { current_ = outer_; }

   private:
    Heaps* outer_;
  };

  // glibc's fast bins would save up the small blocks of every piece, and merge them all in one later call.
  Debris() { mallopt(M_MXFAST, 0); }

  template <class Container>
  static void leave(Container& container) {
    if (current_ == nullptr || container.size() <= kPiece) return;
    current_->emplace_back([rest = std::move(container)]() mutable {
      rest.erase(rest.begin(), std::next(rest.begin(), std::min<size_t>(rest.size(), kPiece)));
      return rest.empty();
    });
  }

  static void adopt(Heaps& heaps) {
    if (current_ != nullptr) std::ranges::move(heaps, std::back_inserter(*current_));
    heaps.clear();
  }

  bool empty() const { return heaps_.empty(); }

  void free_a_piece() {
    if (!heaps_.empty() && heaps_.front()()) heaps_.pop_front();
  }

 private:
  static inline thread_local Heaps* current_ = nullptr;

  Heaps heaps_;
  Gathering gathering_{heaps_};
};

// A container that may grow too large to be freed at once.
template <class Container>
struct Piecemeal : Container {
  Piecemeal() = default;
  Piecemeal(const Piecemeal&) = default;
  Piecemeal(Piecemeal&&) noexcept = default;
  Piecemeal& operator=(const Piecemeal&) = default;
  Piecemeal& operator=(Piecemeal&&) noexcept = default;
  ~Piecemeal() { Debris::leave<Container>(*this); }

  Container& contents() { return *this; }
};

}  // namespace keyspan
