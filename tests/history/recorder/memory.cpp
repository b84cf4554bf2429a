#include "history/recorder/memory.h"

#include <sys/shm.h>

#include <csetjmp>
#include <system_error>

#include "history/recorder/shares.h"

namespace history {
namespace {

constexpr size_t kPageBytes = size_t{kWordsPerPage} * 8;
constexpr size_t kSpacing = 5;  // pages in use lie this far apart, to reach more page shards

key_t words_key(const Plan& plan) { return plan.first_key; }
key_t cold_key(const Plan& plan) { return plan.first_key + 1; }

uint64_t* attach(key_t key, size_t pages, int flags) {
  const int id = shmget(key, pages * kPageBytes, flags | 0600);
  void* base = id < 0 ? nullptr : shmat(id, nullptr, 0);
  if (id < 0 || reinterpret_cast<intptr_t>(base) == -1) {
    throw std::system_error(errno, std::generic_category(),
                            "cannot attach a segment (run `setup` once, with the same options)");
  }
  return static_cast<uint64_t*>(base);
}

sigjmp_buf after_bus_error;
volatile sig_atomic_t accessing = 0;

void on_bus_error(int /*signal*/) {
  if (accessing == 0) std::abort();
  siglongjmp(after_bus_error, 1);
}

// Returns 0 or kBusError.
template <class Access>
int attempt(Access access) {
  if (sigsetjmp(after_bus_error, 0) != 0) {
    accessing = 0;
    return kBusError;
  }
  accessing = 1;
  access();
  accessing = 0;
  return 0;
}

uint64_t plain_load(const volatile uint64_t* word) { return *word; }
void plain_store(volatile uint64_t* word, uint64_t value) { *word = value; }

}  // namespace

void create_segments(const Plan& plan) {
  uint64_t* words = attach(words_key(plan), plan.pages() * kSpacing, IPC_CREAT | IPC_EXCL);
  for_each_in_shares(plan, plan.pages(),
                     [&](size_t page) { words[(page * kSpacing + 1) * kWordsPerPage - 1] = 1; });
  shmdt(words);
  if (plan.cold_pages == 0) return;
  uint64_t* cold = attach(cold_key(plan), plan.cold_pages, IPC_CREAT | IPC_EXCL);
  for (size_t i = 0; i < size_t{plan.cold_pages} * kWordsPerPage; ++i) cold[i] = fingerprint(i + 1);
  shmdt(cold);
}

Memory::Memory(Journal& journal)
    : journal_(journal),
      plan_(journal.header().plan),
      words_(attach(words_key(plan_), plan_.pages() * kSpacing, 0)) {
  struct sigaction action{};
  action.sa_handler = on_bus_error;
  action.sa_flags = SA_NODEFER;
  sigaction(SIGBUS, &action, nullptr);
}

uint64_t* Memory::address(Word word) const {
  return words_ + word.page * kSpacing * kWordsPerPage + word.index;
}

Record& Memory::begin(Kind kind, Word word, uint64_t value) {
  return journal_.begin({.value = value,
                         .object = word.page,
                         .detail = static_cast<int16_t>(word.index),
                         .flags = static_cast<uint8_t>(plan_.watches_page(word.page) ? kWatched : 0),
                         .kind = kind});
}

std::optional<uint64_t> Memory::load(Word word) {
  Record& record = begin(Kind::Load, word);
  journal_.end(record, attempt([&] { record.value = plain_load(address(word)); }));
  if (record.error != 0) return std::nullopt;
  uint64_t& known = known_[word];
  if (record.value < known && !record.watched())
    journal_.complain(Complaint::WentBack, word.page, record.value, known);
  return known = record.value;
}

void Memory::increment(Word word) {
  Record& record = begin(Kind::Increment, word);
  journal_.end(record,
               attempt([&] { record.value = __atomic_add_fetch(address(word), 1, __ATOMIC_SEQ_CST); }));
}

void Memory::store(Word word, uint64_t value) {
  Record& record = begin(Kind::Store, word, value);
  journal_.end(record, attempt([&] { plain_store(address(word), value); }));
  if (record.error == 0) known_[word] = value;
}

void Memory::store_own(Word word) {
  if (knows(word)) store(word, known_[word] + 1);
}

void Memory::update(Word word) {
  if (const std::optional<uint64_t> value = load(word)) store(word, *value + 1);
}

void Memory::load_both(Word first, Word second) {
  Record& one = begin(Kind::Load, first);
  Record& two = begin(Kind::Load, second);
  const int first_error = attempt([&] { one.value = plain_load(address(first)); });
  const int second_error = attempt([&] { two.value = plain_load(address(second)); });
  journal_.end(one, first_error);
  journal_.end(two, second_error);
}

void Memory::store_both_own(Word first, Word second) {
  if (!knows(first) || !knows(second)) return;
  Record& one = begin(Kind::Store, first, known_[first] + 1);
  Record& two = begin(Kind::Store, second, known_[second] + 1);
  const int first_error = attempt([&] { plain_store(address(first), one.value); });
  const int second_error = attempt([&] { plain_store(address(second), two.value); });
  journal_.end(one, first_error);
  journal_.end(two, second_error);
  if (first_error == 0) ++known_[first];
  if (second_error == 0) ++known_[second];
}

void Memory::probe(uint32_t page) {
  if (cold_ == nullptr) cold_ = attach(cold_key(plan_), plan_.cold_pages, 0);
  const size_t index = size_t{page} * kWordsPerPage + fingerprint(page) % kWordsPerPage;
  Record& record = journal_.begin({.object = page, .flags = kWatched, .kind = Kind::ProbePage});
  journal_.end(record, attempt([&] { record.value = plain_load(cold_ + index); }));
  if (record.error == 0 && record.value != fingerprint(index + 1)) {
    journal_.complain(Complaint::DamagedPage, page, record.value);
  }
}

}  // namespace history
