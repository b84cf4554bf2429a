#include "history/recorder/calls.h"

#include <sys/msg.h>
#include <sys/sem.h>
#include <sys/shm.h>

#include <bit>
#include <system_error>

#include "history/recorder/shares.h"

namespace history {
namespace {

constexpr int kMode = 0600;
constexpr int kCreate = IPC_CREAT | IPC_EXCL | kMode;
constexpr timespec kTimeLimit{0, 20 * kMillisecond};

key_t raced_key(const Plan& plan, uint32_t key) { return plan.first_key + 8 + key; }
key_t object_key(const Plan& plan, uint32_t index) { return plan.first_key + 16 + index; }

int error_of(long result) { return result < 0 ? errno : 0; }
uint8_t watched_if(bool watched) { return watched ? kWatched : 0; }

int must(int result, const char* what) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), what);
  return result;
}

// As msgsnd takes it: the type, and then the text, whose first word is its name.
using Message = std::vector<uint64_t>;

Message make_message(const Plan& plan, uint64_t name, uint32_t queue, uint64_t type) {
  Message message(1 + plan.message_words);
  message[0] = type;
  message[1] = name;
  message[2] = fingerprint(name + uint64_t{queue} * kTypes + type);
  for (size_t i = 3; i < message.size(); ++i) message[i] = fingerprint(message[i - 1]);
  return message;
}

void add(Tally& tally, uint64_t name) {
  ++tally.count;
  tally.fingerprints += fingerprint(name);
}

class Operations {
 public:
  void add(int semaphore, int change, int flags) {
    operations_[count_++] = {static_cast<uint16_t>(semaphore), static_cast<int16_t>(change),
                             static_cast<int16_t>(flags)};
  }
  int apply(int id, const timespec* limit) { return semtimedop(id, operations_.data(), count_, limit); }

 private:
  std::array<sembuf, kSemaphores> operations_{};
  size_t count_ = 0;
};

}  // namespace

void create_sets_and_queues(const Plan& plan) {
  std::array<uint16_t, kSemaphores> values{};
  std::fill_n(values.begin(), kLocks, 1);
  values[kWitness] = kWitnessAtRest;
  for_each_in_shares(plan, plan.sets + plan.gates, [&](uint32_t set) {
    const int id = must(semget(object_key(plan, set), kSemaphores, kCreate), "semget (try another --key)");
    must(semctl(id, 0, SETALL, values.data()), "SETALL");
  });
  for_each_in_shares(plan, plan.queues,
                     [&](uint32_t queue) { must(msgget(object_key(plan, queue), kCreate), "msgget"); });
}

Calls::Calls(Journal& journal)
    : journal_(journal),
      header_(journal.header()),
      plan_(header_.plan),
      set_ids_(plan_.sets + plan_.gates, -1),
      queue_ids_(plan_.queues, -1) {}

int Calls::opened(int id, uint32_t object) {
  if (id < 0) journal_.complain(Complaint::Open, object, errno);
  return id;
}

int Calls::set_id(uint32_t set) {
  if (set_ids_[set] < 0) set_ids_[set] = opened(semget(object_key(plan_, set), 0, kMode), set);
  return set_ids_[set];
}

int Calls::queue_id(uint32_t queue) {
  if (queue_ids_[queue] < 0) queue_ids_[queue] = opened(msgget(object_key(plan_, queue), kMode), queue);
  return queue_ids_[queue];
}

bool Calls::acquire(uint32_t set, uint32_t locks, uint8_t patience) {
  Operations operations;
  operations.add(kWitness, std::popcount(locks), SEM_UNDO);  // first, so that a half-applied call shows
  for (int lock = 0; lock < kLocks; ++lock) {
    if ((locks >> lock & 1) == 0) continue;
    operations.add(kTicketLow + lock, 1, 0);
    operations.add(lock, -1, SEM_UNDO | (patience == kNoWait ? IPC_NOWAIT : 0));
  }
  const int id = set_id(set);
  Record& record =
      journal_.begin({.object = set,
                      .detail = static_cast<int16_t>(locks),
                      .flags = static_cast<uint8_t>(patience | watched_if(plan_.watches_set(set))),
                      .kind = Kind::Acquire});
  const int error = error_of(operations.apply(id, patience == kTimed ? &kTimeLimit : nullptr));
  journal_.end(record, error);
  ++header_.semops;
  carry_ = {};
  return error == 0;
}

Snapshot Calls::inspect(uint32_t set, uint32_t held) {
  const int id = set_id(set);
  std::array<uint16_t, kSemaphores> values{};
  Record& record = journal_.begin({.object = set,
                                   .detail = static_cast<int16_t>(held),
                                   .flags = watched_if(plan_.watches_set(set)),
                                   .kind = Kind::Inspect});
  const int error = error_of(semctl(id, 0, GETALL, values.data()));
  Snapshot seen{.witness = values[kWitness]};
  for (int lock = 0; lock < kLocks; ++lock) {
    seen.locks[lock] = values[lock];
    seen.tickets[lock] = values[kTicketHigh + lock] * kTicketCarry + values[kTicketLow + lock];
  }
  const auto [value, extra] = seen.pack();
  record.value = value;
  record.extra = extra;
  journal_.end(record, error);
  const bool should_be_free = header_.role == Role::Auditor;
  if (error == 0 && !plan_.watches_set(set) &&
      (!seen.possible(held) || (should_be_free && seen.witness != kWitnessAtRest))) {
    journal_.complain(Complaint::ImpossibleSet, set, value, extra);
  }
  for (int lock = 0; lock < kLocks; ++lock) carry_[lock] = values[kTicketLow + lock] >= kTicketCarry;
  return seen;
}

void Calls::release(uint32_t set, uint32_t locks) {
  Operations operations;
  for (int lock = 0; lock < kLocks; ++lock) {
    if ((locks >> lock & 1) == 0) continue;
    operations.add(lock, 1, SEM_UNDO);
    if (!carry_[lock]) continue;
    operations.add(kTicketLow + lock, -kTicketCarry, IPC_NOWAIT);
    operations.add(kTicketHigh + lock, 1, 0);
  }
  operations.add(kWitness, -std::popcount(locks), SEM_UNDO | IPC_NOWAIT);
  const int id = set_id(set);
  Record& record = journal_.begin({.object = set,
                                   .detail = static_cast<int16_t>(locks),
                                   .flags = watched_if(plan_.watches_set(set)),
                                   .kind = Kind::Release});
  journal_.end(record, error_of(operations.apply(id, nullptr)));
  ++header_.semops;
}

void Calls::send(uint32_t queue, int type, uint8_t patience) {
  const uint64_t name = uint64_t{header_.id()} << 32 | ++last_sent_;
  const Message message = make_message(plan_, name, queue, type);
  const int id = queue_id(queue);
  Record& record = journal_.begin({.value = name,
                                   .object = queue,
                                   .detail = static_cast<int16_t>(type),
                                   .flags = static_cast<uint8_t>(patience | watched_if(plan_.sampled(queue))),
                                   .kind = Kind::Send});
  const int error =
      error_of(msgsnd(id, message.data(), plan_.message_bytes(), patience == kNoWait ? IPC_NOWAIT : 0));
  if (error == 0) ++header_.sends;
  if (error == 0 && !record.watched()) add(header_.sent, name);
  journal_.end(record, error);
}

bool Calls::receive(uint32_t queue, int selector, uint8_t patience) {
  const int id = queue_id(queue);
  Message message(1 + plan_.message_words);
  Record& record = journal_.begin({.object = queue,
                                   .detail = static_cast<int16_t>(selector),
                                   .flags = static_cast<uint8_t>(patience | watched_if(plan_.sampled(queue))),
                                   .kind = Kind::Receive});
  const ssize_t size =
      msgrcv(id, message.data(), plan_.message_bytes(), selector, patience == kNoWait ? IPC_NOWAIT : 0);
  const int error = error_of(size);
  const auto type = static_cast<long>(message[0]);
  const uint64_t name = message[1];
  record.value = name;
  record.extra = type;
  if (error == 0 && !record.watched()) add(header_.received, name);
  journal_.end(record, error);
  if (error != 0) return false;

  if (size != plan_.message_bytes() || message != make_message(plan_, name, queue, type) ||
      !selects(selector, type)) {
    journal_.complain(Complaint::DamagedMessage, queue, name, type);
  }
  uint64_t& last = last_received_[{name >> 32, queue, type}];
  if (name <= last) journal_.complain(Complaint::Reordered, queue, name, last);
  last = name;
  return true;
}

std::optional<int> Calls::get(Kind kind, uint32_t key) {
  const key_t name = raced_key(plan_, key);
  const int flags = kind == Kind::Create ? kCreate : kMode;
  Record& record = journal_.begin({.object = key, .flags = kWatched, .kind = kind});
  const int id = key % 3 == 0   ? semget(name, 1, flags)
                 : key % 3 == 1 ? msgget(name, flags)
                                : shmget(name, 4096, flags);
  const int error = error_of(id);
  record.value = id;
  journal_.end(record, error);
  return id < 0 ? std::nullopt : std::optional(id);
}

void Calls::control(Kind kind, uint32_t key, int id) {
  const int command = kind == Kind::Remove ? IPC_RMID : IPC_STAT;
  semid_ds set{};
  msqid_ds queue{};
  shmid_ds segment{};
  Record& record =
      journal_.begin({.value = static_cast<uint64_t>(id), .object = key, .flags = kWatched, .kind = kind});
  const int result = key % 3 == 0   ? semctl(id, 0, command, &set)
                     : key % 3 == 1 ? msgctl(id, command, &queue)
                                    : shmctl(id, command, &segment);
  journal_.end(record, error_of(result));
}

// It only tests for zero. A change, even a decrement, would first wait for the node's pages to be saved.
void Calls::probe() {
  if (probe_set_ < 0) probe_set_ = opened(semget(object_key(plan_, (1 << 15) + header_.id()), 1, kCreate), 0);
  sembuf test{0, 0, IPC_NOWAIT};
  Record& record = journal_.begin({.flags = kWatched, .kind = Kind::ProbeCall});
  journal_.end(record, error_of(semop(probe_set_, &test, 1)));
}

}  // namespace history
