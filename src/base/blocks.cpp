#include "base/blocks.h"

#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <deque>
#include <map>
#include <mutex>
#include <utility>

#include "base/check.h"

namespace keyspan {
namespace {

constexpr size_t kPage = 4096;
constexpr size_t kRegion = size_t{64} << 20;

// Eight sizes for each doubling, so that blocks are reused. Each has a page to spare for a message's headers.
size_t capacity_for(size_t size) {
  const size_t whole = (std::max<size_t>(size, 1) - 1) / kPage;
  const size_t step = std::max<size_t>(std::bit_floor(whole) / 8, 1);
  return ((whole + step - 1) / step * step + 1) * kPage;
}

// Addresses are never unmapped or joined: they cost nothing once their memory is released.
class Pool {
 public:
  char* take(size_t capacity) {
    const std::lock_guard lock(mutex_);
    Shelf& shelf = shelves_[capacity];
    if (shelf.idle.empty() && shelf.released.empty()) return carve(capacity);
    if (!shelf.idle.empty()) idle_bytes_ -= capacity;
    std::deque<char*>& blocks = shelf.idle.empty() ? shelf.released : shelf.idle;
    char* block = blocks.back();
    blocks.pop_back();
    shelf.stale = std::min(shelf.stale, shelf.idle.size());
    return block;
  }

  void put(char* block, size_t capacity) {
    const std::lock_guard lock(mutex_);
    shelves_.at(capacity).idle.push_back(block);
    idle_bytes_ += capacity;
  }

  size_t idle_bytes() {
    const std::lock_guard lock(mutex_);
    return idle_bytes_;
  }

  void release() {
    std::unique_lock lock(mutex_);
    for (auto& [capacity, shelf] : shelves_) {
      while (shelf.stale > 0) {
        char* block = shelf.idle.front();
        shelf.idle.pop_front();
        --shelf.stale;
        idle_bytes_ -= capacity;
        lock.unlock();
        madvise(block, capacity, MADV_DONTNEED);
        lock.lock();
        shelf.released.push_back(block);
      }
      shelf.stale = shelf.idle.size();
    }
  }

 private:
  struct Shelf {
    std::deque<char*> idle;  // oldest first
    size_t stale = 0;        // how many of them have been idle since the last release
    std::deque<char*> released;
  };

  char* carve(size_t capacity) {
    if (capacity > room_) {
      room_ = std::max(capacity, kRegion);
      void* region = mmap(nullptr, room_, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
      KS_CHECK(region != MAP_FAILED);
      // Or cloning a warden would copy the page tables of every saved page.
      madvise(region, room_, MADV_WIPEONFORK);
      next_ = static_cast<char*>(region);
    }
    room_ -= capacity;
    return std::exchange(next_, next_ + capacity);
  }

  std::mutex mutex_;
  std::map<size_t, Shelf> shelves_;  // by capacity
  size_t idle_bytes_ = 0;
  char* next_ = nullptr;
  size_t room_ = 0;
};

// Never destroyed, since a block may outlive main().
Pool& pool() {
  static Pool& only = *new Pool;
  return only;
}

}  // namespace

Block allocate_block(size_t size) {
  const size_t capacity = capacity_for(size);
  return {pool().take(capacity), [capacity](char* block) { pool().put(block, capacity); }};
}

Bytes share(Block block, size_t size) {
  const absl::string_view bytes(block.get(), size);
  return absl::MakeCordFromExternal(bytes, [kept = std::move(block)] {});
}

size_t idle_block_bytes() { return pool().idle_bytes(); }
void release_idle_blocks() { pool().release(); }

}  // namespace keyspan
