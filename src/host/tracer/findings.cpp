#include "tracer/findings.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstdint>
#include <utility>

namespace keyspan::tracer {
namespace {

constexpr size_t kSlots = 16;
constexpr size_t kSlotSize = 1 << 20;

// The question and the answer follow.
struct SlotHeader {
  uint32_t question = 0;
  uint32_t answer = 0;
};

// Locks a question's slot. It never waits, since another tracer may be stopped.
class Slot {
 public:
  Slot(int file, std::string_view question, short lock)
      : file_(file),
        start_(static_cast<off_t>(std::hash<std::string_view>()(question) % kSlots * kSlotSize)),
        is_locked_(set_lock(lock)) {}
  Slot(const Slot&) = delete;
  ~Slot() { set_lock(F_UNLCK); }

  bool read(void* data, size_t size, size_t at) const {
    return is_locked_ && std::cmp_equal(pread(file_, data, size, start_ + at), size);
  }
  bool write(const void* data, size_t size, size_t at) const {
    return is_locked_ && std::cmp_equal(pwrite(file_, data, size, start_ + at), size);
  }

 private:
  bool set_lock(short type) const {
    const struct flock range{.l_type = type, .l_start = start_, .l_len = kSlotSize};
    return fcntl(file_, F_SETLK, &range) == 0;
  }

  const int file_;
  const off_t start_;
  const bool is_locked_;
};

}  // namespace

std::optional<std::string> Findings::find(std::string_view question) const {
  const Slot slot(file_, question, F_RDLCK);
  SlotHeader header;
  if (!slot.read(&header, sizeof header, 0) || header.question != question.size()) return std::nullopt;
  std::string both(header.question + header.answer, '\0');
  if (!slot.read(both.data(), both.size(), sizeof header) || !both.starts_with(question)) return std::nullopt;
  return both.substr(question.size());
}

// The slot is empty until all is written, so a tracer may die, or meet its job's `ulimit -f`, at any step.
void Findings::keep(std::string_view question, std::string_view answer) const {
  const SlotHeader none;
  const SlotHeader header{static_cast<uint32_t>(question.size()), static_cast<uint32_t>(answer.size())};
  if (sizeof header + question.size() + answer.size() > kSlotSize) return;
  const Slot slot(file_, question, F_WRLCK);
  if (slot.write(&none, sizeof none, 0) && slot.write(question.data(), question.size(), sizeof header) &&
      slot.write(answer.data(), answer.size(), sizeof header + question.size()))
    slot.write(&header, sizeof header, 0);
}

}  // namespace keyspan::tracer
