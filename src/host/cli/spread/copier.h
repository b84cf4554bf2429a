#pragma once

#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <vector>

#include "cli/spread/held_call.h"
#include "os/fd.h"

namespace keyspan::spread {

// Copies bytes from and to the buffers of held calls, on a thread of its own. A buffer may be a mapping of a
// forwarded file, whose pages the runner must go on serving.
class Copier {
 public:
  // Gets a count or -errno.
  using Done = std::function<void(int64_t result, std::string& bytes)>;

  Copier();

  // The kernel makes no thread for a process whose children would be in another pid namespace.
  void start();

  // These start so many bytes into the call's buffers.
  void fetch(const HeldCall& call, int64_t skipped, int64_t most, Done done);
  void store(const HeldCall& call, int64_t skipped, std::string bytes, Done done);

  // Has the kernel ask for a forwarded file's attributes, which the runner must serve meanwhile too.
  void refresh(std::string path, Done done);

  // Closes a copy of a forwarded file, since that waits for the runner too.
  void close(os::Fd file);

  // Call finish() when it is readable.
  int finished() const { return shared_->finished.get(); }
  void finish();

 private:
  struct Job {
    std::function<int64_t(std::string&)> work;
    Done done;
    std::string bytes;
    int64_t result = 0;
  };

  // The threads may outlast us.
  struct Shared {
    std::mutex mutex;
    std::condition_variable news;
    std::deque<Job> jobs;  // until they are finished
    size_t unstarted = 0;  // the last ones
    os::Fd finished;
    std::condition_variable has_unwanted;
    std::vector<os::Fd> unwanted;  // for a second thread, which shares the runner's descriptors
  };

  void start_closer();
  void add(Job job);

  const std::shared_ptr<Shared> shared_ = std::make_shared<Shared>();
};

}  // namespace keyspan::spread
