#include <sys/msg.h>
#include <sys/sem.h>

#include <algorithm>

#include "bench/check.h"
#include "bench/store.h"

namespace keyspan::bench {
namespace {

struct Envelope {
  long type;
  Letter letter;
};

class SysvStore : public Store {
 public:
  SysvStore(std::vector<key_t> keys, int sets)
      : keys_(std::move(keys)), sets_(sets), queues_(keys_.size() - sets) {}

  void create_set(int set) override {
    int id = checked(semget(set_key(set), kCountersPerSet, IPC_CREAT | IPC_EXCL | 0600), "semget");
    std::array<unsigned short, kCountersPerSet> values{};
    values.fill(kInitialCount);
    checked(semctl(id, 0, SETALL, values.data()), "semctl SETALL");
  }

  void create_queue(int queue) override {
    checked(msgget(queue_key(queue), IPC_CREAT | IPC_EXCL | 0600), "msgget");
  }

  void open_all() override {
    for (size_t i = 0; i < sets_.size(); ++i) sets_[i] = checked(semget(set_key(i), 0, 0600), "semget");
    for (size_t i = 0; i < queues_.size(); ++i) queues_[i] = checked(msgget(queue_key(i), 0600), "msgget");
  }

  void remove_set(int set) override { checked(semctl(sets_[set], 0, IPC_RMID), "semctl IPC_RMID"); }

  void remove_queue(int queue) override {
    msqid_ds status{};
    checked(msgctl(queues_[queue], IPC_STAT, &status), "msgctl IPC_STAT");
    expect(status.msg_qnum == 0, "no message is left over");
    checked(msgctl(queues_[queue], IPC_RMID, nullptr), "msgctl IPC_RMID");
  }

  void adjust(const Triple& triple, int change) override {
    std::array<sembuf, 3> operations{};
    std::ranges::transform(triple.counters, operations.begin(), [&](int counter) {
      return sembuf{static_cast<unsigned short>(counter), static_cast<short>(change), SEM_UNDO};
    });
    checked(semop(sets_[triple.set], operations.data(), operations.size()), "semop");
  }

  Counters read(int set) override {
    std::array<unsigned short, kCountersPerSet> values{};
    checked(semctl(sets_[set], 0, GETALL, values.data()), "semctl GETALL");
    Counters counters{};
    std::ranges::copy(values, counters.begin());
    return counters;
  }

  void send(const Letter& letter) override {
    Envelope envelope{static_cast<long>(letter.type), letter};
    checked(msgsnd(queues_[letter.queue], &envelope, sizeof letter, 0), "msgsnd");
  }

  Letter receive(int queue, uint64_t type) override {
    Envelope envelope{};
    ssize_t size = checked(msgrcv(queues_[queue], &envelope, sizeof(Letter), type, 0), "msgrcv");
    expect(size == sizeof(Letter) && envelope.type == static_cast<long>(type),
           "a message keeps its size and type");
    return envelope.letter;
  }

 private:
  key_t set_key(size_t set) const { return keys_[set]; }
  key_t queue_key(size_t queue) const { return keys_[sets_.size() + queue]; }

  std::vector<key_t> keys_;
  std::vector<int> sets_;
  std::vector<int> queues_;
};

}  // namespace

std::unique_ptr<Store> make_sysv_store(std::vector<key_t> keys, int sets) {
  return std::make_unique<SysvStore>(std::move(keys), sets);
}

}  // namespace keyspan::bench
