#include "cli/spread/copier.h"

#include <fcntl.h>
#include <sys/eventfd.h>
#include <sys/stat.h>

#include <future>
#include <thread>

#include "tracer/process.h"

namespace keyspan::spread {
namespace {

// Gives this thread one of the first thread's descriptors, at the same number. The runner has one listener,
// which it never closes, and which comes too late for a number as low as those that this uses.
void borrow(int listener) {
  if (listener >= 0 && fcntl(listener, F_GETFD) < 0)
    dup2(tracer::copy_unchecked(getpid(), listener).get(), listener);
}

}  // namespace

Copier::Copier() {
  shared_->finished = os::Fd(os::must(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "cannot make an eventfd"));
}

// No signal ends a wait for a FUSE request that has been read, but the device's closing does. So the thread
// that copies has a table of descriptors without the device, or a killed runner would never end.
void Copier::start() {
  start_closer();
  std::promise<bool> parting;
  std::future<bool> has_parted = parting.get_future();
  std::thread([shared = shared_, parting = std::move(parting)]() mutable {
    const auto kept = static_cast<unsigned>(shared->finished.get());
    parting.set_value(close_range(kept + 1, ~0U, CLOSE_RANGE_UNSHARE) == 0 &&
                      close_range(0, kept - 1, 0) == 0);
    for (;;) {
      std::unique_lock lock(shared->mutex);
      shared->news.wait(lock, [&] { return shared->unstarted != 0; });
      Job& job = shared->jobs[shared->jobs.size() - shared->unstarted--];
      lock.unlock();
      job.result = job.work(job.bytes);
      eventfd_write(shared->finished.get(), 1);
    }
  }).detach();
  if (!has_parted.get()) throw std::runtime_error("cannot give a thread its own descriptors");
}

void Copier::start_closer() {
  std::thread([shared = shared_] {
    for (;;) {
      std::unique_lock lock(shared->mutex);
      shared->has_unwanted.wait(lock, [&] { return !shared->unwanted.empty(); });
      const std::vector<os::Fd> closing = std::exchange(shared->unwanted, {});
      lock.unlock();
    }
  }).detach();
}

void Copier::fetch(const HeldCall& call, int64_t skipped, int64_t most, Done done) {
  const auto work = [=](std::string& bytes) {
    borrow(call.listener());
    return call.copy_from_caller(skipped, most, bytes);
  };
  add({work, std::move(done)});
}

void Copier::store(const HeldCall& call, int64_t skipped, std::string bytes, Done done) {
  const auto work = [=](const std::string& kept) {
    borrow(call.listener());
    return call.copy_to_caller(skipped, kept);
  };
  add({work, std::move(done), std::move(bytes)});
}

void Copier::refresh(std::string path, Done done) {
  const auto work = [](const std::string& file) -> int64_t {
    struct statx status{};
    return statx(AT_FDCWD, file.c_str(), AT_STATX_FORCE_SYNC, STATX_SIZE, &status) == 0 ? 0 : -errno;
  };
  add({work, std::move(done), std::move(path)});
}

void Copier::close(os::Fd file) {
  const std::scoped_lock lock(shared_->mutex);
  shared_->unwanted.push_back(std::move(file));
  shared_->has_unwanted.notify_one();
}

void Copier::add(Job job) {
  std::unique_lock lock(shared_->mutex);
  shared_->jobs.push_back(std::move(job));
  ++shared_->unstarted;
  lock.unlock();
  shared_->news.notify_one();
}

void Copier::finish() {
  eventfd_t count = 0;
  for (eventfd_read(finished(), &count); count > 0; --count) {
    std::unique_lock lock(shared_->mutex);
    Job job = std::move(shared_->jobs.front());
    shared_->jobs.pop_front();
    lock.unlock();
    job.done(job.result, job.bytes);
  }
}

}  // namespace keyspan::spread
