#include "programs/key_display.h"

#include <bit>

#include "abi/shown_keys.h"
#include "programs/proc.h"

namespace keyspan::programs {
namespace {

// A copy of this many keys costs about as much as one get.
constexpr uint32_t kKeysPerHit = 128;
constexpr uint32_t kFewestHits = 16;

Op op_that_gets(sysv::Kind kind) {
  return kind == sysv::Kind::Set ? Op::Semget : kind == sysv::Kind::Queue ? Op::Msgget : Op::Shmget;
}

uint8_t surely_granted(const sysv::Header& object, uint32_t uid) {
  return (uid == object.uid || uid == object.cuid ? object.mode >> 6 : object.mode >> 3 & object.mode) & 07;
}

}  // namespace

KeyDisplay::KeyDisplay(const Clock& clock, sysv::KeyBorrower& keys)
    : clock_(clock), keys_(keys), time_namespace_(proc::namespace_of(gettid(), "time")) {
  keys_.on_doubt = [this] {
    for (auto& [thread, until] : copies_) {
      if (std::exchange(until, Time::min()) == Time::min()) continue;
      thread->slot->keys_shown.store(0);
      count_gets(*thread);  // which pay for a recall
    }
  };
}

KeyDisplay::~KeyDisplay() {
  std::exchange(keys_.on_doubt, [] {})();
}

// In a user or time namespace of its own, a thread would read its user or the time differently.
void KeyDisplay::on_hit(Thread& thread) {
  if (thread.has_user_namespace || ++thread.loan_hits < kFewestHits) return;
  if (thread.loan_hits < keys_.count(thread.subject.credentials.space) / kKeysPerHit) return;
  thread.loan_hits = 0;
  if (proc::namespace_of(thread.host_tid, "time") == time_namespace_) show(thread);
}

// The program can write its copy at any time, so the places are chosen in another.
void KeyDisplay::show(Thread& thread) {
  const sysv::Credentials& who = thread.subject.credentials;
  const auto wanted =
      static_cast<uint32_t>(std::min<size_t>(2 * keys_.count(who.space), ShownKeys::kMostPlaces));
  std::vector<ShownKeys::Entry> entries(std::bit_ceil(wanted));
  const auto mask = static_cast<uint32_t>(entries.size() - 1);
  uint32_t count = 0;
  const Time until = keys_.list(who.space, [&](const sysv::LentKey& lent) {
    if (++count > ShownKeys::kMostKeys) return;
    const Op op = op_that_gets(lent.kind);
    uint32_t place = ShownKeys::first_place(op, lent.header.key);
    while (entries[place & mask].key != IPC_PRIVATE) ++place;
    entries[place & mask] = {lent.header.key, lent.header.id,
                             static_cast<uint32_t>(std::min<uint64_t>(lent.largest_size, UINT32_MAX)),
                             static_cast<uint8_t>(op), surely_granted(lent.header, who.uid)};
  });
  ShownKeys& shown = ShownKeys::of(*thread.slot, thread.limits);
  shown.until = until.time_since_epoch().count();
  shown.uid = who.uid;
  shown.mask = mask;
  std::ranges::copy(entries, shown.entries);
  thread.slot->keys_shown.store(showings_ = showings_ % UINT32_MAX + 1);
  copies_[&thread] = until;
}

void KeyDisplay::count_gets(Thread& thread) {
  keys_.note_hits(thread.subject.credentials.space, thread.slot->own_gets.exchange(0));
}

void KeyDisplay::sweep() {
  absl::erase_if(copies_, [this, now = clock_.now()](const auto& copy) {
    Thread& thread = *copy.first;
    count_gets(thread);
    if (now < copy.second) return false;
    thread.slot->keys_shown.store(0);
    madvise(&ShownKeys::of(*thread.slot, thread.limits), sizeof(ShownKeys), MADV_REMOVE);
    return true;
  });
}

void KeyDisplay::forget(Thread& thread) {
  if (copies_.erase(&thread) == 0) return;
  thread.slot->keys_shown.store(0);
  count_gets(thread);
}

}  // namespace keyspan::programs
