// The customer's load with calls that really wait: servers answer requests, and locks exclude.
#include <sys/msg.h>
#include <sys/sem.h>
#include <sys/shm.h>

#include <algorithm>
#include <array>

#include "bench/check.h"
#include "bench/scenario.h"

namespace keyspan::bench {
namespace {

constexpr int kLocksPerSet = 8;
constexpr int kTurnsPerWrite = 10;

// Counts the writes under each lock of a set.
struct alignas(4096) Page {
  std::array<uint64_t, kLocksPerSet> writes;
};

// Its type is one more than the receiver's rank.
struct Message {
  struct Text {
    uint64_t client;
    uint64_t sequence;  // Counts one client's requests to one server. 0 dismisses the server.
    std::array<uint64_t, 30> filler;

    bool operator==(const Text&) const = default;
  };

  long type;
  Text text;

  bool operator==(const Message&) const = default;
};

class Job {
 public:
  explicit Job(Run& run)
      : run_(run),
        servers_(run.team.size() / 3),
        sets_(run.options.sets),
        queues_(run.options.queues),
        sequences_(run.team.size()),
        pick_set_(run.options.sets) {
    const size_t size = sets_.size() * sizeof(Page) + (sets_.size() + queues_.size()) * sizeof(int);
    segment_ = checked(shmget(run.first_key(), size, IPC_CREAT | 0600), "shmget");
    pages_ = static_cast<Page*>(shmat(segment_, nullptr, 0));
    checked(reinterpret_cast<intptr_t>(pages_), "shmat");
    // The ids follow the pages. Opening each key in each process is open-storm's subject.
    int* const ids = reinterpret_cast<int*>(pages_ + sets_.size());
    if (run.leads()) create_objects(ids);
    run.team.barrier();
    std::copy_n(ids, sets_.size(), sets_.begin());
    std::copy_n(ids + sets_.size(), queues_.size(), queues_.begin());
  }

  int clients() const { return run_.team.size() - servers_; }
  bool serves() const { return run_.team.rank() < servers_; }

  // The first server hears from every client that it has finished, and tells the others.
  void serve() {
    const int self = run_.team.rank();
    for (int awaited = self == 0 ? clients() : 1; awaited > 0;) {
      const Message::Text request = receive();
      if (request.sequence == 0) {
        --awaited;
        continue;
      }
      expect(request.sequence == ++sequences_.at(request.client), "each request arrives once, in order");
      send(message(request.client, request.client, request.sequence));
    }
    for (int server = 1; self == 0 && server < servers_; ++server) send(message(server, 0, 0));
  }

  void finish() { send(message(0, run_.team.rank(), 0)); }

  // A fifth of the servers get three fifths of the requests.
  void ask() {
    const int among = run_.random() % 2 == 0 ? servers_ : (servers_ + 4) / 5;
    const int server = static_cast<int>(run_.random() % among);
    const uint64_t sequence = ++sequences_[server];
    send(message(server, run_.team.rank(), sequence));
    expect(receive().sequence == sequence, "a reply answers the last request");
  }

  // A third of the turns take two locks in one step. Returns whether it wrote.
  bool take_turn() {
    const int set =
        run_.options.even_sets ? static_cast<int>(run_.random() % sets_.size()) : pick_set_(run_.random);
    const auto lock = static_cast<unsigned short>(run_.random() % kLocksPerSet);
    const size_t count = run_.random() % 3 == 0 ? 2 : 1;
    const auto change = [&](short by) {
      std::array<sembuf, 2> operations{
          {{lock, by, SEM_UNDO}, {static_cast<unsigned short>(lock ^ 1), by, SEM_UNDO}}};
      checked(semop(sets_[set], operations.data(), count), "semop");
    };
    const bool writes = run_.random() % kTurnsPerWrite == 0 && !run_.options.no_writes;
    change(-1);
    if (writes) ++pages_[set].writes[lock];
    change(+1);
    if (writes) unexplained_ += weight(set, lock);
    return writes;
  }

  // The whole team checks the objects, and removes them.
  void audit() {
    for_mine(sets_, [&](int set) {
      std::array<unsigned short, kLocksPerSet> values{};
      checked(semctl(sets_[set], 0, GETALL, values.data()), "semctl GETALL");
      expect(std::ranges::count(values, 1) == kLocksPerSet, "every lock is free at the end");
      for (int lock = 0; lock < kLocksPerSet; ++lock)
        unexplained_ -= pages_[set].writes[lock] * weight(set, lock);
      checked(semctl(sets_[set], 0, IPC_RMID), "semctl IPC_RMID");
    });
    for_mine(queues_, [&](int queue) {
      msqid_ds status{};
      checked(msgctl(queues_[queue], IPC_STAT, &status), "msgctl IPC_STAT");
      expect(status.msg_qnum == 0, "no message is left over");
      checked(msgctl(queues_[queue], IPC_RMID, nullptr), "msgctl IPC_RMID");
    });
    Tally all = run_.team.total({.sums = {{"writes", unexplained_}}});
    if (!run_.leads()) return;
    checked(shmctl(segment_, IPC_RMID, nullptr), "shmctl IPC_RMID");
    expect(all.sums["writes"] == 0, "the pages count every write under a lock");
  }

 private:
  static uint64_t weight(int set, int lock) { return fingerprint(uint64_t{kLocksPerSet} * set + lock); }

  void create_objects(int* ids) {
    constexpr int kFlags = IPC_CREAT | IPC_EXCL | 0600;
    std::array<unsigned short, kLocksPerSet> free{};
    free.fill(1);
    key_t key = run_.first_key();
    for (int& set : sets_) {
      set = checked(semget(++key, kLocksPerSet, kFlags), "semget");
      checked(semctl(set, 0, SETALL, free.data()), "semctl SETALL");
    }
    for (int& queue : queues_) queue = checked(msgget(++key, kFlags), "msgget");
    std::ranges::copy(queues_, std::ranges::copy(sets_, ids).out);
  }

  template <typename Action>
  void for_mine(const std::vector<int>& objects, Action action) const {
    for (int i = run_.team.rank(); i < std::ssize(objects); i += run_.team.size()) action(i);
  }

  Message message(uint64_t receiver, uint64_t client, uint64_t sequence) const {
    Message made{static_cast<long>(receiver + 1), {client, sequence}};
    uint64_t state = fingerprint(fingerprint(fingerprint(run_.seed + receiver) + client) + sequence);
    for (uint64_t& word : made.text.filler) word = state++;
    return made;
  }

  // Replies have their own half of the queues, or one that was full of requests would block its server.
  int queue_of(long receiver) const {
    const long half = std::ssize(queues_) / 2;
    return queues_[receiver % half + (receiver < servers_ ? 0 : half)];
  }

  void send(const Message& sent) const {
    checked(msgsnd(queue_of(sent.type - 1), &sent, sizeof sent.text, 0), "msgsnd");
  }

  Message::Text receive() const {
    const int self = run_.team.rank();
    Message got{};
    const ssize_t size = checked(msgrcv(queue_of(self), &got, sizeof got.text, self + 1, 0), "msgrcv");
    expect(size == sizeof got.text && got == message(self, got.text.client, got.text.sequence),
           "a message arrives intact");
    return got.text;
  }

  Run& run_;
  int servers_;
  std::vector<int> sets_;
  std::vector<int> queues_;
  std::vector<uint64_t> sequences_;  // By the other side's rank.
  Zipf pick_set_;
  int segment_ = -1;
  Page* pages_ = nullptr;
  uint64_t unexplained_ = 0;  // The weights of this process's writes, less those that it has found.
};

}  // namespace

// A request with its reply is four calls, and a turn is two. Both are timed from their scheduled moment.
Figures requests_and_locks(Run& run) {
  constexpr double kEventsPerSecond = (kSemopsPerSecond + kMessagesPerSecond) / 2;
  constexpr auto kGrace = std::chrono::seconds(1);
  if (run.team.size() < 3 || run.options.queues < 2)
    throw std::invalid_argument("requests needs at least 3 processes and 2 queues");
  Job job(run);
  const Duration interval = from_seconds(job.clients() / (kEventsPerSecond * run.options.multiplier));
  const Duration phase(run.random() % interval.count());
  std::bernoulli_distribution is_turn(kSemopsPerSecond / 2 / kEventsPerSecond);
  Tally tally;
  const Time start = run.team.start_together();
  const Time end = start + run.length();
  const Duration used = cpu_time();
  if (job.serves()) {
    job.serve();
  } else {
    tally.sums["dropped"] = open_loop(start + phase, interval, end, end + kGrace, [&](Time due) {
      const bool turn = is_turn(run.random);
      const char* name = "request";
      if (turn) {
        name = job.take_turn() ? "writing_turn" : "turn";
      } else {
        job.ask();
      }
      tally.latencies[name].record(Clock::now() - due);
      tally.sums["calls"] += turn ? 2 : 4;
    });
    std::this_thread::sleep_until(end);
    tally.maxima["elapsed"] = (Clock::now() - start).count();
    job.finish();
  }
  tally.sums["cpu_ns"] = (cpu_time() - used).count();
  Tally all = run.total(tally);
  job.audit();
  const auto calls = static_cast<double>(all.sums["calls"]);
  Figures figures{{"start_wall_s", to_seconds(wall_clock() - (Clock::now() - start))},
                  {"calls_per_s", calls / to_seconds(Duration(all.maxima["elapsed"]))},
                  {"dropped_events", static_cast<double>(all.sums["dropped"])},
                  {"program_cpu_us", static_cast<double>(all.sums["cpu_ns"]) / 1000 / calls}};
  for (const auto& [name, histogram] : all.latencies) add_latency(figures, name, histogram);
  return figures;
}

}  // namespace keyspan::bench
