// The files that 0.3.0 wrote open whole. Its cluster of four lost a voter, was rebooted, and was forced on
// without two voters. The figures below are from its configuration and its last `keyspan status`.

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <set>

#include "base/codec.h"
#include "council/ledger.h"
#include "disk/record_file.h"
#include "transport/cluster_key.h"

namespace keyspan::council {
namespace {

using testing::ElementsAre;

const std::filesystem::path stored_files = STORED_FILES;

class StoredLog : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_FALSE(log_.blank());
    std::optional<State> first = decode<State>(log_.snapshot().state);
    ASSERT_TRUE(first);
    state_ = *first;
    for (Index index = log_.first() + 1; index <= log_.last(); ++index) {
      const Entry& entry = log_.at(index);
      mandates_.insert(entry.mandate);
      if (entry.voters) kinds_.insert("voters");
      if (entry.change.empty()) continue;
      const auto change = decode<std::variant<Delta, State>>(entry.change);
      ASSERT_TRUE(change) << "entry " << index;
      if (const auto* delta = std::get_if<Delta>(&*change)) {
        ASSERT_TRUE(follows(*delta, state_.map)) << "entry " << index;
        apply(*delta, state_.map);
        note(*delta);
      } else {
        state_ = std::get<State>(*change);
        kinds_.insert("state");
      }
    }
  }

  void note(const Delta& delta) {
    for (const auto& [node, member] : delta.members) kinds_.insert(member ? "member" : "departure");
    for (const auto& [shard, placement] : delta.shards) kinds_.insert(placement.move ? "move" : "chain");
  }

  os::EventLoop loop_;
  disk::RecordFile file_{loop_, stored_files};
  RaftLog log_{file_};
  State state_;
  std::set<Mandate> mandates_;
  std::set<std::string> kinds_;
};

TEST_F(StoredLog, HasItsSnapshotAndEveryEntry) {
  EXPECT_GT(log_.first(), 0U);
  EXPECT_EQ(log_.last() - log_.first(), 28U);
  EXPECT_THAT(mandates_, ElementsAre(Mandate::Majority, Mandate::Unanimous, Mandate::Forced));
  EXPECT_THAT(kinds_, ElementsAre("chain", "departure", "member", "move", "state", "voters"));
  std::set<NodeId> voters;
  for (const Voter& voter : log_.voters()) voters.insert(voter.node);
  EXPECT_THAT(voters, ElementsAre(0x1806fbb3d7e1bbe8U, 0x18168fd5249184e3U, 0x4c8b70551db7e9b7U));
}

TEST_F(StoredLog, GivesItsSettingsAndDefaultsForLaterOnes) {
  Settings settings;
  settings.lease = 2500ms;
  settings.limits.msgmax = 9000;
  settings.limits.msgmnb = 20000;
  settings.limits.semmni = 777;
  EXPECT_TRUE(state_.map.settings == settings);
}

TEST_F(StoredLog, GivesTheMapThatItsWriterShowed) {
  const ClusterMap& map = state_.map;
  EXPECT_EQ(map.version, 8589934599U);
  EXPECT_EQ(map.last_incarnation, 6U);
  EXPECT_EQ(map.shards.size(), 3072U);
  EXPECT_EQ(std::ranges::count_if(map.shards, &Placement::lost), 512);
  std::set<std::string> members;
  for (const auto& [node, member] : map.members) {
    int heads = 0;
    int64_t copies = 0;
    for (const Placement& placement : map.shards) {
      heads += !placement.chain.empty() && placement.chain.front() == node ? 1 : 0;
      copies += std::ranges::count(placement.chain, node);
    }
    members.insert(fmt::format("{} {:x} {} {} #{} pids {}+{} heads {} of {}", member.name, node,
                               to_string(member.address), member.domain, member.incarnation,
                               member.pids.first, member.pids.count, heads, copies));
  }
  EXPECT_THAT(
      members,
      ElementsAre("node0 4c8b70551db7e9b7 127.1.0.100:7460 rack0 #1 pids 1000+4000 heads 1024 of 2560",
                  "node1 1806fbb3d7e1bbe8 127.1.0.101:7460 rack1 #5 pids 17000+4000 heads 0 of 0",
                  "node2 18168fd5249184e3 127.1.0.102:7460 rack2 #6 pids 21000+4000 heads 0 of 0",
                  "node3 baf0129217bb4160 127.1.0.103:7460 rack3 #2 pids 5000+4000 heads 1536 of 2560"));
}

TEST(StoredKey, GivesItsSecret) {
  const auto secret = transport::ClusterKey::read(stored_files / "cluster.key").derive("a purpose");
  EXPECT_EQ(absl::BytesToHexString(std::string(secret.begin(), secret.end())),
            "9936682449d6977193f07c516a9c325ca48ef320e965a68690fc62ca60922017");  // HMAC-SHA256
}

}  // namespace
}  // namespace keyspan::council
