// Takes memory until it has what it was told to, or is refused. Prints how much it got, and "ok" or the
// refusal. Usage: memory_hog fill|check KEY PAGES STRIDE    one page in every STRIDE, of a segment that has
// PAGES such
//        memory_hog sets|undo|queues COUNT

#include <sys/msg.h>
#include <sys/sem.h>
#include <sys/shm.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <csetjmp>
#include <csignal>
#include <cstdint>
#include <cstring>
#include <iostream>
#include <string>

namespace {

constexpr int kSemaphores = 32000;

struct alignas(4096) Page {
  volatile uint64_t word;
};

std::atomic<uint64_t> got = 0;  // a signal may end the counting
sigjmp_buf refused;

const char* error() { return strerrorname_np(errno); }

const char* touch(bool writes, key_t key, uint64_t count, uint64_t stride) {
  const int id = shmget(key, writes ? count * stride * sizeof(Page) : 0, IPC_CREAT | SHM_NORESERVE | 0600);
  if (id < 0) return error();
  auto* const pages = static_cast<Page*>(shmat(id, nullptr, 0));
  if (reinterpret_cast<intptr_t>(pages) == -1) return error();
  std::signal(SIGBUS, [](int) { siglongjmp(refused, 1); });
  if (sigsetjmp(refused, 1) != 0) return "SIGBUS";
  for (; got < count; ++got) {
    if (writes) pages[got * stride].word = key + got;
    if (pages[got * stride].word != key + got) return "wrong";
  }
  return "ok";
}

const char* make_sets(uint64_t count, bool undo) {
  for (; got < count; ++got) {
    const int id = semget(IPC_PRIVATE, kSemaphores, 0600);
    sembuf last{kSemaphores - 1, 1, SEM_UNDO};
    if (id < 0 || (undo && semop(id, &last, 1) != 0)) return error();
  }
  return "ok";
}

const char* fill_queues(uint64_t count) {
  static struct {
    long type = 1;
    std::array<char, 8192> text{};
  } message;
  for (; got < count; ++got) {
    const int id = msgget(IPC_PRIVATE, 0600);
    if (id < 0) return error();
    while (msgsnd(id, &message, message.text.size(), IPC_NOWAIT) == 0) continue;
    if (errno != EAGAIN) return error();
  }
  return "ok";
}

}  // namespace

int main(int count, char** arguments) {
  if (count != 3 && count != 5) return 2;
  const std::string action = arguments[1];
  const auto number = [&](int index) { return std::stoull(arguments[index]); };
  const char* outcome = nullptr;
  if (count == 5) {
    outcome = touch(action == "fill", static_cast<key_t>(number(2)), number(3), number(4));
  } else {
    outcome = action == "queues" ? fill_queues(number(2)) : make_sets(number(2), action == "undo");
  }
  std::cout << got << ' ' << outcome << '\n';
  return 0;
}
