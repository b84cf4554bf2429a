#include "os/memory_reserve.h"

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <mutex>
#include <new>

namespace keyspan::os {
namespace {

constexpr int64_t kPiece = 4 << 20;
constexpr int64_t kMostPieces = 128;
constexpr int64_t kRoomLeft = 4 * kPiece;

// Nothing allocates while it holds the mutex.
struct Pieces {
  std::mutex mutex;
  std::array<void*, kMostPieces> mapped{};
  int64_t count = 0;
};
Pieces pieces;

void* map(size_t size) {
  return mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
}

bool has_room(size_t size) {
  void* trial = map(size);
  return trial != MAP_FAILED && munmap(trial, size) == 0;
}

bool release_piece(int64_t keep = 0) {
  const std::lock_guard lock(pieces.mutex);
  if (pieces.count <= keep) return false;
  --pieces.count;
  return munmap(pieces.mapped[pieces.count], kPiece) == 0;
}

void on_allocation_failure() {
  if (!release_piece()) throw std::bad_alloc();
}

}  // namespace

MemoryReserve::MemoryReserve() : previous_handler_(std::set_new_handler(on_allocation_failure)) {}

MemoryReserve::~MemoryReserve() {
  std::set_new_handler(previous_handler_);
  while (release_piece()) continue;
}

std::optional<int64_t> MemoryReserve::replenish(int64_t bytes) {
  const int64_t wanted = std::min(bytes / kPiece, kMostPieces);
  while (release_piece(wanted)) continue;
  while (!has_room(kRoomLeft) && release_piece()) continue;
  const std::lock_guard lock(pieces.mutex);
  while (pieces.count < wanted && has_room(kRoomLeft + kPiece)) {
    void* piece = map(kPiece);
    if (piece == MAP_FAILED) break;
    madvise(piece, kPiece, MADV_DONTFORK);
    pieces.mapped[pieces.count++] = piece;
  }
  return pieces.count < wanted ? std::optional(pieces.count * kPiece) : std::nullopt;
}

}  // namespace keyspan::os
