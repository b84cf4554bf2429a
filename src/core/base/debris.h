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

  // glibc's fast bins would save up the small blocks of every piece, and merge them all in one later call.
  Debris() : outer_(std::exchange(current_, this)) { mallopt(M_MXFAST, 0); }
  Debris(const Debris&) = delete;
  Debris& operator=(const Debris&) = delete;
  ~Debris() { current_ = outer_; }

  template <class Container>
  static void leave(Container& container) {
    if (current_ == nullptr || container.size() <= kPiece) return;
    current_->heaps_.emplace_back([rest = std::move(container)]() mutable {
      rest.erase(rest.begin(), std::next(rest.begin(), std::min<size_t>(rest.size(), kPiece)));
      return rest.empty();
    });
  }

  bool empty() const { return heaps_.empty(); }

  void free_a_piece() {
    if (!heaps_.empty() && heaps_.front()()) heaps_.pop_front();
  }

 private:
  static inline thread_local Debris* current_ = nullptr;

  Debris* outer_;
  std::deque<std::function<bool()>> heaps_;  // each frees a piece, and says whether it was the last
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
