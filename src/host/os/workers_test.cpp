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

size_t own_stack_size() {
  pthread_attr_t own;
  size_t size = 0;
  pthread_getattr_np(pthread_self(), &own);
  pthread_attr_getstacksize(&own, &size);
  pthread_attr_destroy(&own);
  return size;
}

TEST(Workers, HaveSmallerStacksThanOtherThreads) {
  EventLoop loop;
  Workers workers(loop, 1);
  size_t workers_size = 0;
  workers.run([&] { workers_size = own_stack_size(); }, [&] { loop.stop(); });
  Idle output;
  loop.run(output);
  std::thread([&] { EXPECT_LT(workers_size, own_stack_size()); }).join();
}

TEST(Workers, CanBeAwaitedWithoutFinishingTheirJobs) {
  EventLoop loop;
  Workers workers(loop, 2);
  std::atomic<int> worked = 0;
  int finished = 0;
  const auto work = [&] {
    usleep(1000);
    ++worked;
  };
  for (int job = 0; job < 10; ++job) workers.run(work, [&] { ++finished; });
  workers.await_work();
  EXPECT_EQ(worked, 10);
  EXPECT_EQ(finished, 0);
  workers.finish_jobs();
  EXPECT_EQ(finished, 10);
}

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
