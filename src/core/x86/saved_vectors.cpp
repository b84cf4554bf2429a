#include "x86/saved_vectors.h"

#include <cpuid.h>
#include <immintrin.h>

#include <algorithm>
#include <cstring>

namespace keyspan::x86 {
namespace {

constexpr size_t kMxcsr = 24;
constexpr unsigned kSse = 1;  // its component
constexpr unsigned kMasks = 5;
constexpr size_t kInUse = 512;  // the byte with a bit for each component that is not all zeros

// One component of the area holds the same slice of 16 registers.
struct Slice {
  unsigned component = 0;
  unsigned first_register = 0;
  size_t first_byte = 0;
  size_t size = 0;
  size_t offset = 0;

  bool holds(unsigned number) const { return number - first_register < 16; }
  size_t offset_of(unsigned number) const { return offset + (number - first_register) * size; }
};

size_t ask_processor(unsigned component) {
  unsigned size = 0;
  unsigned answer = 0;
  unsigned unused = 0;
  __get_cpuid_count(0xd, component, &size, &answer, &unused, &unused);
  return answer;
}

[[gnu::target("xsave")]] std::vector<Slice> find_slices() {
  std::vector<Slice> found{{kSse, 0, 0, 16, 160}};
  for (Slice slice : {Slice{2, 0, 16, 16}, Slice{6, 0, 32, 32}, Slice{7, 16, 0, 64}}) {
    slice.offset = ask_processor(slice.component);
    if (slice.offset != 0 && (_xgetbv(0) >> slice.component & 1) != 0) found.push_back(slice);
  }
  return found;
}

// CPUID is slow in a virtual machine.
const std::vector<Slice>& slices() {
  static const std::vector<Slice> all = find_slices();
  return all;
}

[[gnu::target("xsave")]] size_t find_masks() {
  return (_xgetbv(0) >> kMasks & 1) != 0 ? ask_processor(kMasks) : 0;
}

// Where they lie, or 0 if the machine has none.
size_t masks_offset() {
  static const size_t offset = find_masks();
  return offset;
}

}  // namespace

size_t SavedVectors::size() {
  static const size_t size = ask_processor(0);
  return size;
}

Vector SavedVectors::get(unsigned number) const {
  Vector value{};
  for (const Slice& slice : slices()) {
    if (slice.holds(number))
      std::copy_n(&area_[slice.offset_of(number)], slice.size, &value[slice.first_byte]);
  }
  return value;
}

uint64_t SavedVectors::mask(unsigned number) const {
  uint64_t value = 0;
  if (masks_offset() != 0)
    std::memcpy(&value, &area_[masks_offset() + number * sizeof(value)], sizeof(value));
  return value;
}

void SavedVectors::set_mask(unsigned number, uint64_t value) {
  if (masks_offset() == 0 || value == mask(number)) return;
  std::memcpy(&area_[masks_offset() + number * sizeof(value)], &value, sizeof(value));
  area_[kInUse] |= 1U << kMasks;
}

uint16_t SavedVectors::control_word() const { return area_[0] | area_[1] << 8; }

uint32_t SavedVectors::mxcsr() const {
  uint32_t value = 0;
  std::memcpy(&value, &area_[kMxcsr], sizeof(value));
  return value;
}

void SavedVectors::set_mxcsr(uint32_t value) {
  if (value == mxcsr()) return;
  std::memcpy(&area_[kMxcsr], &value, sizeof(value));
  area_[kInUse] |= 1U << kSse;
}

// A component that is marked as in use for no reason would slow the thread's SSE code.
void SavedVectors::set(unsigned number, const Vector& value) {
  for (const Slice& slice : slices()) {
    if (!slice.holds(number)) continue;
    const std::span bytes(&value[slice.first_byte], slice.size);
    if (std::ranges::equal(bytes, area_.subspan(slice.offset_of(number), slice.size))) continue;
    std::ranges::copy(bytes, &area_[slice.offset_of(number)]);
    area_[kInUse] |= 1U << slice.component;
    const auto is_zero = [](uint8_t byte) { return byte == 0; };
    if (slice.component != kSse && std::ranges::all_of(area_.subspan(slice.offset, 16 * slice.size), is_zero))
      area_[kInUse] &= ~(1U << slice.component);
  }
}

}  // namespace keyspan::x86
