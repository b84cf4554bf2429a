#include "cli/spread/copier.h"

#include <fcntl.h>
#include <sys/eventfd.h>
#include <sys/stat.h>

#include <future>
#include <thread>

namespace keyspan::spread {

Copier::Copier() {
  shared_->finished = os::Fd(os::must(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "cannot make an eventfd"));
}

void Copier::start() {
  std::thread([shared = shared_] {
    for (;;) {
      std::unique_lock lock(shared->mutex);
      shared->news.wait(lock, [&] { return shared->unstarted != 0; });
      Job& job = shared->jobs[shared->jobs.size() - shared->unstarted--];
      lock.unlock();
      job.result = job.work(job.bytes);
      eventfd_write(shared->finished.get(), 1);
    }
  }).detach();
}

void Copier::fetch(const HeldCall& call, int64_t skipped, int64_t most, Done done) {
  add({[=](std::string& bytes) { return call.copy_from_caller(skipped, most, bytes); }, std::move(done)});
}

void Copier::store(const HeldCall& call, int64_t skipped, std::string bytes, Done done) {
  add({[=](const std::string& kept) { return call.copy_to_caller(skipped, kept); }, std::move(done),
       std::move(bytes)});
}

// No signal ends a wait for a FUSE request that has been read, but the device's closing does. So the thread
// that waits keeps no file, or a killed runner would never end.
void Copier::refresh(std::string path, Done done) {
  const auto work = [](const std::string& file) -> int64_t {
    try {
      return std::async(std::launch::async,
                        [&]() -> int64_t {
                          struct statx status{};
                          const bool is_done =
                              close_range(0, ~0U, CLOSE_RANGE_UNSHARE) == 0 &&
                              statx(AT_FDCWD, file.c_str(), AT_STATX_FORCE_SYNC, STATX_SIZE, &status) == 0;
                          return is_done ? 0 : -errno;
                        })
          .get();
    } catch (const std::system_error& error) {
      return -error.code().value();
    }
  };
  add({work, std::move(done), std::move(path)});
}

void Copier::close(os::Fd file) {
  add({[number = file.release()](const std::string&) { return ::close(number); },
       [](int64_t, const std::string&) {}});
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
