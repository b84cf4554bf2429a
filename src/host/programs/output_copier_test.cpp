#include "programs/output_copier.h"

#include <gtest/gtest.h>

#include <future>
#include <thread>

namespace keyspan::programs {
namespace {

TEST(OutputCopier, FetchesThatWaitForAStoreLeaveItAThread) {
  os::EventLoop loop;
  OutputCopier copier(loop);
  std::promise<void> stored;
  const auto fetch = [page = stored.get_future().share()] {
    page.wait();
    return true;
  };
  std::atomic<int> unfinished = 0;
  const auto add = [&](OutputCopier::Transfer transfer, std::function<bool()> begins, bool is_fetch) {
    ++unfinished;
    copier.add({0, std::move(transfer), std::move(begins), [&](bool) { --unfinished; }, is_fetch});
  };
  for (int count = 0; count < 300; ++count) add(fetch, [] { return true; }, true);

  bool has_begun = false;
  add([] { return true; }, [&] { return has_begun = true; }, false);
  EXPECT_TRUE(has_begun);

  stored.set_value();
  while (unfinished > 0) {
    copier.poll();
    std::this_thread::yield();
  }
}

}  // namespace
}  // namespace keyspan::programs
