#include "pager/write_bits.h"

#include <sys/uio.h>

#include <atomic>
#include <mutex>

#include "pages/memory.h"

namespace keyspan::pager {
namespace {

// A job stays within one page table, since two threads in one would fight over its lock.
constexpr uint64_t kTable = 512 * pages::kPageSize;
constexpr uint64_t kShortest = 192 * pages::kPageSize;  // a thread crosses less before a worker is any help
constexpr size_t kMostJobs = 64;

// A job takes about 400 µs, unless the program has just discarded its mapping of a page. Then the worker
// waits for the loop, like any other process that writes there from outside.
constexpr Duration kPatience = 20ms;

}  // namespace

struct WriteBits::Job {
  // The kernel holds the target for writing, which faults it in, before it finds that there is no source.
  void run() {
    const std::lock_guard lock(running);
    if (over) return;
    const iovec source{nullptr, 1};
    for (const iovec& target : targets) process_vm_writev(process, &source, 1, &target, 1, 0);
    over = true;
  }

  void await() {
    if (!std::unique_lock(running, kPatience)) over = true;
  }

  pid_t process = 0;
  uint64_t start = 0;  // of the table
  std::vector<iovec> targets;
  std::timed_mutex running;
  std::atomic<bool> over = false;
};

void WriteBits::add(uint64_t start, uint64_t end) {
  if (end - start < kShortest) return;
  while (start < end) {
    if (added_.empty() || added_.back()->start / kTable != start / kTable) {
      added_.push_back(std::make_shared<Job>());
      added_.back()->start = start / kTable * kTable;
    }
    Job& job = *added_.back();
    const uint64_t length = std::min(end, job.start + kTable) - start;
    job.targets.push_back({reinterpret_cast<void*>(start), length});
    start += length;
  }
}

void WriteBits::restore(os::Workers& workers, pid_t process) {
  std::erase_if(jobs_, [](const auto& job) { return job->over.load(); });
  for (const auto& job : std::exchange(added_, {})) {
    if (process == 0 || !workers.available() || workers.unfinished() >= kMostJobs) return;
    job->process = process;
    jobs_.push_back(job);
    workers.run([job] { job->run(); }, [] {});
  }
}

void WriteBits::cancel(uint64_t start, uint64_t end) {
  const auto overlaps = [&](const auto& job) { return job->start < end && start < job->start + kTable; };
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
