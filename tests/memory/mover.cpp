// Threads that change their process's mappings at the same time. Ends with status 0 if all went as on Linux.
// Usage: memory_mover MODE

#include <sys/mman.h>
#include <sys/shm.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <barrier>
#include <csignal>
#include <functional>
#include <iostream>
#include <map>
#include <thread>
#include <vector>

#include "shim/runtime/kernel.h"

namespace {

constexpr size_t kSize = size_t{64} * 4096;
constexpr unsigned kPatience =
    30;  // seconds; a thread at a mapping that the agent has lost would spin for ever

void require(bool kept, const char* promise) {
  if (kept) return;
  std::cerr << "broken: " << promise << '\n';
  _exit(1);
}

struct Segment {
  Segment() {
    require(view != MAP_FAILED, "a segment is attached");
    shmctl(id, IPC_RMID, nullptr);
  }

  shmid_ds status() const {
    shmid_ds found{};
    require(shmctl(id, IPC_STAT, &found) == 0, "an attached segment lasts");
    return found;
  }

  // The kernel is apt to choose the place that another thread has just left.
  void move() {
    void* place = mmap(nullptr, kSize, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    view = mremap(view, kSize, kSize, MREMAP_MAYMOVE | MREMAP_FIXED, place);
    require(view != MAP_FAILED, "an attachment moves");
  }

  int id = shmget(IPC_PRIVATE, kSize, 0600);
  void* view = shmat(id, nullptr, 0);
};

void in_threads(int count, const std::function<void(int)>& work) {
  std::vector<std::jthread> threads;
  threads.reserve(count);
  for (int index = 0; index < count; ++index) threads.emplace_back(work, index);
}

void await_success(pid_t child, const char* promise) {
  int status = 0;
  require(waitpid(child, &status, 0) == child && status == 0, promise);
}

void move_together() {
  constexpr int kThreads = 4;
  std::barrier start(kThreads);
  in_threads(kThreads, [&](int) {
    Segment segment;
    for (int round = 0; round < 500; ++round) {
      alarm(kPatience);
      start.arrive_and_wait();
      segment.move();
      require(segment.status().shm_nattch == 1, "a moved attachment counts once");
      require((*static_cast<std::atomic<int>*>(segment.view))++ == round,
              "a moved attachment keeps its data");
    }
  });
}

// Reads every attachment that the process has, at a page that it has not touched before.
void read_attachments(size_t page) {
  FILE* maps = fopen("/proc/self/maps", "re");
  for (std::array<char, 512> line; fgets(line.data(), line.size(), maps) != nullptr;) {
    const std::string_view text = line.data();
    if (text.find("SYSV") == text.npos || text.find(" rw-s ") == text.npos) continue;
    const auto* start = reinterpret_cast<volatile char*>(std::strtoull(line.data(), nullptr, 16));
    require(start[page * 4096] == 0, "an inherited attachment can be read");
  }
  fclose(maps);
}

void fork_beside_changes() {
  std::atomic<bool> done = false;
  in_threads(5, [&](int index) {
    Segment segment;
    while (index != 0 && !done) {
      if (index % 2 == 0) {
        segment.move();
      } else {
        shmdt(shmat(segment.id, nullptr, 0));
      }
    }
    for (size_t round = 0; index == 0 && round < 500; ++round) {
      const pid_t child = fork();
      if (child == 0) {
        alarm(kPatience);
        read_attachments(round % (kSize / 4096));
        _exit(0);
      }
      await_success(child, "a child can use what it inherits");
    }
    done = true;
  });
}

// The agent knows a child by its first fault, or as the last child of a thread that has forked. Here the only
// child that it does not know has yet to run, and the last one has left its copy of the memory already.
void fork_beside_an_exec() {
  const Segment segment;
  std::array<int, 2> gate{};
  require(pipe(gate.data()) == 0, "there is a pipe");
  const auto waiting = static_cast<pid_t>(keyspan::shim::marked(SYS_fork));
  if (waiting == 0) {
    char byte = 0;
    keyspan::shim::marked(SYS_read, gate[0], &byte, 1);
    _exit(*static_cast<volatile char*>(segment.view));
  }
  const auto other = static_cast<pid_t>(syscall(SYS_clone, CLONE_VFORK | SIGCHLD, 0, 0, 0, 0));
  if (other == 0) execl("/bin/sleep", "sleep", "600", nullptr);
  for (alarm(kPatience); segment.status().shm_nattch > 2;) usleep(1000);
  require(write(gate[1], "", 1) == 1, "the child is let go");
  await_success(waiting, "a child can read what it inherits");
  shmid_ds status = segment.status();
  for (alarm(kPatience); status.shm_nattch > 1; status = segment.status()) usleep(1000);
  kill(other, SIGKILL);
  require(status.shm_lpid == waiting, "shm_lpid names the child that ended");
}

// Forks workers that have many segments. It prints a segment's id, and ends them all at the end of its input.
void keep_a_crowd() {
  constexpr int kWorkers = 250;
  const std::vector<Segment> segments(4000);
  std::array<int, 2> gate{};
  require(pipe(gate.data()) == 0, "there is a pipe");
  std::vector<pid_t> workers;
  while (workers.size() < kWorkers) {
    if (workers.emplace_back(fork()) != 0) continue;
    close(gate[1]);
    char byte = 0;
    _exit(static_cast<int>(read(gate[0], &byte, 1)));
  }
  require(segments.back().status().shm_nattch == kWorkers + 1, "each worker counts");
  std::cout << segments.back().id << '\n' << std::flush;
  std::cin.ignore();
  close(gate[1]);
  for (const pid_t worker : workers) await_success(worker, "a worker ends");
  require(segments.front().status().shm_nattch == 1, "no worker counts once it has ended");
}

}  // namespace

int main(int /*count*/, char** arguments) {
  const std::map<std::string, std::function<void()>> modes = {{"moves", move_together},
                                                              {"crowd", keep_a_crowd},
                                                              {"forks-beside-changes", fork_beside_changes},
                                                              {"fork-beside-exec", fork_beside_an_exec}};
  modes.at(arguments[1])();
}
