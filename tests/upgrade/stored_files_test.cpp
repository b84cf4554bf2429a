// The files of earlier releases open whole. 0.1.0's and 0.2.0's clusters lost a voter. 0.3.0's cluster of
// four lost a voter, was rebooted, and was forced on without two voters. 0.4.0's was rebooted and lost a
// voter, 0.5.0's drained one, and 0.6.0's had just started. The figures below are from their configurations
// and their last `keyspan status`.

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <fstream>
#include <regex>
#include <set>

#include "agent/config.h"
#include "base/codec.h"
#include "council/map/ledger.h"
#include "disk/record_file.h"
#include "transport/cluster_key.h"

namespace keyspan::council {
namespace {

using testing::ElementsAre;

const std::filesystem::path stored_files = STORED_FILES;

class StoredLog : public testing::Test {
 protected:
  explicit StoredLog(const char* release) : file_(loop_, stored_files / release) {}

  void SetUp() override {
    ASSERT_FALSE(log_.blank());
    if (log_.first() > 0) {
      const std::optional<State> first = decode<State>(log_.snapshot().state);
      ASSERT_TRUE(first);
      state_ = *first;
    }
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

  std::set<std::string> members() const {
    const ClusterMap& map = state_.map;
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
    return members;
  }

  os::EventLoop loop_;
  disk::RecordFile file_;
  RaftLog log_{file_};
  State state_;
  std::set<Mandate> mandates_;
  std::set<std::string> kinds_;
};

struct LogOf010 : StoredLog {
  LogOf010() : StoredLog("0.1.0") {}
};

TEST_F(LogOf010, GivesItsSettingsAndTheMapThatItsWriterShowed) {
  EXPECT_TRUE(state_.map.settings == (Settings{.lease = 2500ms, .limits = {.semmni = 777, .msgmax = 9000}}));
  EXPECT_EQ(state_.map.version, 11U);
  EXPECT_THAT(members(),
              ElementsAre("node0 b0f5be8f5ca60c94 127.1.0.100:7460  #3 pids 9000+4000 heads 1024 of 2048",
                          "node1 a70f884fcd22d660 127.1.0.101:7460  #0 pids 0+0 heads 0 of 0",
                          "node2 3f063a248f6bfa17 127.1.0.102:7460  #1 pids 1000+4000 heads 1023 of 2047",
                          "node3 95d1724f52e8a92c 127.1.0.103:7460  #4 pids 13000+4000 heads 1025 of 2049"));
}

struct LogOf020 : StoredLog {
  LogOf020() : StoredLog("0.2.0") {}
};

TEST_F(LogOf020, GivesItsSettingsAndTheMapThatItsWriterShowed) {
  EXPECT_TRUE(state_.map.settings == (Settings{.lease = 2500ms, .limits = {.semmni = 777, .msgmax = 9000}}));
  EXPECT_EQ(state_.map.version, 10U);
  EXPECT_THAT(members(),
              ElementsAre("node0 b2cc1bb0d1533c9c 127.1.0.100:7460  #3 pids 9000+4000 heads 1024 of 2049",
                          "node1 aed66e8ef4283132 127.1.0.101:7460  #0 pids 0+0 heads 0 of 0",
                          "node2 edb8abd681b238fe 127.1.0.102:7460  #4 pids 13000+4000 heads 1024 of 2047",
                          "node3 407424de2d710a72 127.1.0.103:7460  #1 pids 1000+4000 heads 1024 of 2048"));
}

struct LogOf030 : StoredLog {
  LogOf030() : StoredLog("0.3.0") {}
};

struct LogOf040 : StoredLog {
  LogOf040() : StoredLog("0.4.0") {}
};

TEST_F(LogOf030, HasItsSnapshotAndEveryEntry) {
  EXPECT_GT(log_.first(), 0U);
  EXPECT_EQ(log_.last() - log_.first(), 28U);
  EXPECT_THAT(mandates_, ElementsAre(Mandate::Majority, Mandate::Unanimous, Mandate::Forced));
  EXPECT_THAT(kinds_, ElementsAre("chain", "departure", "member", "move", "state", "voters"));
  std::set<NodeId> voters;
  for (const Voter& voter : log_.voters()) voters.insert(voter.node);
  EXPECT_THAT(voters, ElementsAre(0x1806fbb3d7e1bbe8U, 0x18168fd5249184e3U, 0x4c8b70551db7e9b7U));
}

TEST_F(LogOf030, GivesItsSettingsAndDefaultsForLaterOnes) {
  Settings settings;
  settings.lease = 2500ms;
  settings.limits.msgmax = 9000;
  settings.limits.msgmnb = 20000;
  settings.limits.semmni = 777;
  EXPECT_TRUE(state_.map.settings == settings);
}

TEST_F(LogOf030, GivesTheMapThatItsWriterShowed) {
  const ClusterMap& map = state_.map;
  EXPECT_EQ(map.version, 8589934599U);
  EXPECT_EQ(map.last_incarnation, 6U);
  EXPECT_EQ(map.shards.size(), 3072U);
  EXPECT_EQ(std::ranges::count_if(map.shards, &Placement::lost), 512);
  EXPECT_THAT(
      members(),
      ElementsAre("node0 4c8b70551db7e9b7 127.1.0.100:7460 rack0 #1 pids 1000+4000 heads 1024 of 2560",
                  "node1 1806fbb3d7e1bbe8 127.1.0.101:7460 rack1 #5 pids 17000+4000 heads 0 of 0",
                  "node2 18168fd5249184e3 127.1.0.102:7460 rack2 #6 pids 21000+4000 heads 0 of 0",
                  "node3 baf0129217bb4160 127.1.0.103:7460 rack3 #2 pids 5000+4000 heads 1536 of 2560"));
}

// It was written with pages.save_before_release = false, which is gone.
TEST_F(LogOf040, GivesItsSettingsAndTheMapThatItsWriterShowed) {
  EXPECT_TRUE(state_.map.settings == (Settings{.lease = 2500ms, .limits = {.semmni = 777, .msgmax = 9000}}));
  EXPECT_EQ(state_.map.version, 14U);
  EXPECT_THAT(members(),
              ElementsAre("node0 b647790c8e58bd68 127.1.0.100:7460  #4 pids 13000+4000 heads 1024 of 2047",
                          "node1 334c41539e881c49 127.1.0.101:7460  #0 pids 0+0 heads 0 of 0",
                          "node2 b5b1a462aba1c6bd 127.1.0.102:7460  #3 pids 9000+4000 heads 1024 of 2049",
                          "node3 271e3129b363b01f 127.1.0.103:7460  #1 pids 1000+4000 heads 1024 of 2048"));
}

struct LogOf050 : StoredLog {
  LogOf050() : StoredLog("0.5.0") {}
};

// It was the first to store pages.strict_saves.
TEST_F(LogOf050, GivesItsSettingsAndTheMapThatItsWriterShowed) {
  agent::Config config;
  config.settings.copies = 2;
  agent::read_config_file(stored_files / "0.5.0/keyspan.toml", config);
  EXPECT_FALSE(config.settings.pages.strict_saves);
  EXPECT_TRUE(council::suits(config.settings, state_.map.settings));
  EXPECT_EQ(state_.map.settings.pids_per_node, 4000U);
  EXPECT_EQ(state_.map.version, 12U);
  EXPECT_THAT(members(),
              ElementsAre("node1 67363125dba5558a 127.1.0.101:7460  #2 pids 5000+4000 heads 1023 of 2046",
                          "node2 cba224b38ad17fd 127.1.0.102:7460  #1 pids 1000+4000 heads 1024 of 2049",
                          "node3 d6cc617d9c26405d 127.1.0.103:7460  #4 pids 13000+4000 heads 1025 of 2049"));
}

struct LogOf060 : StoredLog {
  LogOf060() : StoredLog("0.6.0") {}
};

TEST_F(LogOf060, GivesItsSettingsAndTheMapThatItsWriterShowed) {
  EXPECT_EQ(state_.map.settings.lease, 2500ms);
  EXPECT_TRUE(state_.map.settings.limits == (Limits{.semmni = 777}));
  EXPECT_EQ(state_.map.version, 4U);
  EXPECT_THAT(members(),
              ElementsAre("node0 c7e6bdfa3ac91194 127.1.0.100:7460  #2 pids 38000+37000 heads 768 of 1536",
                          "node1 b6075a5fdea7adfd 127.1.0.101:7460  #1 pids 1000+37000 heads 768 of 1536",
                          "node2 d94c1a219f3e7098 127.1.0.102:7460  #3 pids 75000+37000 heads 768 of 1536",
                          "node3 c81122dad70128b2 127.1.0.103:7460  #4 pids 112000+37000 heads 768 of 1536"));
}

struct LogOfFormat2 : StoredLog {
  LogOfFormat2() : StoredLog("format-2") {}
};

// Its last node had crashed. The reason for that shares its byte with a relief.
TEST_F(LogOfFormat2, GivesTheMapThatItsWriterShowed) {
  EXPECT_EQ(state_.map.version, 13U);
  EXPECT_THAT(members(),
              ElementsAre("node0 dd726bb13f4f4f13 127.1.0.100:7460  #3 pids 75000+37000 heads 1023 of 2046",
                          "node1 618c3549f0c42c94 127.1.0.101:7460  #1 pids 1000+37000 heads 1025 of 2049",
                          "node2 bd1acd09f2c5963b 127.1.0.102:7460  #2 pids 38000+37000 heads 1024 of 2049",
                          "node3 9ca47b39c92a7402 127.1.0.103:7460  #0 pids 0+0 heads 0 of 0"));
  for (const auto& [node, member] : state_.map.members) {
    EXPECT_EQ(member.expulsion, member.name == "node3" ? Expulsion::Silent : Expulsion::None);
    EXPECT_EQ(member.relief, Relief::None);
  }
}

TEST(StoredKey, GivesItsSecret) {
  const auto hmac = [](const char* release) {
    const auto secret =
        transport::ClusterKey::read(stored_files / release / "cluster.key").derive("a purpose");
    return absl::BytesToHexString(std::string(secret.begin(), secret.end()));
  };
  EXPECT_EQ(hmac("0.1.0"), "0aa38cb4a6756d558b48978eb827363dee9d18431e10c050503fec4463f2d619");
  EXPECT_EQ(hmac("0.2.0"), "002b7dc857377fed73ce87856cf5b4a9b15740800a95e81705c6758dd0d86e63");
  EXPECT_EQ(hmac("0.3.0"), "9936682449d6977193f07c516a9c325ca48ef320e965a68690fc62ca60922017");
  EXPECT_EQ(hmac("0.4.0"), "ced87c91a394ea839151bf2e71a8ecd9a120eedb686c962be8ea965959b3229c");
  EXPECT_EQ(hmac("0.5.0"), "892dcff5c716a03c78be7166056e7f272ee33770dd928807da2093cc380eb32a");
  EXPECT_EQ(hmac("0.6.0"), "f28b823c1d468a851af3d22e97bc1154dd3704a64058a181defeb11c65d855a2");
}

// The changelog's upgrade step. Returns the new file.
std::filesystem::path without_removed_settings(const std::filesystem::path& file) {
  std::filesystem::path upgraded = file.parent_path() / "upgraded.toml";
  const std::regex removed("^(save_before_release|save_alongside|risky_write_ahead) ");
  std::ifstream in(file);
  std::ofstream out(upgraded);
  for (std::string line; std::getline(in, line);) {
    if (!std::regex_search(line, removed)) out << line << '\n';
  }
  return upgraded;
}

// Upgrades and reads a release's settings file, and checks the keys that both releases have.
agent::Config read_settings(const char* release) {
  agent::Config config;
  const std::filesystem::path file = stored_files / release / "keyspan.toml";
  EXPECT_THAT([&] { agent::read_config_file(file, config); },
              testing::ThrowsMessage<agent::ConfigError>(testing::HasSubstr("must be deleted")));
  config = {};
  agent::read_config_file(without_removed_settings(file), config);
  EXPECT_THAT(config.council, ElementsAre("127.0.0.1:7000", "127.0.0.2:7000", "127.0.0.3:7000"));
  EXPECT_EQ(config.key_file, "/etc/site/key");
  EXPECT_EQ(config.data_dir, "/srv/site");
  EXPECT_EQ(config.run_dir, "/run/site");
  const node::Options options = agent::node_options(config);
  EXPECT_EQ(to_string(options.identity.address), "127.0.0.9:7001");
  EXPECT_EQ(options.identity.name, "n9");
  EXPECT_EQ(options.identity.domain, "rack2");
  EXPECT_FALSE(agent::metrics_address(config, options));
  EXPECT_EQ(options.settings.copies, 3);
  EXPECT_EQ(options.settings.lease, 2500ms);
  EXPECT_EQ(options.settings.pids_per_node, 5000U);
  EXPECT_TRUE(options.settings.limits == (Limits{1, 2, 3, 4, 5, 6, 7, 8, 9, 10}));
  EXPECT_EQ(options.cache.capacity, 64U << 20);
  EXPECT_EQ(options.cache.hold, 300us);
  EXPECT_FALSE(options.cache.pin);
  return config;
}

TEST(StoredSettings, Of030KeepTheirMeaning) {
  EXPECT_TRUE(read_settings("0.3.0").settings.pages == PagePolicy());
}

TEST(StoredSettings, Of040KeepTheirMeaning) {
  const agent::Config config = read_settings("0.4.0");
  EXPECT_EQ(config.memory, 512 << 20);
  EXPECT_EQ(config.cache.lost_wait, 5ms);
  EXPECT_TRUE(config.settings.pages == PagePolicy());
}

}  // namespace
}  // namespace keyspan::council
