#pragma once

#include "sysv/testing/test_cluster.h"

namespace keyspan::sysv {

using Verb = SpaceCall::Verb;

inline constexpr uint32_t kAda = 1001;
inline constexpr uint32_t kBob = 1002;

inline Settings with_three_sets() {
  Settings settings = TestCluster::few_shards();
  settings.limits.semmni = 3;
  return settings;
}

class Spaces : public testing::Test {
 protected:
  Thread& begin(const Credentials& who, Request request, int node = 1) {
    Thread& thread = c.spawn(node);
    thread.subject.credentials = who;
    c.begin(thread, std::move(request));
    return thread;
  }

  Thread& call(const Credentials& who, Request request, int node = 1) {
    Thread& thread = begin(who, std::move(request), node);
    c.settle();
    return thread;
  }

  int64_t value(const Credentials& who, Request request) {
    return call(who, std::move(request)).value().value();
  }
  int64_t ask(uint32_t user, SpaceCall request) { return value({user, user}, std::move(request)); }

  Credentials enter(const std::string& name) {
    const int64_t space = ask(kAda, {Verb::Enter, name});
    EXPECT_GT(space, 0);
    return {.uid = kAda, .space = static_cast<KeySpaceId>(space)};
  }

  int32_t make(const Credentials& who, Kind kind, int32_t key = IPC_PRIVATE) {
    return static_cast<int32_t>(value(who, Get{kind, key, 1, IPC_CREAT | IPC_EXCL | 0666}));
  }

  size_t objects() {
    size_t count = SIZE_MAX;
    c.node(2).caller.inspect([&](const Listing& listing) { count = listing.objects.size(); });
    c.settle();
    return count;
  }

  TestCluster c{with_three_sets()};
};

}  // namespace keyspan::sysv
