#include "os/workers.h"

#include <sched.h>
#include <sys/eventfd.h>

#include <algorithm>

#include "base/check.h"
#include "os/scheduling.h"
#include "os/start_thread.h"

namespace keyspan::os {

size_t Workers::worthwhile() {
  constexpr int kMost = 4;
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof(cores), &cores) == 0 ? std::min(CPU_COUNT(&cores) / 2, kMost) : kMost;
}

Workers::Workers(EventLoop& loop, size_t most_threads)
    : loop_(loop),
      most_threads_(most_threads),
      bell_(must(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "create an eventfd")),
      watch_(loop.watch(bell_.get(), EPOLLIN | EPOLLET, [this](uint32_t) { finish_jobs(); })) {}

Workers::~Workers() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  changed_.notify_all();
  for (std::thread& thread : threads_) thread.join();
}

void Workers::run(std::function<void()> work, std::function<void()> done) {
  KS_CHECK(available());
  ++unfinished_;
  if (threads_.size() < std::min(unfinished_, most_threads_)) {
    // The loop waits for its workers, so they get its priority, which a new thread need not inherit.
    const auto body = [this, scheduling = Scheduling::present()] {
      scheduling.apply();
      serve();
    };
    try {
      threads_.push_back(start_thread([&] { return std::thread(body); }));
    } catch (const std::system_error&) {
      if (threads_.empty()) return do_job({std::move(work), std::move(done)});
    }
  }
  {
    const std::lock_guard lock(mutex_);
    waiting_.push_back({std::move(work), std::move(done)});
    may_linger_ = loop_.polling();
    if (lingering_.exchange(false)) return;
  }
  changed_.notify_one();
}

void Workers::serve() {
  std::unique_lock lock(mutex_);
  while (true) {
    changed_.wait(lock, [this] { return stopping_ || !waiting_.empty(); });
    if (stopping_) return;
    Job job = std::move(waiting_.front());
    waiting_.pop_front();
    lock.unlock();
    do_job(std::move(job));
    lock.lock();
    if (may_linger_ && waiting_.empty() && !lingering_.exchange(true)) linger(lock);
  }
}

// Waking a thread can take as long as its job.
void Workers::linger(std::unique_lock<std::mutex>& lock) {
  lock.unlock();
  const auto end = std::chrono::steady_clock::now() + kLinger;
  while (lingering_ && std::chrono::steady_clock::now() < end) sched_yield();
  lock.lock();
  lingering_ = false;
}

void Workers::do_job(Job job) {
  job.work();
  {
    const std::lock_guard lock(mutex_);
    finished_.push_back(std::move(job));
  }
  eventfd_write(bell_.get(), 1);
}

void Workers::finish_jobs() {
  std::vector<Job> jobs;
  {
    const std::lock_guard lock(mutex_);
    jobs.swap(finished_);
  }
  unfinished_ -= jobs.size();
  for (const Job& job : jobs) job.done();
}

}  // namespace keyspan::os
