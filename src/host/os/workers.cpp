#include "os/workers.h"

#include <pthread.h>
#include <sched.h>
#include <sys/eventfd.h>

#include <algorithm>

#include "base/check.h"
#include "os/cores.h"
#include "os/scheduling.h"
#include "os/start_thread.h"

namespace keyspan::os {

namespace {

size_t thread_limit = SIZE_MAX;

// While it lasts, new threads get a fraction of the usual stack. Strict overcommit and rlimits count all of a
// stack, and a large machine has many workers.
class SmallStacks {
 public:
  SmallStacks() {
    constexpr size_t kLeast = size_t{1} << 20;
    pthread_getattr_default_np(&attributes_);
    pthread_attr_getstacksize(&attributes_, &usual_);
    set(std::max(usual_ / 8, kLeast));
  }
  SmallStacks(const SmallStacks&) = delete;
  ~SmallStacks() {
    set(usual_);
    pthread_attr_destroy(&attributes_);
  }

 private:
  void set(size_t size) {
    pthread_attr_setstacksize(&attributes_, size);
    pthread_setattr_default_np(&attributes_);
  }

  pthread_attr_t attributes_{};
  size_t usual_ = 0;
};

}  // namespace

// Half of a few cores, and a quarter of the others. A thread starts only when those before it are busy.
size_t Workers::worthwhile() {
  const size_t cores = usable_cores();
  return std::min({cores / 2, 2 + cores / 4, thread_limit});
}

void Workers::limit(size_t most_threads) { thread_limit = most_threads; }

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
      const SmallStacks small;
      threads_.push_back(start_thread([&] { return std::thread(body); }));
    } catch (const std::system_error&) {
      if (threads_.empty()) return do_job({std::move(work), std::move(done)});
    }
  }
  const bool may_linger = loop_.may_workers_linger();
  {
    const std::lock_guard lock(mutex_);
    waiting_.push_back({std::move(work), std::move(done)});
    may_linger_ = may_linger;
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
  job_ended_.notify_one();
  eventfd_write(bell_.get(), 1);
}

void Workers::await_work() {
  if (unfinished_ == 0) return;
  std::unique_lock lock(mutex_);
  job_ended_.wait(lock, [this] { return finished_.size() == unfinished_; });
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
