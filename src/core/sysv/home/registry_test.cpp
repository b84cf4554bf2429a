// Keys, ids, limits, segments and lost shards.

#include <algorithm>

#include "sysv/home/slots.h"
#include "sysv/named_semaphore.h"
#include "sysv/testing/test_cluster.h"

namespace keyspan::sysv {
namespace {

Settings with_few_sets(uint32_t sets) {
  Settings settings = TestCluster::few_shards();
  settings.limits.semmni = sets;
  settings.limits.semmns = 100;
  return settings;
}

int32_t key_outside_quota_server(const Settings& settings) {
  int32_t key = 1;
  while (shard_of_key(settings, Kind::Set, key) == kQuotaServerShard) ++key;
  return key;
}

TEST(Registry, ExclusiveCreationHasOneWinnerAndAsksTheQuotaServerOnce) {
  TestCluster c(with_few_sets(1));
  c.check_snapshots = false;
  const int32_t key = key_outside_quota_server(c.settings);
  std::vector<Thread*> racers;
  for (int index = 0; index < 900; ++index) {
    racers.push_back(&c.spawn(index % 4));
    c.begin(*racers.back(), Get{Kind::Set, key, 1, IPC_CREAT | IPC_EXCL});
  }
  c.settle();
  EXPECT_EQ(std::ranges::count(racers, -EEXIST, &Thread::value), 899);
  EXPECT_EQ(std::ranges::count_if(racers, [](Thread* racer) { return racer->value() >= 0; }), 1);
  EXPECT_EQ(c.commands_to[kQuotaServerShard], 1);
}

TEST(Registry, LimitsAreExact) {
  TestCluster c(with_few_sets(5));
  std::vector<int32_t> ids;
  for (int round = 0; round < 200; ++round) {
    if (!ids.empty() && c.random() % 3 == 0) {
      std::ranges::shuffle(ids, c.random);
      EXPECT_EQ(c.call(1, control(Kind::Set, ids.back(), IPC_RMID)).value(), 0);
      ids.pop_back();
    } else if (ids.size() == 5) {
      EXPECT_EQ(make(c, Kind::Set, 1), -ENOSPC);
    } else {
      EXPECT_EQ(make(c, Kind::Set, 101 - 20 * ids.size()), -ENOSPC);
      ids.push_back(make(c, Kind::Set, 20));
      EXPECT_GE(ids.back(), 0);
    }
  }
}

TEST(Registry, RacingCreatorsFillTheLimitExactly) {
  for (uint64_t seed = 0; seed < 50; ++seed) {
    TestCluster c(with_few_sets(7), seed);
    std::vector<Thread*> racers;
    for (int index = 0; index < 12; ++index) {
      racers.push_back(&c.spawn(index % 4));
      c.begin(*racers.back(), Get{Kind::Set, IPC_PRIVATE, 1, 0});
    }
    c.settle();
    EXPECT_EQ(std::ranges::count(racers, -ENOSPC, &Thread::value), 5);
  }
}

TEST(Registry, CreatorThatDiesAtAnyPointLeaksNothing) {
  for (int delivered = 0; delivered < 6; ++delivered) {
    TestCluster c(with_few_sets(1));
    c.begin(c.spawn(1), Get{Kind::Set, 5, 1, IPC_CREAT | 0600});
    for (int step = 0; step < delivered; ++step) c.deliver();
    c.node(1).silent = true;
    Thread& rival = c.call(2, Get{Kind::Set, 5, 1, IPC_CREAT | 0600});
    c.set_standing(1, Standing::Suspected);
    c.settle();
    ASSERT_GE(rival.value(), 0);
    c.set_standing(1, Standing::Expelled);
    c.call(0, control(Kind::Set, *rival.value(), IPC_RMID));
    EXPECT_GE(make(c, Kind::Set, 1), 0);
  }
}

TEST(Registry, DeadIdsStayDead) {
  TestCluster c;
  c.check_snapshots = false;
  std::set<int32_t> seen;
  for (int kept = 0; kept < 20; ++kept) seen.insert(make(c, Kind::Queue, 0));
  for (uint32_t round = 0; round < 20'000; ++round) {
    const int32_t id = make(c, Kind::Queue, 0, 42);
    ASSERT_TRUE(id >= 0 && seen.insert(id).second);
    c.call(0, control(Kind::Queue, id, IPC_RMID));
  }
}

TEST(Slots, NoIdComesBackSoonWhateverElseTheShardHolds) {
  for (const int kept : {0, 1, 31, 200}) {
    Slots slots({5, Settings(), 1, 0});
    std::vector<bool> seen(1U << 21);
    for (int round = 0; round < 200'000; ++round) {
      const int32_t id = slots.take(kDefaultSpace).value_or(-1);
      ASSERT_TRUE(id >= 0 && shard_of_id(Settings(), id) == 5 && !seen[id >> 10]) << kept << " " << round;
      seen[id >> 10] = true;
      if (round >= kept) slots.give_back(id, kDefaultSpace);
    }
  }
}

TEST(Slots, ABusyShardsIdsDoNotComeBackAfterItsLoss) {
  std::vector<bool> seen(1U << 21);
  for (const Birth& birth : {Birth{5, Settings(), 1, 0}, {5, Settings(), 4, 9}, {5, Settings(), 7, 20}}) {
    Slots slots(birth);
    for (int round = 0; round < 100'000; ++round) {
      const int32_t id = slots.take(kDefaultSpace).value_or(-1);
      ASSERT_TRUE(id >= 0 && !seen[id >> 10]) << birth.epoch << " " << round;
      seen[id >> 10] = true;
      slots.give_back(id, kDefaultSpace);
    }
  }
}

TEST(Slots, RemovedIdsStayAwayThroughRestoresOfTwoSpaces) {
  const std::array<KeySpaceId, 2> spaces{kDefaultSpace, kDefaultSpace + 1};
  std::map<KeySpaceId, std::set<int32_t>> seen;
  std::map<KeySpaceId, std::vector<int32_t>> saved;
  for (int life = 0; life < 3; ++life) {
    Slots slots({5, Settings(), 1, 0});
    for (const auto& [space, ids] : saved) slots.resume(space, ids, 7);
    for (const KeySpaceId space : spaces) {
      for (int round = 0; round < 18'000; ++round) {
        const int32_t id = slots.take(space, 7).value_or(-1);
        ASSERT_TRUE(seen[space].insert(id).second) << life << " " << space << " " << round;
        slots.give_back(id, space);
      }
      saved[space] = slots.last_ids(space);
    }
  }
}

TEST(Registry, OneKeyCanMakeEverySegmentAndEachHasASlot) {
  Settings settings;
  settings.limits.shmmni = 300;
  TestCluster c(settings);
  c.check_snapshots = false;
  std::multiset<int64_t> ids;
  for (int count = 0; count < 300; ++count) {
    const int32_t id = make(c, Kind::Segment, 1, 77);
    ASSERT_GE(id, 0) << count;
    ids.insert(id);
    c.call(1, Attach{id, 0});
    c.call(1, control(Kind::Segment, id, IPC_RMID));
    EXPECT_EQ(c.call(1, control(Kind::Segment, id, SHM_STAT)).value(), id);
  }
  EXPECT_EQ(make(c, Kind::Segment, 1, 77), -ENOSPC);

  const int64_t highest = c.call(2, control(Kind::Segment, 0, IPC_INFO)).value().value_or(0);
  std::multiset<int64_t> walked;
  for (int slot = shard_of_key(settings, Kind::Segment, 77); slot <= highest; slot += settings.object_shards)
    walked.insert(c.call(2, control(Kind::Segment, slot, SHM_STAT)).value().value_or(0));
  EXPECT_EQ(walked, ids);
}

TEST(Registry, NamedSemaphoresCountAgainstNoLimit) {
  Settings settings = TestCluster::few_shards();
  settings.limits.shmmni = 1;
  TestCluster c(settings);
  for (int32_t key = 1; key <= 10; ++key) {
    if (key == 5) {
      ASSERT_GE(make(c, Kind::Segment, 1), 0);
    }
    const int64_t id =
        c.call(1, Get{Kind::Segment, key, 100, IPC_CREAT | kNamedSemaphore}).value().value_or(-1);
    ASSERT_GE(id, 0);
    if (key % 2 == 0) c.call(1, control(Kind::Segment, static_cast<int32_t>(id), kUnlinkSemaphore));
  }
  EXPECT_EQ(make(c, Kind::Segment, 1), -ENOSPC);
  EXPECT_EQ(read_as<shm_info>(c.call(2, control(Kind::Segment, 0, SHM_INFO)).result->data).used_ids, 1);
}

// Each worker has one set at most, and there is room for one each.
TEST(Registry, NobodyIsRefusedBelowTheLimitWhileOthersCreateAndRemove) {
  constexpr int kWorkers = 3;
  for (uint64_t seed = 0; seed < 20; ++seed) {
    Settings settings = TestCluster::few_shards(32);
    settings.limits.semmni = kWorkers;
    TestCluster c(settings, seed);
    c.check_snapshots = false;
    int32_t key = 0;
    std::vector<std::pair<Thread*, bool>> workers(kWorkers);
    for (int node = 0; node < kWorkers; ++node) workers[node].first = &c.spawn(node);
    while (key < 100) {
      for (auto& [worker, creates] : workers) {
        if (worker->call != 0 && !worker->result) continue;
        const auto last = static_cast<int32_t>(worker->value().value_or(0));
        ASSERT_GE(last, 0) << seed;
        creates = !creates;
        creates ? c.begin(*worker, Get{Kind::Set, ++key, 1, IPC_CREAT | 0600})
                : c.begin(*worker, control(Kind::Set, last, IPC_RMID));
      }
      c.node(0).silent = c.random() % 8 != 0;
      c.deliver();
    }
  }
}

// Node 1 always has one or two sets: it makes the next, and then removes the last. Node 0 is slow.
void churn_until_answered(TestCluster& c, const Request& request,
                          const std::function<void(const Result&)>& check) {
  c.check_snapshots = false;
  int32_t key = 1;
  std::deque<int32_t> ids{make(c, Kind::Set, 5, key)};
  Thread &worker = c.spawn(1), &asker = c.spawn(0);
  const auto create = [&] { c.begin(worker, Get{Kind::Set, ++key, 5, IPC_CREAT | 0600}); };
  worker.observer = [&] {
    ASSERT_GE(worker.value(), 0);
    if (ids.size() == 2) {
      ids.pop_front();
      return create();
    }
    ids.push_back(static_cast<int32_t>(worker.result->value));
    c.begin(worker, control(Kind::Set, ids.front(), IPC_RMID));
  };
  create();
  c.begin(asker, request);
  while (!asker.result) {
    ASSERT_LT(key, 2000);
    c.node(0).silent = c.random() % 8 != 0;
    c.deliver();
  }
  check(*asker.result);
  for (const int32_t last = key + 2; key < last;) ASSERT_TRUE(c.deliver());
}

TEST(Registry, ACreationThatCannotFitIsRefusedWhileOthersComeAndGo) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    Settings settings = TestCluster::few_shards(32);
    settings.limits.semmns = 20;
    TestCluster c(settings, seed);
    churn_until_answered(c, Get{Kind::Set, IPC_PRIVATE, 16, 0600},
                         [](const Result& result) { EXPECT_EQ(result.value, -ENOSPC); });
  }
}

// Sixteen workers share room for two sets, and each removes its own at once.
TEST(Registry, CreatorsAtTheLimitAreAnsweredInTurn) {
  constexpr int kWorkers = 16;
  for (uint64_t seed = 0; seed < 5; ++seed) {
    Settings settings = TestCluster::few_shards(32);
    settings.limits.semmni = 2;
    TestCluster c(settings, seed);
    c.check_snapshots = false;
    int32_t key = 0;
    std::map<Thread*, int32_t> creating;  // which key
    const auto create = [&](Thread& worker) {
      creating[&worker] = ++key;
      c.begin(worker, Get{Kind::Set, key, 1, IPC_CREAT | 0600});
    };
    for (int index = 0; index < kWorkers; ++index) {
      Thread& worker = c.spawn(index % 4);
      worker.observer = [&] {
        const int64_t id = worker.result->value;
        if (creating.erase(&worker) == 0 || id == -ENOSPC) return create(worker);
        c.begin(worker, control(Kind::Set, static_cast<int32_t>(id), IPC_RMID));
      };
      create(worker);
    }
    while (key < 20 * kWorkers) {
      ASSERT_TRUE(c.deliver());
      for (const auto& [worker, own] : creating) ASSERT_LT(key - own, 3 * kWorkers) << seed;
    }
  }
}

TEST(Registry, TheNextInLineCountsForASuspectedCreator) {
  TestCluster c(with_few_sets(1));
  make(c, Kind::Set, 1);
  Thread& first = c.spawn(1);
  c.begin(first, Get{Kind::Set, key_outside_quota_server(c.settings), 1, IPC_CREAT | 0600});
  for (const size_t before = c.commands_to[kQuotaServerShard]; c.commands_to[kQuotaServerShard] == before;)
    c.deliver();
  c.node(1).silent = true;
  const Thread& second = c.call(2, Get{Kind::Set, IPC_PRIVATE, 1, 0600});
  c.set_standing(1, Standing::Suspected);
  c.settle();
  EXPECT_EQ(second.value(), -ENOSPC);
  c.node(1).silent = false;
  c.settle();
  EXPECT_EQ(first.value(), -ENOSPC);
}

TEST(Registry, InfoGivesACountThatWasTrue) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    TestCluster c(TestCluster::few_shards(32), seed);
    churn_until_answered(c, control(Kind::Set, 0, SEM_INFO), [](const Result& result) {
      const auto info = read_as<seminfo>(result.data);
      EXPECT_TRUE(info.semusz == 1 || info.semusz == 2) << info.semusz;
      EXPECT_EQ(info.semaem, 5 * info.semusz);
    });
  }
}

TEST(Registry, CreationsPassASuspectedNodesCount) {
  TestCluster c;
  Thread& asker = c.spawn(1);
  c.begin(asker, control(Kind::Set, 0, SEM_INFO));
  const Thread* creator = nullptr;
  for (int32_t key = 1; creator == nullptr || creator->result; ++key) {
    c.node(1).silent = false;
    ASSERT_TRUE(c.deliver());
    c.node(1).silent = true;
    creator = &c.call(2, Get{Kind::Set, key, 1, IPC_CREAT | 0600});
  }
  c.set_standing(1, Standing::Suspected);
  c.settle();
  EXPECT_GE(creator->value(), 0);
  c.node(1).silent = false;
  c.settle();
  EXPECT_TRUE(asker.result);
}

TEST(Registry, CreationsPassACountThatWaitsForAShardThatIsCutOff) {
  TestCluster c;
  const auto create = [&]() -> Thread& { return c.call(2, Get{Kind::Set, IPC_PRIVATE, 1, 0600}); };
  Thread& asker = c.spawn(1);
  c.begin(asker, control(Kind::Set, 0, SEM_INFO));
  const Thread* creator = nullptr;
  int made = 0;
  for (; creator == nullptr || creator->result; ++made) {
    c.node(1).silent = false;
    ASSERT_TRUE(c.deliver());
    c.node(1).silent = true;
    creator = &create();
  }
  // Its answer stays on the way, while the counter's commands pass.
  c.node(1).silent = false;
  while (c.node(1).notices.empty()) ASSERT_TRUE(c.deliver());
  const auto late = c.node(1).notices.extract(c.node(1).notices.begin());
  for (int interval = 0; interval < 10; ++interval) {
    c.settle();
    ASSERT_FALSE(creator->result);
    c.node(1).caller.age();
  }
  c.settle();
  EXPECT_GE(creator->value(), 0);
  EXPECT_FALSE(asker.result);
  c.node(1).notices[late.key()] = late.mapped();
  c.settle();
  EXPECT_EQ(read_as<seminfo>(asker.result.value().data).semusz, made);
  EXPECT_GE(create().value(), 0);
}

// Set n has n semaphores, and the largest goes first.
TEST(Registry, InfoIsOfOneMomentOfATeardownAndDoesNotWaitForItsEnd) {
  for (uint64_t seed = 0; seed < 5; ++seed) {
    TestCluster c(TestCluster::few_shards(8), seed);
    c.check_snapshots = false;
    std::vector<int32_t> ids;
    for (int32_t size = 1; size <= 300; ++size) ids.push_back(make(c, Kind::Set, size, size));
    Thread &remover = c.spawn(1), &asker = c.spawn(2);
    remover.observer = [&] {
      c.begin(remover, control(Kind::Set, ids.back(), IPC_RMID));
      ids.pop_back();
    };
    remover.observer();
    while (ids.size() > 150) {
      c.begin(asker, control(Kind::Set, 0, SEM_INFO));
      while (!asker.result) ASSERT_TRUE(!ids.empty() && c.deliver());
      const auto info = read_as<seminfo>(asker.result->data);
      EXPECT_EQ(info.semaem, info.semusz * (info.semusz + 1) / 2);
    }
  }
}

TEST(Registry, InfoAndStatWalkEveryObject) {
  TestCluster c;
  std::set<int64_t> ids;
  for (int key = 0; key < 10; ++key) ids.insert(make(c, Kind::Set, 3, key));
  const Thread& info = c.call(1, control(Kind::Set, 0, SEM_INFO));
  EXPECT_EQ(read_as<seminfo>(info.result->data).semusz, 10);
  EXPECT_EQ(read_as<seminfo>(info.result->data).semaem, 30);
  std::set<int64_t> walked;
  for (int slot = 0; slot <= info.value(); ++slot)
    walked.insert(*c.call(1, control(Kind::Set, slot, SEM_STAT)).value());
  walked.erase(-EINVAL);
  EXPECT_EQ(walked, ids);
}

TEST(Registry, LostShardIsLoudAndItsIdsDoNotComeBack) {
  TestCluster c;
  const int32_t key = key_outside_quota_server(c.settings);
  const int32_t id = make(c, Kind::Set, 1, key);
  Thread& sleeper = c.call(1, Operate{id, {{0, -1, 0}}});
  c.lose(shard_of_id(c.settings, id));
  EXPECT_EQ(sleeper.value(), -EIO);
  EXPECT_EQ(c.call(1, Operate{id, {{0, -1, 0}}}).value(), -EIO);
  EXPECT_EQ(make(c, Kind::Set, 1, key), -EIO);
  c.give_rebirth(shard_of_id(c.settings, id));
  EXPECT_GE(make(c, Kind::Set, 1, key), 0);
  EXPECT_EQ(c.call(1, control(Kind::Set, id, GETVAL)).value(), -EINVAL);
}

TEST(Registry, StandInAndRebornQuotaServerCountAfresh) {
  TestCluster c(with_few_sets(1));
  make(c, Kind::Set, 1, key_outside_quota_server(c.settings));
  c.lose(kQuotaServerShard);
  for (int shard = 0; shard < 4; ++shard) EXPECT_EQ(make(c, Kind::Set, 1), -ENOSPC);
  c.give_rebirth(kQuotaServerShard);
  for (int shard = 0; shard < 4; ++shard) EXPECT_EQ(make(c, Kind::Set, 1), -ENOSPC);
}

// Creates sets until one is refused.
int fill(TestCluster& c, uint64_t size = 1) {
  int made = 0;
  int32_t id = 0;
  while ((id = make(c, Kind::Set, size)) >= 0) ++made;
  EXPECT_EQ(id, -ENOSPC);
  return made;
}

TEST(Quotas, CreationsSeldomVisitTheQuotaServer) {
  TestCluster c(with_few_sets(80));
  auto visits_after = [&, key = 0](int count) mutable {
    for (; count > 0; --count) {
      while (shard_of_key(c.settings, Kind::Set, ++key) != 1) {
      }
      EXPECT_TRUE(c.call(0, Get{Kind::Set, key, 1, IPC_CREAT}).result->created);
    }
    return c.commands_to[kQuotaServerShard];
  };
  EXPECT_EQ(visits_after(10), 0);
  EXPECT_EQ(visits_after(11), 1);
  EXPECT_EQ(fill(c), 59);
}

TEST(Quotas, FewPrivateObjectsNeedTheQuotaServer) {
  constexpr uint32_t kLimit = 1000;
  Settings settings = TestCluster::few_shards(32);
  settings.limits.msgmni = kLimit;
  TestCluster c(settings);
  c.check_snapshots = false;
  for (uint32_t i = 0; i < kLimit; ++i) ASSERT_GE(make(c, Kind::Queue, 0), 0);
  EXPECT_LT(c.notices_sent, kLimit * 5 / 4);
  EXPECT_EQ(make(c, Kind::Queue, 0), -ENOSPC);
}

TEST(Quotas, OneObjectCanHaveAllTheUnits) {
  TestCluster c(with_few_sets(80));
  EXPECT_EQ(make(c, Kind::Set, 101), -ENOSPC);
  EXPECT_EQ(fill(c, 100), 1);
  TestCluster unrecalled(with_few_sets(80));
  EXPECT_EQ(fill(unrecalled, 100), 1);
}

// Keys crowd one shard, so that loans are on their way while others recall them. Some creators die.
TEST(Quotas, RacingCreatorsFillTheLimitExactly) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    TestCluster c(with_few_sets(32), seed);
    c.check_snapshots = seed < 5;
    const bool one_dies = seed % 2 == 0;
    std::vector<Thread*> racers;
    for (int32_t key = 1; racers.size() < 40; ++key) {
      if (shard_of_key(c.settings, Kind::Set, key) != 1 && c.random() % 8 != 0) continue;
      racers.push_back(&c.spawn(static_cast<int>(c.random() % 4)));
      c.begin(*racers.back(), Get{Kind::Set, key, 1, IPC_CREAT | 0600});
      for (uint64_t steps = c.random() % 8; steps > 0; --steps) c.deliver();
      if (one_dies && racers.size() == 5 + seed % 30) c.set_standing(3, Standing::Expelled);
    }
    c.settle();
    if (one_dies) {
      fill(c);
    } else {
      EXPECT_EQ(std::ranges::count(racers, -ENOSPC, &Thread::value), 8) << seed;
    }
    EXPECT_EQ(read_as<seminfo>(c.call(0, control(Kind::Set, 0, SEM_INFO)).result->data).semusz, 32) << seed;
  }
}

TEST(Quotas, CreationsGoOnUpToTheLimitWhateverIsLost) {
  for (const std::vector<ShardId>& lost : {std::vector<ShardId>{0}, {2}, {0, 1, 2}}) {
    TestCluster c(with_few_sets(80));
    for (ShardId shard : lost) c.lose(shard);
    EXPECT_EQ(fill(c), 80);
    for (ShardId shard : lost) c.give_rebirth(shard);
    for (int shard = 0; shard < 4; ++shard) EXPECT_EQ(fill(c), 0);
  }
}

TEST(Quotas, WithEveryShardLostACreationFails) {
  TestCluster c;
  for (ShardId shard = 0; shard < 4; ++shard) c.lose(shard);
  EXPECT_EQ(make(c, Kind::Queue, 0), -EIO);
}

TEST(Segments, LastMappingDestroysAndAKeeperFrees) {
  TestCluster c;
  const int32_t id = make(c, Kind::Segment, 5000, 9);
  const SegmentInfo segment = c.call(1, Attach{id, 0}).result->segment;
  EXPECT_EQ(segment.size, 5000);
  c.call(2, Attach{id, SHM_RDONLY});
  c.call(2, CountMappings{id, 2});
  c.call(3, control(Kind::Segment, id, IPC_RMID));
  EXPECT_EQ(c.call(3, Get{Kind::Segment, 9, 0, 0}).value(), -ENOENT);
  const auto status = read_as<shmid_ds>(c.call(3, control(Kind::Segment, id, IPC_STAT)).result->data);
  EXPECT_EQ(status.shm_nattch, 4);
  EXPECT_EQ(status.shm_perm.mode, SHM_DEST | 0600);

  c.call(1, CountMappings{id, -1});
  EXPECT_TRUE(c.node(0).frees.empty());
  c.set_standing(2, Standing::Expelled);
  EXPECT_EQ(c.call(3, Attach{id, 0}).value(), -EINVAL);
  EXPECT_EQ(c.node(0).frees.at(0).first, segment);

  c.set_standing(0, Standing::Expelled);
  c.settle();
  c.node(1).frees.at(0).second();
  c.settle();
  c.set_standing(1, Standing::Expelled);
  c.settle();
  EXPECT_TRUE(c.node(3).frees.empty());
}

TEST(Table, MalformedCommandChangesNothing) {
  struct Silent final : Step {
    void notify(const Origin&, Bytes) override { ADD_FAILURE(); }
  } step;
  const auto table = make_table({0, TestCluster::few_shards(), 1, 0});
  const Bytes before = table->snapshot();
  const Bytes command = encode_command(Invoke{1, {}, Get{Kind::Set, 1, 1, IPC_CREAT}, 0, std::nullopt});
  for (size_t size = 0; size < command.size(); ++size) table->apply({1, 1}, command.Subcord(0, size), step);
  table->apply({1, 1}, encode_command(Admit{}), step);
  table->apply({1, 1}, encode_command(Survey{1, Kind{7}}), step);
  EXPECT_EQ(table->snapshot(), before);
}

}  // namespace
}  // namespace keyspan::sysv
