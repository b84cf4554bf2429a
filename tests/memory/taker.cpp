// Takes turns at a lock, and sleeps while it holds it. Ends once the lock has passed between nodes often
// enough. Usage: memory_taker set-up, or memory_taker
// mutex|spin|ring|global|threads|semaphore|eager|greedy-mutex|greedy-semaphore NODE

#include <pthread.h>
#include <semaphore.h>
#include <sys/mman.h>
#include <sys/shm.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <string>
#include <thread>
#include <utility>

namespace {

constexpr int kRivals = 4;

struct Shared {
  pthread_mutex_t mutex;
  std::atomic<int> spin;
  std::array<volatile size_t, 64> ring;
  sem_t semaphore;
  alignas(4096) int last_node;
  int crossings;
  int turns;
  int turns_in_order;
  std::array<int, kRivals> last_turns;
  std::array<int, 3> visits;
  alignas(4096) std::array<std::array<char, 2 << 20>, 20> scratch;
};

constexpr int kEnoughCrossings = 20;
constexpr int kEnoughInOrder = 24;  // by chance, each is one in three at best
constexpr int kEnoughVisits = 10;

// Returns whether another turn is needed.
bool take_turn(Shared& shared, int node, useconds_t length) {
  if (shared.last_node != node) {
    shared.last_node = node;
    ++shared.crossings;
  }
  usleep(length);
  return shared.crossings < kEnoughCrossings;
}

// The pause lets a woken sleeper go first, as it would on Linux.
void use_mutex(Shared& shared, int node) {
  for (bool again = true; again; usleep(2000)) {
    pthread_mutex_lock(&shared.mutex);
    again = take_turn(shared, node, 25'000);
    pthread_mutex_unlock(&shared.mutex);
  }
}

void use_semaphore(Shared& shared, int node) {
  for (bool again = true; again; usleep(2000)) {
    sem_wait(&shared.semaphore);
    again = take_turn(shared, node, 25'000);
    sem_post(&shared.semaphore);
  }
}

void use_mutex_without_a_pause(Shared& shared, int node) {
  for (bool again = true; again; pthread_mutex_unlock(&shared.mutex)) {
    pthread_mutex_lock(&shared.mutex);
    again = take_turn(shared, node, 200);
  }
}

// Each turn faults at many places and then beside the lock, so the agent cannot tell which word is one. Ends
// once the lock has come to each of three nodes often enough.
template <class Lock>
void use_greedily(Shared& shared, int node, Lock* lock, int (*take)(Lock*), int (*give)(Lock*)) {
  for (bool again = true; again; give(lock)) {
    take(lock);
    if (shared.last_node != node) ++shared.visits.at(node);
    take_turn(shared, node, 20'000);
    madvise(shared.scratch.data(), sizeof(shared.scratch), MADV_DONTNEED);
    for (auto& extent : shared.scratch) extent.at(node * size_t{4096}) = 1;
    shared.ring[0] = node;
    again = std::ranges::min(shared.visits) < kEnoughVisits;
  }
}

// With a `ring`, each turn ends with a store to another word of the lock's page.
void use_spin_lock(Shared& shared, int node, bool ring) {
  size_t laps = 0;
  for (bool again = true; again; shared.spin.store(0, std::memory_order_release)) {
    while (shared.spin.exchange(1, std::memory_order_acquire) != 0) {
      while (shared.spin.load(std::memory_order_relaxed) != 0) __builtin_ia32_pause();
    }
    again = take_turn(shared, node, 1000);
    ++laps;
    if (ring) shared.ring.at(laps % shared.ring.size()) = laps;
  }
}

Shared* volatile global = nullptr;

// Reaches the lock through a pointer that is loaded for each access. Ends once the rivals have had a long run
// of turns in a fixed order, which chance does not give.
void use_spin_lock_in_order(int node) {
  for (bool again = true; again; global->spin.store(0, std::memory_order_release)) {
    do {
      while (global->spin.load(std::memory_order_relaxed) != 0) __builtin_ia32_pause();
    } while (global->spin.exchange(1, std::memory_order_acquire) != 0);
    const int turn = ++global->turns;
    const bool in_order = turn - std::exchange(global->last_turns.at(node), turn) == kRivals;
    if (global->turns_in_order < kEnoughInOrder)
      global->turns_in_order = in_order ? global->turns_in_order + 1 : 0;
    again = global->turns_in_order < kEnoughInOrder;
    usleep(3000);  // the last holder has three of these to get a core and join the queue
  }
}

}  // namespace

int main(int /*count*/, char** arguments) {
  auto* shared = static_cast<Shared*>(shmat(shmget(0x4B57, sizeof(Shared), IPC_CREAT | 0600), nullptr, 0));
  const std::string mode = arguments[1];
  if (mode == "set-up") {
    pthread_mutexattr_t attributes;
    pthread_mutexattr_init(&attributes);
    pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
    sem_init(&shared->semaphore, 1, 1);
    return pthread_mutex_init(&shared->mutex, &attributes);
  }
  const int node = std::stoi(arguments[2]);
  if (mode == "global") {
    global = shared;
    use_spin_lock_in_order(node);
    return 0;
  }
  if (mode.starts_with("greedy")) {
    if (mode == "greedy-mutex")
      use_greedily(*shared, node, &shared->mutex, pthread_mutex_lock, pthread_mutex_unlock);
    if (mode == "greedy-semaphore") use_greedily(*shared, node, &shared->semaphore, sem_wait, sem_post);
    return 0;
  }
  if (mode == "eager") {
    std::jthread(use_mutex_without_a_pause, std::ref(*shared), node).join();
    return 0;
  }
  std::array<std::jthread, 3> others;
  const auto use_lock = mode == "semaphore" ? use_semaphore : use_mutex;
  if (mode == "threads" || mode == "semaphore") {
    for (std::jthread& other : others) other = std::jthread(use_lock, std::ref(*shared), node);
  }
  if (mode == "spin" || mode == "ring") {
    use_spin_lock(*shared, node, mode == "ring");
  } else {
    use_lock(*shared, node);
  }
}
