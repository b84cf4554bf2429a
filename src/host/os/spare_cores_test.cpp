#include "os/spare_cores.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <thread>

#include "os/event_loop.h"

namespace keyspan::os {
namespace {

TEST(SpareCores, AFewCoresAreNeverPlenty) {
  std::thread([] {
    cpu_set_t cores;
    ASSERT_EQ(sched_getaffinity(0, sizeof(cores), &cores), 0);
    for (int core = 0; CPU_COUNT(&cores) > 7; ++core) CPU_CLR(core, &cores);
    ASSERT_EQ(sched_setaffinity(0, sizeof(cores), &cores), 0);
    const SystemClock clock;
    EXPECT_FALSE(SpareCores(clock).plenty(clock.now()));
  }).join();
}

}  // namespace
}  // namespace keyspan::os
