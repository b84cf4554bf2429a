// Uses one contended page in the way that MODE names, until its input ends. It checks what it can, and then
// prints how many times it added to the page's counter. Usage: memory_remote_exec MODE

#include <emmintrin.h>
#include <pthread.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/ptrace.h>
#include <sys/shm.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <csetjmp>
#include <csignal>
#include <cstring>
#include <functional>
#include <iostream>
#include <latch>
#include <map>
#include <random>
#include <thread>

namespace {

constexpr key_t kKey = 0x4B56;
constexpr size_t kPage = 4096;

struct Shared {
  std::atomic<uint64_t> counter;
  std::atomic<uint64_t> doomed;  // added to by processes that get killed
  volatile uint64_t forbidden;
  uint64_t guarded;
  __m128i pair;
  pthread_mutex_t mutex;
  uint64_t mailbox;
  uint64_t put;
  uint64_t ring[7];
  double sum;
  uint64_t announced;
  uint64_t echo;
};

// In the next page, clear of the access that crosses into it.
struct Neighbour {
  uint64_t crossed_into;
  std::atomic<bool> locked;
  volatile uint64_t first;
  volatile uint64_t second;
};

Shared* shared = nullptr;
std::atomic<uint64_t>* added = nullptr;    // shared with children, but on this machine only
std::atomic<uint64_t>* handled = nullptr;  // the same
sigjmp_buf recovery;

void require(bool condition, const char* claim) {
  if (condition) return;
  std::cerr << "expected that " << claim << '\n';
  _exit(1);
}

void add() {
  ++shared->counter;
  ++*added;
}

void nap() {
  static thread_local std::minstd_rand random(gettid());
  usleep(300 + random() % 1000);
}

// Waits for a moment, in a call that any stray wake-up would end with EINTR.
bool input_is_open(bool may_be_interrupted = false, int milliseconds = 1) {
  const int poller = epoll_create1(0);
  epoll_event event{.events = EPOLLIN};
  epoll_ctl(poller, EPOLL_CTL_ADD, STDIN_FILENO, &event);
  const int ready = epoll_wait(poller, &event, 1, milliseconds);
  require(ready >= 0 || may_be_interrupted, "nothing interrupts a call");
  close(poller);
  return ready <= 0;
}

void add_steadily(bool may_be_interrupted = false) {
  while (input_is_open(may_be_interrupted)) add();
}

pid_t start_child(const std::function<void()>& body) {
  const pid_t child = fork();
  if (child != 0) return child;
  body();
  _exit(0);
}

int await(pid_t child, int options = 0) {
  int status = 0;
  while (waitpid(child, &status, options) != child) require(errno == EINTR, "the child can be awaited");
  return status;
}

void with_threads() {
  const std::array threads = {std::jthread([] { add_steadily(); }), std::jthread([] { add_steadily(); })};
}

// Queued signals are neither lost nor repeated, and their handler uses the page too.
void with_signals() {
  std::signal(SIGRTMIN, [](int) {
    add();
    ++*handled;
  });
  std::atomic<uint64_t>& sent = added[2];
  const pid_t sender = start_child([&] {
    for (; input_is_open(false, 0); nap())
      sent += sent < *handled + 2 && kill(getppid(), SIGRTMIN) == 0 ? 1 : 0;
  });
  add_steadily(true);
  await(sender);
  require(*handled == sent, "each signal is handled once");
}

void with_an_orderly_shutdown() {
  struct sigaction action{};
  action.sa_handler = [](int) { std::signal(SIGTERM, SIG_IGN); };
  sigfillset(&action.sa_mask);
  sigaction(SIGUSR1, &action, nullptr);
  add_steadily(true);
}

// The kernel queues an ignored signal for a traced thread, and wakes another to take it.
void with_ignored_signals() {
  // First, since starting a thread blocks all signals for a moment, and a blocked one is queued too.
  const std::jthread bystander([] {
    while (input_is_open(false, 100)) continue;
  });
  const pid_t sender = start_child([] {
    for (; input_is_open(false, 0); nap()) kill(getppid(), SIGURG);
  });
  add_steadily();
  await(sender);
}

// An exec waits for the other threads, with a lock that tracing one of them needs.
void with_execs() {
  while (input_is_open()) {
    const pid_t child = start_child([] {
      for (int i = 0; i < 4; ++i) {
        std::thread([] {
          for (;; nap()) ++shared->doomed;
        }).detach();
      }
      for (int i = 0; i < 10; ++i) nap();
      execl("/bin/true", "true", nullptr);
    });
    require(await(child) == 0, "the child runs another program");
  }
}

using Runner = void (*)(void (*body)());
void directly(void (*body)()) { body(); }
void in_a_thread(void (*body)()) { std::thread(body).join(); }

// The first thread is offered its process's signals, so it takes the handled ones and nobody sees the
// ignored.
void with_threads_and_signals(bool workers_block) {
  std::signal(SIGRTMIN, [](int) {
    require(gettid() == getpid(), "the first thread takes the signal");
    ++*handled;
  });
  const pid_t sender = start_child([] {
    // While it starts a thread or runs a handler, the kernel rightly turns to another.
    for (uint64_t sent = 1; input_is_open(false, 0); nap()) {
      if (added[2] != sent) continue;
      kill(getppid(), SIGURG);
      kill(getppid(), SIGRTMIN);
      ++sent;
    }
  });
  sigset_t blocked{};
  if (workers_block) sigaddset(&blocked, SIGRTMIN);
  pthread_sigmask(SIG_BLOCK, &blocked, nullptr);
  std::latch started(2);  // a thread that is starting takes any signal that is pending
  const auto work = [&] {
    started.count_down();
    add_steadily();
  };
  const std::array workers = {std::jthread(work), std::jthread(work)};
  pthread_sigmask(SIG_UNBLOCK, &blocked, nullptr);
  started.wait();
  while (input_is_open(true)) added[2] = *handled + 1;
  await(sender);
}

// SIGCHLD is offered to the thread that forked.
void with_a_thread_that_has_children() {
  const std::jthread parent([] {
    while (input_is_open()) {
      const pid_t child = start_child(nap);
      for (int i = 0; i < 3; ++i) add();
      await(child);
    }
  });
  while (input_is_open(false, 100)) continue;
}

void with_stops(Runner run) {
  const pid_t child = start_child([&] {
    run([] { add_steadily(true); });
    raise(SIGKILL);
  });
  for (;; nap()) {
    kill(child, SIGSTOP);
    if (!WIFSTOPPED(await(child, WUNTRACED))) return;
    const uint64_t before = *added;
    nap();
    require(*added == before, "a stopped process stays stopped");
    kill(child, SIGCONT);
    nap();
  }
}

void with_kills(Runner run) {
  while (input_is_open()) {
    const pid_t child = start_child([&] {
      run([] {
        for (;; usleep(300)) ++shared->doomed;
      });
    });
    for (int i = 0; i < 3; ++i) nap();
    kill(child, SIGKILL);
    require(await(child) == SIGKILL, "the child is killed");
    const uint64_t last = shared->doomed;
    nap();
    require(shared->doomed == last, "a dead process stores nothing");
  }
}

void with_a_debugger() {
  const pid_t child = start_child([] {
    require(ptrace(PTRACE_TRACEME, 0, 0, 0) == 0, "it can be traced");
    for (; input_is_open(); usleep(20'000)) add();
  });
  add_steadily(true);
  require(await(child) == 0, "the debugger sees no stop");
}

// None of these can execute remotely. They are rare enough for the page to stay pinned.
void with_awkward_accesses() {
  std::array<int, 2> ends{};
  require(pipe(ends.data()) == 0, "there is a pipe");
  char* straddling = reinterpret_cast<char*>(shared) + kPage - 4;
  for (uint64_t round = 1; input_is_open(); ++round) {
    add();
    if (round % 50 != 0) continue;
    require(write(ends[1], &round, 8) == 8 && read(ends[0], &shared->mailbox, 8) == 8, "the kernel stores");
    uint64_t copy = 0;
    void* to = &copy;
    void* from = &shared->mailbox;
    asm volatile("movsq" : "+D"(to), "+S"(from) : : "memory");
    require(copy == round, "a string move loads");
    asm volatile("mov %1, (%2); mov (%2), %0" : "=&r"(copy) : "r"(~round), "r"(straddling) : "memory");
    require(copy == ~round, "an access can cross pages");
  }
}

// The load may run at the shard, but the store after it must fault.
void with_read_only_access() {
  std::signal(SIGSEGV, [](int) { siglongjmp(recovery, 1); });
  require(mprotect(shared, kPage, PROT_READ) == 0, "the page can be protected");
  while (input_is_open()) {
    if (sigsetjmp(recovery, 1) != 0) continue;
    shared->forbidden = shared->forbidden + 1;
    require(false, "a store to a protected page faults");
  }
  require(shared->forbidden == 0, "a store to a protected page has no effect");
}

void with_vectors() {
  for (int64_t round = 1; input_is_open(); ++round) {
    *const_cast<volatile __m128i*>(&shared->pair) = _mm_set_epi64x(round, -round);
    nap();
    const __m128i pair = *const_cast<volatile __m128i*>(&shared->pair);
    require(pair[1] == round && pair[0] == -round, "a vector comes back whole");
  }
}

// One remote execution should do all of a round, with the size from constant data or from a variable.
constexpr uint64_t kRingSize = 7;
uint64_t ring_size = kRingSize;
template <const uint64_t& Size>
void with_a_ring() {
  double sum = 0;
  for (uint64_t round = 0; input_is_open(); ++round) {
    const double addend = 0.1 * static_cast<double>(round);
    uint64_t place = 0;
    double total = 0;
    asm volatile(
        "mov %[put], %%rax; incq %[put]; xor %%edx, %%edx; divq %[size]; mov %%rax, (%[ring],%%rdx,8);"
        "movsd %[sum], %[total]; addsd %[addend], %[total]; movsd %[total], %[sum]"
        : "=&d"(place), [total] "=&x"(total), [put] "+m"(shared->put), [sum] "+m"(shared->sum)
        : [size] "m"(Size), [ring] "r"(shared->ring), [addend] "x"(addend)
        : "rax", "memory");
    require(place == round % Size && total == (sum += addend), "a critical section computes what it should");
    ++*added;
  }
  shared->counter += *added;
}

// Memory that others write must be loaded after the page, if the code says so.
void load_in_order(const std::atomic<uint64_t>& latest) {
  while (input_is_open()) {
    uint64_t announced = 0;
    uint64_t seen = 0;
    asm volatile("mov %3, %0; mov %4, %1; mov %1, %2"
                 : "=&r"(announced), "=&r"(seen), "=m"(shared->echo)
                 : "m"(shared->announced), "m"(latest));
    require(seen >= announced, "loads keep their order");
  }
}

void with_changing_data() {
  static std::atomic<uint64_t> latest = 0;
  const std::jthread announcer([](const std::stop_token& stop) {
    for (; !stop.stop_requested(); nap()) std::atomic_ref(shared->announced) = ++latest;
  });
  load_in_order(latest);
}

// First prints the address that another process is to write.
void with_data_from_outside() {
  static std::atomic<uint64_t> latest = 0;
  std::cout << &latest << '\n' << std::flush;
  load_in_order(latest);
}

void with_a_mutex() {
  while (input_is_open()) {
    pthread_mutex_lock(&shared->mutex);
    const uint64_t before = shared->guarded++;
    add();
    require(shared->guarded == before + 1, "a mutex has one holder");
    pthread_mutex_unlock(&shared->mutex);
    usleep(20'000);
  }
}

// Flat out on each of two pages in turn. One has a spin lock, which a recall often finds held.
void with_bursts() {
  auto* neighbour = reinterpret_cast<Neighbour*>(reinterpret_cast<char*>(shared) + kPage);
  while (input_is_open(false, 0)) {
    for (int i = 0; i < 200; ++i) {
      while (neighbour->locked.exchange(true, std::memory_order_acquire)) _mm_pause();
      const uint64_t before = neighbour->first;
      neighbour->first = before + 1;
      require(neighbour->second == before, "a spin lock has one holder");
      neighbour->second = before + 1;
      neighbour->locked.store(false, std::memory_order_release);
    }
    for (int i = 0; i < 50'000; ++i) add();
  }
}

// Loads and then stores to 200 scattered pages of a segment of its own.
void update_scattered_pages() {
  constexpr size_t kPages = 1 << 16;
  auto* pages = static_cast<char*>(shmat(shmget(IPC_PRIVATE, kPages * kPage, 0600), nullptr, 0));
  require(pages != MAP_FAILED, "the segment is attached");
  std::minstd_rand random(getpid());
  for (int i = 0; i < 200; ++i) {
    const char* page = pages + random() % kPages * kPage;
    asm volatile("movss (%0), %%xmm0; addss %%xmm0, %%xmm0; movss %%xmm0, (%0)"
                 :
                 : "r"(page)
                 : "xmm0", "memory");
  }
}

// Fills the middle of a second segment, which another node may have filled before.
void fill_a_run() {
  constexpr size_t kPages = 4096;
  auto* pages =
      static_cast<char*>(shmat(shmget(kKey + 1, (kPages + 2) * kPage, IPC_CREAT | 0600), nullptr, 0));
  require(pages != MAP_FAILED, "the segment is attached");
  auto* values = reinterpret_cast<float*>(pages + kPage);
  std::memset(values, 1, kPages / 2 * kPage);
  for (size_t i = kPages / 2 * kPage / 4; i < kPages * kPage / 4; ++i) values[i] = static_cast<float>(i);
}

void set_up() {
  pthread_mutexattr_t attributes;
  pthread_mutexattr_init(&attributes);
  pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
  pthread_mutex_init(&shared->mutex, &attributes);
}

}  // namespace

int main(int count, char** arguments) {
  const std::map<std::string, std::function<void()>> modes = {
      {"set-up", set_up},
      {"total", [] { *added = shared->counter.load(); }},
      {"doomed",
       [] {
         for (; input_is_open(); ++shared->doomed) continue;
       }},
      {"doomed-total", [] { *added = shared->doomed.load(); }},
      {"steady", [] { add_steadily(); }},
      {"threads", with_threads},
      {"signals", with_signals},
      {"ignored-signals", with_ignored_signals},
      {"shutdown", with_an_orderly_shutdown},
      {"execs", with_execs},
      {"threads-and-signals", [] { with_threads_and_signals(false); }},
      {"threads-that-block", [] { with_threads_and_signals(true); }},
      {"thread-with-children", with_a_thread_that_has_children},
      {"threads-and-stops", [] { with_stops(in_a_thread); }},
      {"threads-and-kills", [] { with_kills(in_a_thread); }},
      {"stops", [] { with_stops(directly); }},
      {"kills", [] { with_kills(directly); }},
      {"debugger", with_a_debugger},
      {"awkward", with_awkward_accesses},
      {"read-only", with_read_only_access},
      {"vectors", with_vectors},
      {"ring", with_a_ring<kRingSize>},
      {"variable-ring", with_a_ring<ring_size>},
      {"changing-data", with_changing_data},
      {"outside-data", with_data_from_outside},
      {"announce", [] { ++std::atomic_ref(shared->announced); }},
      {"mutex", with_a_mutex},
      {"bursts", with_bursts},
      {"fill", fill_a_run},
      {"updates", update_scattered_pages},
  };
  shared = static_cast<Shared*>(shmat(shmget(kKey, 2 * kPage, IPC_CREAT | 0600), nullptr, 0));
  require(shared != MAP_FAILED, "the segment is attached");
  added = static_cast<std::atomic<uint64_t>*>(
      mmap(nullptr, kPage, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  handled = added + 1;
  if (count > 2) {  // on cue, which is the end of its input
    std::cout << "attached\n" << std::flush;
    std::cin.get();
  }
  modes.at(arguments[1])();
  std::cout << *added << '\n';
}
