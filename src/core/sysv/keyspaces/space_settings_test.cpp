// Each key space's limits and memory quota, and root's defaults and caps.

#include <sys/msg.h>

#include "base/codec.h"
#include "sysv/keyspaces/shard_spaces.h"
#include "sysv/testing/test_spaces.h"

namespace keyspan::sysv {
namespace {

constexpr uint64_t kPage = 4096;

class SpaceSettings : public Spaces {
 protected:
  int64_t set(const std::string& name, Overrides overrides, uint32_t user = kAda) {
    return std::min<int64_t>(ask(user, {.verb = Verb::Set, .name = name, .overrides = std::move(overrides)}),
                             0);
  }

  size_t fill(const Credentials& who, Kind kind) {
    size_t count = 0;
    while (count < 100 && make(who, kind) >= 0) ++count;
    return count;
  }

  static Get segment(uint64_t pages, int32_t key = IPC_PRIVATE) {
    return {Kind::Segment, key, pages * kPage, IPC_CREAT | 0666};
  }

  // A thread that makes one call after another, each chosen by the last one's result.
  void loop(const Credentials& who, int node, Request first, std::function<Request(int64_t)> next) {
    Thread& thread = begin(who, std::move(first), node);
    thread.observer = [this, &thread, next = std::move(next)] { c.begin(thread, next(*thread.value())); };
  }

  // Node 0 carries the counts to the shards, and is slow.
  void run_beside_slow_counts(int steps, const Thread* until = nullptr) {
    c.check_snapshots = false;
    while (steps-- > 0 && (until == nullptr || !until->value())) {
      c.node(0).silent = steps % 8 != 0;
      c.deliver();
    }
  }

  std::optional<int64_t> ask_beside_loops(SpaceCall request) {
    const Thread& asker = begin({}, std::move(request));
    run_beside_slow_counts(50'000, &asker);
    return asker.value();
  }

  void make_and_remove_for_ever(const Credentials& who, int node, uint64_t pages) {
    loop(who, node, segment(pages), [this, node, pages](int64_t id) -> Request {
      EXPECT_GE(id, 0);
      if (id <= 0) return segment(pages, static_cast<int32_t>(c.random() % 99) * 4 + node);
      return control(Kind::Segment, static_cast<int32_t>(id), IPC_RMID);
    });
  }

  Overrides overrides_of(const std::string& name) {
    const auto records =
        decode<std::vector<SpaceRecord>>(call({}, SpaceCall{Verb::List}).result->data).value();
    return std::ranges::find(records, name, &SpaceRecord::name)->overrides;
  }
};

TEST_F(SpaceSettings, ALimitChangesExactlyAndInItsSpaceAlone) {
  const Credentials job = enter("job");
  const Credentials other = enter("other");
  EXPECT_EQ(fill(job, Kind::Set), 3);
  EXPECT_EQ(set("job", {{"semmni", 40}}), 0);
  EXPECT_EQ(fill(job, Kind::Set), 37);
  EXPECT_EQ(fill(other, Kind::Set), 3);

  // The shards are born with the right to make thousands of queues.
  ASSERT_GE(make({}, Kind::Queue), 0);
  EXPECT_EQ(set("default", {{"msgmni", 5}}), -EACCES);
  EXPECT_EQ(set("default", {{"msgmni", 5}}, 0), 0);
  EXPECT_EQ(fill({}, Kind::Queue), 4);
  msginfo info{};
  copy_out(call({}, control(Kind::Queue, 0, IPC_INFO)).result->data, &info);
  EXPECT_EQ(info.msgmni, 5);

  EXPECT_EQ(set("job", {{"semmni", 1}}, kBob), -EACCES);
  EXPECT_EQ(set("job", {{"semmni", 131'073}}), -EDOM);
  EXPECT_EQ(set("job", {{"other", 1}}), -EDOM);
}

TEST_F(SpaceSettings, RacingCallsSpendAQuotaExactlyAndFreedBytesComeBack) {
  const Credentials job = enter("job");
  ASSERT_EQ(set("job", {{kMemory, 1000 * kPage}}), 0);
  for (int round = 0; round < 10; ++round) {
    std::vector<Thread*> racers(16);
    for (int i = 0; Thread * &racer : racers) racer = &begin(job, segment(100), i++ % 4);
    c.settle();
    ASSERT_EQ(std::ranges::count(racers, -ENOMEM, &Thread::value), 6);
    EXPECT_EQ(make(job, Kind::Set), -ENOMEM);
    for (const Thread* racer : racers) {
      if (racer->value() >= 0)
        call(job, control(Kind::Segment, static_cast<int32_t>(*racer->value()), IPC_RMID));
    }
  }
}

TEST_F(SpaceSettings, CreatorsOfOneKeyAllGetTheSegmentThatFillsTheQuota) {
  const Credentials job = enter("job");
  ASSERT_EQ(set("job", {{kMemory, 1000 * kPage}, {"shmmni", 2}}), 0);
  for (int32_t key = 1; key <= 30; ++key) {
    std::vector<Thread*> racers(4);
    for (int i = 0; Thread * &racer : racers) racer = &begin(job, segment(1000, key), i++);
    c.settle();
    const int64_t id = racers.front()->value().value();
    ASSERT_EQ(std::ranges::count(racers, id, &Thread::value), 4);
    ASSERT_EQ(value(job, control(Kind::Segment, static_cast<int32_t>(id), IPC_RMID)), 0);
  }
}

TEST_F(SpaceSettings, MessagesShareTheQuotaAcrossQueues) {
  const Credentials job = enter("job");
  const std::array queues{make(job, Kind::Queue), make(job, Kind::Queue)};
  const auto send = [&](int32_t queue) { return value(job, Send{queue, 1, Bytes(std::string(40, 'x'))}); };
  EXPECT_EQ(set("job", {{kMemory, 2 * kBytesPerObject - 1}}), -EDQUOT);
  EXPECT_EQ(overrides_of("job"), Overrides());
  ASSERT_EQ(set("job", {{kMemory, 2 * kBytesPerObject + 5 * (40 + kBytesPerMessage)}}), 0);
  for (int i = 0; i < 5; ++i) ASSERT_EQ(send(queues[0]), 0);
  EXPECT_EQ(send(queues[1]), -ENOMEM);
  EXPECT_EQ(value(job, Receive{queues[0], 0, 40}), 40);
  EXPECT_EQ(send(queues[1]), 0);
  EXPECT_EQ(send(queues[0]), -ENOMEM);
  ASSERT_EQ(set("job", {{kMemory, 0}}), 0);
  EXPECT_EQ(send(queues[0]), 0);
}

// Homes keep parts of earlier loans, which must neither delay an answer nor change it.
TEST_F(SpaceSettings, AQuotaThatIsUsedAgainAndAgainAnswersLikeOneCounter) {
  struct Object {
    Kind kind;
    int32_t id;
    uint64_t bytes;
  };
  const Credentials job = enter("job");
  uint64_t quota = 20 * kPage;
  uint64_t used = 0;
  std::vector<Object> made;
  int nodes = 4;
  ASSERT_EQ(set("job", {{kMemory, quota}, {"semmni", 100}, {"msgmnb", 1 << 20}}), 0);
  const auto answer = [&](Request request) {
    const Thread& thread = begin(job, std::move(request), static_cast<int>(c.random() % nodes));
    for (int steps = 0; steps < 10'000 && c.deliver();) ++steps;
    return thread.value().value();
  };
  const auto spend = [&](Request request, uint64_t bytes) {
    const int64_t result = answer(std::move(request));
    EXPECT_EQ(std::min<int64_t>(result, 0), used + bytes <= quota ? 0 : -ENOMEM);
    if (result >= 0) used += bytes;
    return static_cast<int32_t>(result);
  };
  for (int round = 0; round < 1000 && !HasFailure(); ++round) {
    if (round == 500) c.set_standing(--nodes, Standing::Expelled);
    std::ranges::shuffle(made, c.random);
    const uint64_t choice = c.random() % 10;
    if (choice == 0) {
      quota = used + 1 + c.random() % (20 * kPage);
      ASSERT_EQ(set("job", {{kMemory, quota}}), 0);
    } else if (choice < 5 || made.empty()) {
      const Kind kind = std::array{Kind::Set, Kind::Queue, Kind::Segment}[c.random() % 3];
      const uint64_t size = 1 + c.random() % (kind == Kind::Set ? 16'000 : 24 * kPage);
      const uint64_t bytes = quota_cost(kind, size);
      const int32_t id = spend(Get{kind, round % 2 * round, size, IPC_CREAT | 0666}, bytes);
      if (id >= 0) made.push_back({kind, id, bytes});
    } else if (Object& last = made.back(); last.kind == Kind::Queue && choice < 8) {
      const std::string text(c.random() % 8192, 'x');
      const uint64_t bytes = text.size() + kBytesPerMessage;
      if (spend(Send{last.id, 1, Bytes(text)}, bytes) == 0) last.bytes += bytes;
    } else {
      ASSERT_EQ(answer(control(last.kind, last.id, IPC_RMID)), 0);
      used -= last.bytes;
      made.pop_back();
    }
  }
}

TEST_F(SpaceSettings, ADeadBorrowerLeaksNothing) {
  const Credentials job = enter("job");
  ASSERT_EQ(set("job", {{kMemory, 10 * kPage}}), 0);
  int32_t key = 1;
  while (shard_of_key(c.settings, Kind::Segment, key, job.space) == kSpacesShard) ++key;
  begin(job, segment(10, key), 3);
  for (int i = 0; i < 3; ++i) ASSERT_TRUE(c.deliver());  // the call, NeedMemory and Borrow
  c.node(3).silent = true;
  const Thread& next = call(job, segment(10));
  EXPECT_FALSE(next.value());
  c.set_standing(3, Standing::Expelled);
  c.settle();
  EXPECT_GE(next.value(), 0);
}

TEST_F(SpaceSettings, ShardsDoNotGrowWithTheSpacesThatHaveGone) {
  const auto bytes_after = [&](int jobs) {
    for (int job = 0; job < jobs; ++job) {
      const Credentials who = enter("job");
      EXPECT_EQ(set("job", {{kMemory, 1000 * kPage}, {"semmni", 40}}), 0);
      EXPECT_GE(make(who, Kind::Queue, 1), 0);
      EXPECT_GE(ask(kAda, {Verb::Remove, "job"}), 0);
    }
    size_t bytes = 0;
    for (ShardId shard = 0; shard < c.settings.object_shards; ++shard) bytes += c.state_bytes(shard);
    return bytes;
  };
  constexpr int kJobs = 50;
  const size_t before = bytes_after(5);
  EXPECT_LT(bytes_after(kJobs), before + size_t{kJobs} * c.settings.object_shards);
}

TEST_F(SpaceSettings, ARebornShardLearnsThemAgain) {
  const Credentials job = enter("job");
  ASSERT_EQ(set("job", {{"shmmax", kPage}}), 0);
  c.lose(2);
  c.give_rebirth(2);
  for (int32_t key = 1; key < 20; ++key) EXPECT_EQ(value(job, segment(2, key)), -EINVAL);
}

TEST_F(SpaceSettings, AQuotaNeedsRoomOnEveryNode) {
  enter("job");
  Thread& watcher = c.spawn(2);
  watcher.observer = [&] {
    const uint64_t version = decode<Bulletin>(watcher.result->data)->version;
    c.begin(watcher, SpaceCall{.verb = Verb::Watch, .number = version, .room = 50 * kPage});
  };
  c.begin(watcher, SpaceCall{Verb::Watch});
  c.settle();
  EXPECT_EQ(set("job", {{kMemory, 51 * kPage}}), -ENOMEM);
  EXPECT_EQ(set("job", {{kMemory, 50 * kPage}}), 0);
  EXPECT_EQ(ask(0, {.verb = Verb::Create, .name = "new", .overrides = {{kMemory, 51 * kPage}}}), -ENOMEM);
  EXPECT_EQ(ask(0, {Verb::Remove, "new"}), -ENOENT);
}

TEST_F(SpaceSettings, DefaultsAndCapsBindOwnersAndTheirJobs) {
  const SpaceCall defaults{.verb = Verb::SetDefaults, .overrides = {{kMemory, 60}, {"msgmnb", 100}}};
  EXPECT_EQ(ask(kAda, defaults), -EPERM);
  ASSERT_EQ(ask(0, defaults), 0);
  ASSERT_EQ(ask(0, {.verb = Verb::SetCaps, .owner = SitePolicy::kEveryUser, .overrides = {{"msgmni", 7}}}),
            0);
  ASSERT_EQ(ask(0, {.verb = Verb::SetCaps, .owner = kAda, .overrides = {{kMemory, 100}}}), 0);
  enter("job");
  EXPECT_EQ(overrides_of("job"), (Overrides{{kMemory, 60}, {"msgmnb", 100}, {"msgmni", 7}}));
  ASSERT_GT(ask(0, {Verb::Create, "slurm:1", kAda}), 0);
  EXPECT_EQ(quota_of(overrides_of("slurm:1")), 40);
  EXPECT_EQ(ask(kAda, {Verb::Enter, "third"}), -ERANGE);
  EXPECT_GT(ask(kBob, {Verb::Enter, "third"}), 0);

  for (const Overrides& over : {Overrides{{kMemory, 61}}, {{kMemory, 0}}, {{"msgmni", 8}}})
    EXPECT_EQ(set("job", over), -ERANGE);
  EXPECT_EQ(set("job", {{"msgmni", 8}}, 0), 0);
  EXPECT_EQ(set("job", {{kMemory, 10}}), 0);
  EXPECT_EQ(overrides_of("job"), (Overrides{{kMemory, 10}, {"msgmnb", 100}, {"msgmni", 8}}));
}

TEST_F(SpaceSettings, ARefusedChangeBindsNoCall) {
  const Credentials job = enter("job");
  make(job, Kind::Segment);
  loop(job, 2, Get{Kind::Set, 1, 2}, [](int64_t value) {
    EXPECT_EQ(value, -ENOENT);
    return Get{Kind::Set, 1, 2};
  });
  EXPECT_EQ(ask_beside_loops({.verb = Verb::Set, .name = "job", .overrides = {{kMemory, 1}, {"semmsl", 1}}}),
            -EDQUOT);
}

TEST_F(SpaceSettings, AChangeWaitsUntilASuspectHasHeardOrIsExpelled) {
  enter("job");
  call({}, SpaceCall{Verb::Watch}, 3);
  c.set_standing(3, Standing::Suspected);
  const Thread& change = call({}, SpaceCall{.verb = Verb::Set, .name = "job", .overrides = {{"msgmax", 9}}});
  EXPECT_FALSE(change.value());
  c.set_standing(3, Standing::Expelled);
  c.settle();
  EXPECT_GE(change.value(), 0);
}

TEST_F(SpaceSettings, WhatMovesBetweenShardsDuringACountIsNotCountedTwice) {
  const Credentials job = enter("job");
  ASSERT_EQ(set("job", {{kMemory, 1000 * kPage}}), 0);
  for (const int node : {1, 2}) make_and_remove_for_ever(job, node, 40);
  for (int round = 0; round < 40 && !HasFailure(); ++round) {
    const uint64_t quota = (round % 2 == 0 ? 1000 : 100) * kPage;
    EXPECT_GE(ask_beside_loops({.verb = Verb::Set, .name = "job", .overrides = {{kMemory, quota}}}), 0);
    run_beside_slow_counts(2000);
  }
}

TEST_F(SpaceSettings, ARestoreWaitsForNoLaterCount) {
  std::vector<Credentials> jobs;
  for (const std::string name : {"a", "b", "c", "d", "e", "f", "g", "h", "i", "j"}) {
    jobs.push_back(enter(name));
    ASSERT_EQ(set(name, {{kMemory, kPage}}), 0);
  }
  for (const Credentials& job : jobs) loop(job, 2, segment(2), [](int64_t) { return segment(2); });
  run_beside_slow_counts(500);
  EXPECT_GT(ask_beside_loops({Verb::Restore, "back"}), 0);
}

TEST_F(SpaceSettings, TheDefaultSpacesAndRootsPolicyOutliveTheirShard) {
  ASSERT_EQ(set("default", {{"semmsl", 40'000}, {kMemory, 1000 * kPage}}, 0), 0);
  ASSERT_EQ(ask(0, {.verb = Verb::SetCaps, .owner = kAda, .overrides = {{kMemory, 100}}}), 0);
  for (const ShardId shard : {kSpacesShard, ShardId{2}}) {
    c.lose(shard);
    c.give_rebirth(shard);
  }
  std::vector<const Thread*> gets;
  for (int32_t key = 1; key < 20; ++key) gets.push_back(&begin({}, Get{Kind::Set, key, 40'000}));
  enter("job");
  for (const Thread* get : gets) EXPECT_EQ(get->value(), -ENOENT);
  EXPECT_EQ(quota_of(overrides_of("job")), 100);
  EXPECT_EQ(value({}, segment(1001)), -ENOMEM);
  EXPECT_GE(value({}, segment(1000)), 0);
}

}  // namespace
}  // namespace keyspan::sysv
