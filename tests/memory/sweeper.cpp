// Writes or checks one word in each page of a large segment.
// Usage: memory_sweeper fill|sweep|quit|check MEGABYTES

#include <sys/shm.h>
#include <unistd.h>

#include <cstdint>
#include <iostream>
#include <span>
#include <string>

namespace {

struct alignas(4096) Page {
  volatile uint64_t word;  // the sweep's number plus the page's
};

void sweep(std::span<Page> pages, uint64_t number) {
  for (Page& page : pages) page.word = number++;
}

// A sweep that was cut short leaves one step down, by one. Returns how many pages say otherwise.
uint64_t count_wrong(std::span<const Page> pages) {
  uint64_t wrong = 0;
  uint64_t expected = pages.front().word;
  bool stepped = false;
  for (const Page& page : pages) {
    if (!stepped && page.word == expected - 1) {
      stepped = true;
      --expected;
    }
    wrong += page.word != expected++ || page.word == 0 ? 1 : 0;
  }
  return wrong;
}

}  // namespace

int main(int count, char** arguments) {
  if (count != 3) return 2;
  const std::string action = arguments[1];
  const size_t size = std::stoul(arguments[2]) << 20;
  void* start = shmat(shmget(0x4B54, size, IPC_CREAT | 0600), nullptr, 0);
  if (reinterpret_cast<intptr_t>(start) == -1) return 1;
  const std::span pages(static_cast<Page*>(start), size / sizeof(Page));
  if (action == "check") {
    std::cout << count_wrong(pages) << '\n';
    return 0;
  }
  sweep(pages, 1);
  if (action == "quit") {  // in the middle of the second sweep
    sweep(pages.first(pages.size() / 2), 2);
    _exit(0);
  }
  for (uint64_t number = 2; action == "sweep"; ++number) {
    sweep(pages, number);
    if (number == 4) std::cout << "swept\n" << std::flush;
  }
  return 0;
}
