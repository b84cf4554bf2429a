#include "base/blocks.h"

#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <deque>
#include <map>
#include <mutex>
#include <utility>

#include "base/check.h"
#include "base/reserve.h"

namespace keyspan {
namespace {

constexpr size_t kPage = 4096;
constexpr size_t kRegion = size_t{16} << 20;

// Eight sizes for each doubling, so that blocks are reused. Each has a page to spare for a message's headers.
size_t capacity_for(size_t size) {
  const size_t whole = (std::max<size_t>(size, 1) - 1) / kPage;
  const size_t step = std::max<size_t>(std::bit_floor(whole) / 8, 1);
  return ((whole + step - 1) / step * step + 1) * kPage;
}

// Addresses are never joined, and seldom unmapped: most kernels charge nothing once their memory is released.
class Pool {
 public:
  char* take(size_t capacity) {
    const std::lock_guard lock(mutex_);
    FreeList& free_list = free_lists_[capacity];
    if (free_list.idle.empty() && free_list.released.empty()) return carve(capacity);
    if (!free_list.idle.empty()) idle_bytes_ -= capacity;
    std::deque<char*>& blocks = free_list.idle.empty() ? free_list.released : free_list.idle;
    char* block = blocks.back();
    blocks.pop_back();
    free_list.stale = std::min(free_list.stale, free_list.idle.size());
    return block;
  }

  void put(char* block, size_t capacity) {
    const std::lock_guard lock(mutex_);
    free_lists_.at(capacity).idle.push_back(block);
    idle_bytes_ += capacity;
  }

  size_t idle_bytes() {
    const std::lock_guard lock(mutex_);
    return idle_bytes_;
  }

  void release() {
    std::unique_lock lock(mutex_);
    for (auto& [capacity, free_list] : free_lists_) {
      while (free_list.stale > 0) {
        char* block = free_list.idle.front();
        free_list.idle.pop_front();
        --free_list.stale;
        idle_bytes_ -= capacity;
        lock.unlock();
        madvise(block, capacity, MADV_DONTNEED);
        lock.lock();
        free_list.released.push_back(block);
      }
      free_list.stale = free_list.idle.size();
    }
  }

  void unmap() {
    std::unique_lock lock(mutex_);
    for (auto& [capacity, free_list] : free_lists_) {
      while (!free_list.released.empty()) {
        char* block = free_list.released.back();
        free_list.released.pop_back();
        lock.unlock();
        const bool unmapped = munmap(block, capacity) == 0;
        lock.lock();
        if (!unmapped) return free_list.released.push_back(block);  // too many mappings
      }
    }
  }

 private:
  struct FreeList {
    std::deque<char*> idle;  // oldest first
    size_t stale = 0;        // how many of them have been idle since the last release
    std::deque<char*> released;
  };

  char* carve(size_t capacity) {
    if (capacity > room_) {
      room_ = std::max(capacity, kRegion);
      const auto map = [&] {
        return mmap(nullptr, room_, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
      };
      void* region = map();
      while (region == MAP_FAILED && draw_on_reserve()) region = map();
      KS_CHECK(region != MAP_FAILED);
      // Or cloning a warden would copy the page tables of every saved page, and commit their memory again.
      madvise(region, room_, MADV_DONTFORK);
      next_ = static_cast<char*>(region);
    }
    room_ -= capacity;
    return std::exchange(next_, next_ + capacity);
  }

  std::mutex mutex_;
  std::map<size_t, FreeList> free_lists_;  // by capacity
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
void unmap_released_blocks() { pool().unmap(); }

}  // namespace keyspan
