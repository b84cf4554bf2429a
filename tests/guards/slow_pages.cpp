// slow_pages table|secret FILE: maps the file, prints "ready", and at a line on standard input gives the
// agent a reason to read it.
//   table   takes the length of a loop over a segment from it, as it has done many times before
//   secret  claims to have gained privileges, with its proof in the file, and greets the agent

#include <elf.h>
#include <fcntl.h>
#include <grp.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <string_view>

#include "abi/slot.h"

namespace {

bool await_cue() {
  char cue = 0;
  return write(STDOUT_FILENO, "ready\n", 6) == 6 && read(STDIN_FILENO, &cue, 1) == 1;
}

bool loop_by_table(const volatile long* table) {
  constexpr char kSteps = 60;
  auto* data = static_cast<volatile char*>(shmat(shmget(IPC_PRIVATE, 1 << 20, 0600), nullptr, 0));
  const int set = semget(IPC_PRIVATE, 1, 0600);
  for (char step = 1; step <= kSteps; ++step) {
    if (step == kSteps && !await_cue()) return false;
    data[0] = step;
    for (long page = 1, end = 8 + *table; page < end; ++page) data[page * 4096] = step;
    sembuf post{0, 1, 0};
    if (semop(set, &post, 1) != 0) return false;
  }
  return true;
}

bool greet_with_secret_at(const void* page) {
  constexpr uid_t kUser = 61002;
  std::array<__u64, 6> vector{AT_SECURE, 1, AT_RANDOM, reinterpret_cast<__u64>(page), AT_NULL, 0};
  const auto code = reinterpret_cast<__u64>(&await_cue);
  const auto heap = reinterpret_cast<__u64>(sbrk(0));
  const auto stack = reinterpret_cast<__u64>(&vector);
  const prctl_mm_map map{code,  code + 1, heap,  heap,  heap,          heap,           stack,
                         stack, stack,    stack, stack, vector.data(), sizeof(vector), ~0U};
  if (setuid(kUser) != 0 || unshare(CLONE_NEWUSER) != 0 ||
      prctl(PR_SET_MM, PR_SET_MM_MAP, &map, sizeof(map), 0) != 0 || !await_cue())
    return false;
  const keyspan::programs::Hello hello{.tid = gettid(), .image = 1};
  const sockaddr_un agent{AF_UNIX, "/run/keyspan/programs.sock"};
  const int link = socket(AF_UNIX, SOCK_SEQPACKET, 0);
  char answer = 0;
  return connect(link, reinterpret_cast<const sockaddr*>(&agent), sizeof(agent)) == 0 &&
         write(link, &hello, sizeof(hello)) > 0 && read(link, &answer, 1) == 1;
}

}  // namespace

int main(int count, char** words) {
  if (count != 3) return 2;
  void* page = mmap(nullptr, 4096, PROT_READ | PROT_EXEC, MAP_PRIVATE, open(words[2], O_RDONLY), 0);
  const bool is_table = std::string_view(words[1]) == "table";
  if (page != MAP_FAILED && (is_table ? loop_by_table(static_cast<long*>(page)) : greet_with_secret_at(page)))
    return 0;
  perror("slow_pages");
  return 1;
}
