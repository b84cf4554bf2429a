#include "pager/write_bits.h"

#include <sys/uio.h>

#include <atomic>
#include <mutex>

#include "pages/memory.h"

namespace keyspan::pager {
namespace {

constexpr uint64_t kPiece = 128 * pages::kPageSize;
constexpr size_t kMostJobs = 64;

// A piece takes about 100 µs, unless the program has just discarded its mapping of a page. Then the worker
// waits for the loop, like any other process that writes there from outside.
constexpr Duration kPatience = 20ms;

}  // namespace

struct WriteBits::Job {
  // The kernel pins the target for writing, which faults it in, before it finds that there is no source.
  void run() {
    const std::lock_guard lock(running);
    if (over) return;
    const iovec source{nullptr, 1};
    const iovec target{reinterpret_cast<void*>(start), end - start};
    process_vm_writev(process, &source, 1, &target, 1, 0);
    over = true;
  }

  void await() {
    if (!std::unique_lock(running, kPatience)) over = true;
  }

  pid_t process = 0;
  uint64_t start = 0;
  uint64_t end = 0;
  std::timed_mutex running;
  std::atomic<bool> over = false;
};

void WriteBits::restore(os::Workers& workers, pid_t process, uint64_t start, uint64_t end) {
  std::erase_if(jobs_, [](const auto& job) { return job->over.load(); });
  for (; start < end && jobs_.size() < kMostJobs; start += kPiece) {
    const auto job = jobs_.emplace_back(std::make_shared<Job>());
    job->process = process;
    job->start = start;
    job->end = std::min(end, start + kPiece);
    workers.run([job] { job->run(); }, [] {});
  }
}

void WriteBits::cancel(uint64_t start, uint64_t end) {
  const auto overlaps = [&](const auto& job) { return job->start < end && start < job->end; };
  for (const auto& job : jobs_) {
    if (overlaps(job) && !job->over.exchange(true)) job->await();
  }
  std::erase_if(jobs_, overlaps);
}

void WriteBits::settle() {
  for (const auto& job : jobs_) {
    if (!job->over) job->await();
  }
}

}  // namespace keyspan::pager
