#include "os/workers.h"

#include <gtest/gtest.h>
#include <pthread.h>

namespace keyspan::os {
namespace {

// While it lasts, no thread can be given a stack.
class NoThreads {
 public:
  NoThreads() {
    pthread_getattr_default_np(&usual_);
    pthread_attr_t huge;
    pthread_attr_init(&huge);
    pthread_attr_setstacksize(&huge, size_t{1} << 60);
    pthread_setattr_default_np(&huge);
  }
  ~NoThreads() { pthread_setattr_default_np(&usual_); }

 private:
  pthread_attr_t usual_{};
};

struct Idle final : Task {
  bool poll() override { return false; }
  Time prepare_to_sleep() override { return kNever; }
};

TEST(Workers, DoTheWorkThoughNoThreadCanStart) {
  EventLoop loop;
  Workers workers(loop, 2);
  bool worked = false;
  const NoThreads shortage;
  workers.run([&] { worked = true; }, [&] { loop.stop(); });
  Idle output;
  loop.run(output);
  EXPECT_TRUE(worked);
  EXPECT_EQ(workers.unfinished(), 0);
}

}  // namespace
}  // namespace keyspan::os
