#include "os/detached_pool.h"

#include <sys/eventfd.h>

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "os/start_thread.h"

namespace keyspan::os {
namespace {

constexpr Duration kLongestIdle = 10s;

}  // namespace

struct DetachedPool::Shared {
  void serve() {
    std::unique_lock lock(mutex);
    while (changed.wait_for(lock, kLongestIdle, [&] { return closed || !jobs.empty(); }) && !closed) {
      std::function<void()> job = std::move(jobs.front());
      jobs.pop_front();
      --idle;
      lock.unlock();
      std::exchange(job, nullptr)();
      eventfd_write(bell.get(), 1);
      lock.lock();
      ++idle;
    }
    --idle;
  }

  const Fd bell{must(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "create an eventfd")};
  std::mutex mutex;  // guards the members below
  std::condition_variable changed;
  std::deque<std::function<void()>> jobs;
  size_t idle = 0;
  bool closed = false;
};

DetachedPool::DetachedPool(EventLoop& loop)
    : shared_(std::make_shared<Shared>()),
      watch_(loop.watch(shared_->bell.get(), EPOLLIN | EPOLLET, [](uint32_t) {})) {}

DetachedPool::~DetachedPool() {
  const std::lock_guard lock(shared_->mutex);
  shared_->closed = true;
  shared_->changed.notify_all();
}

bool DetachedPool::run(std::function<void()> job) {
  std::unique_lock lock(shared_->mutex);
  if (shared_->idle == shared_->jobs.size()) {
    try {
      start_thread([&] { return std::thread(&Shared::serve, shared_); }).detach();
    } catch (const std::system_error&) {
      return false;
    }
    ++shared_->idle;
  }
  shared_->jobs.push_back(std::move(job));
  lock.unlock();
  shared_->changed.notify_one();
  return true;
}

}  // namespace keyspan::os
