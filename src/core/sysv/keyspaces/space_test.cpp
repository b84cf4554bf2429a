// Key spaces: what they keep apart, who may enter, and their removal.

#include <set>

#include "base/codec.h"
#include "sysv/home/slots.h"
#include "sysv/keyspaces/closed_spaces.h"
#include "sysv/testing/test_spaces.h"

namespace keyspan::sysv {
namespace {

TEST_F(Spaces, KeysIdsAndTotalsAreTheirOwn) {
  const std::vector<Credentials> callers{{}, enter("a"), enter("b")};
  for (const Kind kind : {Kind::Set, Kind::Queue, Kind::Segment}) {
    std::vector<int32_t> ids;
    for (const Credentials& who : callers) ASSERT_GE(ids.emplace_back(make(who, kind, 7)), 0);
    for (size_t i = 0; i < callers.size(); ++i) {
      EXPECT_EQ(value(callers[i], Get{kind, 7, 1, 0}), ids[i]);
      EXPECT_EQ(value(callers[i], control(kind, ids[i], IPC_STAT)), 0);
      EXPECT_EQ(value(callers[i], control(kind, ids[(i + 1) % 3], IPC_RMID)), -EINVAL);
    }
  }
  const auto other = static_cast<int32_t>(slot_of(make(callers[2], Kind::Set)));
  EXPECT_EQ(value(callers[1], control(Kind::Set, other, SEM_STAT_ANY)), -EINVAL);
  EXPECT_EQ(read_as<seminfo>(call(callers[1], control(Kind::Set, 0, SEM_INFO)).result->data).semusz, 1);
  EXPECT_EQ(read_as<seminfo>(call(callers[2], control(Kind::Set, 0, SEM_INFO)).result->data).semusz, 2);
}

TEST_F(Spaces, EachHasTheWholeOfEveryLimit) {
  for (const Credentials& who : {enter("a"), Credentials(), enter("b")}) {
    for (int count = 0; count < 3; ++count) EXPECT_GE(make(who, Kind::Set), 0);
    EXPECT_EQ(make(who, Kind::Set), -ENOSPC);
  }
}

TEST(SpaceSlots, NamedSpacesLeaveIdsForTheDefault) {
  Slots slots({0, Settings(), 1, 0});
  int named = 0;
  int unnamed = 0;
  while (slots.take(1 + named % 5)) ++named;
  while (slots.take(kDefaultSpace)) ++unnamed;
  EXPECT_EQ(std::pair(named, unnamed), std::pair(98'304, 32'768));
}

TEST_F(Spaces, OnlyTheOwnerRootAndGuestsEnter) {
  const auto id = static_cast<int64_t>(enter("a").space);
  EXPECT_EQ(ask(0, {Verb::Enter, "a"}), id);
  EXPECT_EQ(ask(kBob, {Verb::Enter, "a"}), -EACCES);
  EXPECT_EQ(ask(kBob, {Verb::Allow, "a", 0, {{kBob}}}), -EACCES);
  EXPECT_EQ(ask(kBob, {Verb::Create, "a", kBob}), -EEXIST);
  EXPECT_TRUE(decode<std::vector<SpaceRecord>>(call({kBob}, SpaceCall{Verb::List}).result->data)->empty());
  for (const Guests& guests : {Guests{{kBob}, {}}, Guests{{}, {kBob}}}) {
    EXPECT_EQ(ask(kAda, {Verb::Allow, "a", 0, guests}), 0);
    EXPECT_EQ(ask(kBob, {Verb::Enter, "a"}), id);
    EXPECT_EQ(ask(kBob, {Verb::Remove, "a"}), -EACCES);
  }
  EXPECT_EQ(ask(kAda, {Verb::Allow, "a"}), 0);
  EXPECT_EQ(ask(kBob, {Verb::Enter, "a"}), -EACCES);
}

TEST_F(Spaces, AnEntryByIdNeitherMakesASpaceNorTakesANamesake) {
  const KeySpaceId id = enter("a").space;
  const SpaceCall again{.verb = Verb::Enter, .name = "a", .space = id};
  EXPECT_EQ(ask(kAda, again), static_cast<int64_t>(id));
  EXPECT_GT(ask(kAda, {Verb::Remove, "a"}), 0);
  EXPECT_EQ(ask(kAda, again), -ESTALE);
  EXPECT_NE(enter("a").space, id);
  EXPECT_EQ(ask(kAda, again), -ESTALE);
}

TEST_F(Spaces, ReservedNamesAreMadeOnlyByRootAndOnPurpose) {
  EXPECT_EQ(ask(kAda, {Verb::Create, "job:1", kAda}), -EPERM);
  EXPECT_EQ(ask(kAda, {Verb::Create, "gift", kBob}), -EPERM);
  EXPECT_EQ(ask(0, {Verb::Enter, "job:1"}), -ENOENT);
  const int64_t id = ask(0, {Verb::Create, "job:1", kAda});
  EXPECT_GT(id, 0);
  EXPECT_EQ(ask(0, {Verb::Create, "job:1", kAda}), id);
  EXPECT_EQ(ask(kAda, {Verb::Enter, "job:1"}), id);
  for (const char* name : {"", "default", "-a", "a b", "a/b"})
    EXPECT_EQ(ask(0, {Verb::Enter, name}), -EINVAL);
}

TEST_F(Spaces, AUserMakesOnlySoMany) {
  c.check_snapshots = false;
  for (size_t count = 0; count < kMaxSpacesPerUser; ++count) enter(std::to_string(count));
  EXPECT_EQ(ask(kAda, {Verb::Enter, "more"}), -ENOSPC);
  EXPECT_GT(ask(kBob, {Verb::Enter, "his"}), 0);
  EXPECT_GT(ask(kAda, {Verb::Remove, "7"}), 0);
  enter("more");
}

TEST_F(Spaces, RemovalTakesItsObjectsAndNoOthers) {
  const Credentials before = enter("before");
  const Credentials doomed = enter("a");
  const Credentials after = enter("after");
  for (const Credentials& who : {before, after, Credentials()}) make(who, Kind::Set, 7);
  Thread& sleeper = call(doomed, Operate{make(doomed, Kind::Set, 7), {{0, -1, 0}}});
  make(doomed, Kind::Queue);
  const int32_t segment = make(doomed, Kind::Segment, 7);
  ASSERT_EQ(value(doomed, Attach{segment}), 7);

  EXPECT_EQ(ask(kAda, {Verb::Remove, "a"}), doomed.space);
  EXPECT_EQ(sleeper.value(), -EIDRM);
  EXPECT_EQ(make(doomed, Kind::Set, 7), -EIDRM);
  EXPECT_EQ(objects(), 4);
  EXPECT_EQ(value({}, CountMappings{segment, -1}), 0);
  EXPECT_EQ(objects(), 3);
  EXPECT_EQ(c.node(0).frees.size(), 1);
  for (const Credentials& who : {before, after, enter("a")}) EXPECT_GE(make(who, Kind::Set, 8), 0);
}

TEST_F(Spaces, NothingSurvivesARaceWithRemoval) {
  for (int round = 0; round < 100; ++round) {
    const Credentials who = enter("a");
    const Thread& remover = begin({kAda}, SpaceCall{Verb::Remove, "a"});
    std::vector<Thread*> racers;
    for (int count = 0; count < 12; ++count) {
      for (int steps = c.random() % 4; steps > 0; --steps) c.deliver();
      racers.push_back(&begin(who, Get{Kind::Set, count % 5, 1, IPC_CREAT | 0600}, count % 4));
    }
    c.settle();
    EXPECT_EQ(remover.value(), who.space);
    for (const Thread* racer : racers) EXPECT_TRUE(racer->result.has_value());
    ASSERT_EQ(objects(), 0);
  }
}

TEST_F(Spaces, RemovalOutlivesItsAskerAndItsKeeper) {
  make(enter("a"), Kind::Set);
  c.node(0).silent = true;
  const Thread& remover = call({kAda}, SpaceCall{Verb::Remove, "a"});
  EXPECT_FALSE(remover.result.has_value());
  EXPECT_EQ(objects(), 1);
  c.set_standing(1, Standing::Expelled);
  c.set_standing(0, Standing::Expelled);
  c.settle();
  EXPECT_EQ(objects(), 0);
}

TEST_F(Spaces, AReleasedOneStaysUntilEveryEntryIsTakenBack) {
  const Credentials ada = enter("a");
  make(ada, Kind::Set);
  const SpaceCall leave{.verb = Verb::Leave, .space = ada.space, .entries = 1};
  EXPECT_EQ(ask(kBob, {Verb::Release, "a"}), -EACCES);
  EXPECT_EQ(ask(kAda, {Verb::Release, "a"}), 0);
  call(ada, SpaceCall{Verb::Enter, "a"}, 2);
  enter("a");  // the first Leave was sent before this one's answer came
  for (const int node : {1, 2, 1}) {
    EXPECT_EQ(objects(), 1);
    call({}, leave, node);
  }
  EXPECT_EQ(objects(), 0);
  EXPECT_EQ(ask(0, leave), 0);
}

TEST_F(Spaces, AnExpelledKeepersEntriesAndHoldsEndButOnlyAReleasedOneGoes) {
  for (const char* name : {"a", "b"}) {
    make(enter(name), Kind::Set);
    call({}, SpaceCall{.verb = Verb::Leave, .space = enter(name).space, .entries = 2});
    call({}, SpaceCall{Verb::Enter, name}, 0);
    call({}, SpaceCall{Verb::Create, name, kAda, {}, "job"}, 0);
  }
  EXPECT_EQ(ask(kAda, {Verb::Release, "a", 0, {}, "job"}), -EPERM);
  EXPECT_EQ(ask(kAda, {Verb::Release, "a"}), 0);
  EXPECT_EQ(objects(), 2);
  c.set_standing(0, Standing::Expelled);
  c.settle();
  EXPECT_EQ(ask(kAda, {Verb::Release, "a"}), -ENOENT);
  EXPECT_EQ(objects(), 1);
}

TEST_F(Spaces, TheyEndWithTheirDirectory) {
  const Credentials old = enter("a");
  int32_t key = 1;
  while (shard_of_key(c.settings, Kind::Queue, key, old.space) == kSpacesShard) ++key;
  const int32_t queue = make(old, Kind::Queue, key);
  c.lose(kSpacesShard);
  EXPECT_EQ(ask(kAda, {Verb::Enter, "a"}), -EIO);
  EXPECT_EQ(value(old, Get{Kind::Queue, key}), queue);
  c.give_rebirth(kSpacesShard);
  const Credentials fresh = enter("a");
  EXPECT_EQ(value(old, Get{Kind::Queue, key}), -EIDRM);
  EXPECT_EQ(objects(), 0);
  EXPECT_GE(make(fresh, Kind::Queue, key), 0);
}

TEST_F(Spaces, AShardThatIsBornAgainLearnsWhichAreRemoved) {
  const std::vector<Credentials> spaces{enter("a"), enter("b"), enter("c"), enter("d")};
  for (const char* name : {"a", "c", "d"}) ask(kAda, {Verb::Remove, name});
  for (ShardId shard = kSpacesShard + 1; shard < c.settings.object_shards; ++shard) {
    c.lose(shard);
    c.give_rebirth(shard);
  }
  for (int32_t key = 1; key < 20; ++key) {
    for (size_t i = 0; i < spaces.size(); ++i)
      EXPECT_EQ(value(spaces[i], Get{Kind::Queue, key}), i == 1 ? -ENOENT : -EIDRM);
  }
}

TEST_F(Spaces, AListingComesInPartsOfAFewShards) {
  Settings settings = TestCluster::few_shards(16);
  TestCluster many(settings);
  many.check_snapshots = false;
  for (int32_t key = 1; key <= 400; ++key) many.call(0, Get{Kind::Queue, key, 0, IPC_CREAT | 0600});
  std::set<int32_t> keys;
  bool done = false;
  const auto take = [&](const Listing& part) {
    std::set<ShardId> shards;
    for (const ObjectStatus& object : part.objects) {
      EXPECT_TRUE(keys.insert(object.header.key).second);
      shards.insert(shard_of_id(settings, object.header.id));
    }
    EXPECT_LE(shards.size(), Scope::kShardsInPart);
  };
  many.node(1).caller.inspect_in_parts({}, take, [&] { done = true; });
  many.settle();
  EXPECT_TRUE(done);
  EXPECT_EQ(keys.size(), 400);
}

TEST_F(Spaces, ACrowdOfInfoCallsSharesItsSurveysAndNoneGetsAnOldOne) {
  const auto messages_for = [&](int callers) {
    for (int i = 0; i < callers; ++i) begin({}, control(Kind::Set, 0, SEM_INFO));
    int messages = 0;
    while (c.deliver()) ++messages;
    return messages;
  };
  const int alone = messages_for(1);
  EXPECT_LE(messages_for(100), 2 * alone);

  for (int round = 0; round < 50; ++round) {
    const Thread& maker = begin({}, Get{Kind::Set, IPC_PRIVATE, 1, 0600}, 2);
    while (!maker.result) {
      begin({}, control(Kind::Set, 0, SEM_INFO));
      c.deliver();
    }
    EXPECT_EQ(read_as<seminfo>(call({}, control(Kind::Set, 0, SEM_INFO)).result->data).semusz, 1);
    call({}, control(Kind::Set, static_cast<int32_t>(*maker.value()), IPC_RMID));
  }
}

TEST(ClosedSpaces, AgreeWithAPlainSet) {
  std::mt19937 random(1);
  ClosedSpaces closed;
  std::set<KeySpaceId> plain;
  for (int round = 0; round < 60; ++round) {
    const KeySpaceId first = 1 + random() % 300;
    const SpaceRange range{first, first + random() % 12};
    closed.add(range);
    for (KeySpaceId space = range.first; space <= range.last; ++space) plain.insert(space);
    for (KeySpaceId space = 0; space < 320; ++space) ASSERT_EQ(closed.contains(space), plain.contains(space));
  }
}

}  // namespace
}  // namespace keyspan::sysv
