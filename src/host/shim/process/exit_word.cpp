#include "shim/process/exit_word.h"

#include <linux/futex.h>

#include <atomic>
#include <ctime>
#include <utility>

#include "shim/runtime/bad_pointers.h"
#include "shim/runtime/own_area.h"

namespace keyspan::shim {
namespace {

constexpr uint64_t kPage = 4096;
constexpr uint64_t kPagesInFile = uint64_t{1} << 34;
constexpr long kWordOffset = -32;  // glibc's

// At the start of the second page. glibc links its entries both ways.
struct Entry {
  void* previous;
  robust_list link;
  robust_list_head own_head;  // for a thread that has no list
};

// The lowest bit marks a priority-inheriting mutex.
robust_list* after(const robust_list& link) {
  return reinterpret_cast<robust_list*>(reinterpret_cast<uintptr_t>(link.next) & ~uintptr_t{1});
}

bool contains(const robust_list_head& head, uintptr_t address) {
  const robust_list* link = after(head.list);
  for (int i = 0; i < ROBUST_LIST_LIMIT && link != &head.list; ++i, link = after(*link)) {
    if (reinterpret_cast<uintptr_t>(link) == address) return true;
  }
  return false;
}

void register_empty(robust_list_head& head) {
  head = {{&head.list}, kWordOffset, nullptr};
  marked(SYS_set_robust_list, &head, sizeof(head));
}

// A page that one thread has read would hold no other.
long unused_offset() {
  timespec now{};
  raw(SYS_clock_gettime, CLOCK_MONOTONIC, &now);
  return static_cast<long>((now.tv_sec * 1'000'000'000 + now.tv_nsec) % kPagesInFile * kPage);
}

}  // namespace

void ExitWord::arm(int file) {
  if (file >= 0 && !may_have_own_filter()) link(file);
}

bool ExitWord::map(int file) {
  unmap();
  const long start = map_own(2 * kPage, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS);
  if (failed(start)) return false;
  pages_ = start;
  if (failed(raw(SYS_mmap, start, kPage, PROT_READ, MAP_PRIVATE | MAP_FIXED, file, unused_offset())))
    return false;
  raw(SYS_madvise, start, kPage, MADV_RANDOM);  // a wait for read-ahead would not hold a killed thread
  raw(SYS_madvise, start, kPage, MADV_DONTDUMP);
  return true;
}

// The thread may be locking its first robust mutex meanwhile. It then either links that to this entry, or
// drops this entry. Its list stays whole in both cases.
bool ExitWord::arm_other(int32_t tid, int file) {
  robust_list_head* head = nullptr;
  size_t size = 0;
  if (file < 0 || may_have_own_filter() || marked(SYS_get_robust_list, tid, &head, &size) != 0 ||
      head == nullptr || head->futex_offset != kWordOffset || after(head->list) != &head->list || !map(file))
    return false;
  auto* entry = reinterpret_cast<Entry*>(pages_ + kPage);
  robust_list* none = &head->list;
  *entry = {.previous = head, .link = {none}};
  return std::atomic_ref(head->list.next).compare_exchange_strong(none, &entry->link);
}

void ExitWord::link(int file) {
  robust_list_head* head = nullptr;
  size_t size = 0;
  if (marked(SYS_get_robust_list, 0, &head, &size) != 0) return;
  if (head != nullptr && (head->futex_offset != kWordOffset || head->list_op_pending != nullptr ||
                          contains(*head, pages_ + kPage + offsetof(Entry, link))))
    return;
  if (!map(file)) return;
  auto* entry = reinterpret_cast<Entry*>(pages_ + kPage);
  if (head == nullptr) {
    head = &entry->own_head;
    register_empty(*head);
  }
  entry->previous = head;
  entry->link = head->list;
  if (robust_list* first = after(head->list); first != &head->list) first[-1].next = &entry->link;
  head->list.next = &entry->link;
}

void ExitWord::unmap() {
  if (pages_ != 0) raw(SYS_munmap, std::exchange(pages_, 0), 2 * kPage);
}

void prepare_for_thread() {
  static robust_list_head first_threads;
  robust_list_head* head = nullptr;
  size_t size = 0;
  if (raw(SYS_gettid) == raw(SYS_getpid) && marked(SYS_get_robust_list, 0, &head, &size) == 0 &&
      head == nullptr)
    register_empty(first_threads);
}

}  // namespace keyspan::shim
