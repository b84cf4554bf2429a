#include "agent/config.h"

#include <gmock/gmock.h>
#include <sys/mman.h>

#include "os/fd.h"

namespace keyspan::agent {
namespace {

using testing::HasSubstr;

constexpr std::string_view kPaths = "key_file = 'k'\ndata_dir = 'd'\n";
constexpr std::string_view kCouncil = "council = ['127.0.0.3', '127.0.0.1', '127.0.0.2']\n";

Config read(std::string_view text) {
  const os::Fd file(memfd_create("config", 0));
  os::must(write(file.get(), text.data(), text.size()), "write");
  Config config;
  read_config_file("/proc/self/fd/" + std::to_string(file.get()), config);
  return config;
}

node::Options options(std::string_view council, std::string_view more = "") {
  return node_options(read(std::string(kPaths).append(council).append(more)));
}

template <class Action>
std::string refusal(Action action) {
  try {
    action();
  } catch (const std::runtime_error& error) {
    return error.what();
  }
  return "accepted";
}

TEST(Config, ValuesArriveInTheirUnits) {
  const node::Options got = options(
      kCouncil,
      "listen = '127.0.0.9:99'\nname = 'n'\ndomain = 'rack7'\ncopies = 3\nlease_ms = 5_000\n"
      "[pages]\ncache_mb = 8192\nstrict_saves = false\n[limits]\nmsgmax = 100\nshmmax = 8589934592\n");
  EXPECT_EQ(to_string(got.identity.address), "127.0.0.9:99");
  EXPECT_EQ(got.identity.name, "n");
  EXPECT_EQ(got.identity.domain, "rack7");
  EXPECT_EQ(got.cache.capacity, uint64_t{8} << 30);
  EXPECT_EQ(got.settings, (Settings{.copies = 3,
                                    .lease = 5s,
                                    .pids_per_node = council::kGradedPids,
                                    .pages = {.strict_saves = false},
                                    .limits = {.msgmax = 100, .shmmax = uint64_t{8} << 30}}));
}

TEST(Config, DefaultsAreSafe) {
  const node::Options got = options(kCouncil);
  EXPECT_EQ(got.settings, (Settings{.copies = 2, .pids_per_node = council::kGradedPids}));
  EXPECT_GT(got.cache.capacity, 0U);
  EXPECT_EQ(to_string(got.council.front()), "127.0.0.1:7460");
  EXPECT_EQ(options("council = ['127.0.0.1']").settings.copies, 1);
  EXPECT_ANY_THROW(options("council = ['127.0.0.1']\nlisten = '127.0.0.2'"));
}

TEST(Config, MetricsStayOnLoopbackUnlessAsked) {
  const node::Options node{.identity = {.address = {0x0a000001, 7460}}};
  EXPECT_EQ(to_string(*metrics_address(read(""), node)), "127.0.0.1:7461");
  EXPECT_EQ(to_string(*metrics_address(read("metrics = '0.0.0.0:9100'"), node)), "0.0.0.0:9100");
  EXPECT_FALSE(metrics_address(read("metrics = 'off'"), node));
}

TEST(Config, AFileSavedOnWindowsReadsTheSame) {
  EXPECT_EQ(read("\xef\xbb\xbf"
                 "copies = 3\r\n[limits]\r\nsemopm = 7\r\n")
                .settings,
            (Settings{.copies = 3, .pids_per_node = council::kGradedPids, .limits = {.semopm = 7}}));
}

TEST(Config, AMistakeIsNamedWithItsLine) {
  const std::pair<const char*, const char*> cases[] = {
      {"\nleese_ms = 3000", ":2: unknown key \"leese_ms\""},
      {"[limits]\ncopies = 3", ":2: unknown key \"limits.copies\""},
      {"[limit]", ":1: unknown key \"limit\""},
      {"pages = 1", "unknown key \"pages\""},
      {"\"a\\nb\" = 1", "unknown key \"a\\nb\""},
      {"copies = 1", "copies must be a whole number from 2 to 3"},
      {"copies = 258", "copies must be"},
      {"copies = 2.0", "copies must be"},
      {"lease_ms = '3s'", "lease_ms must be"},
      {"limits.msgmax = -1", "limits.msgmax must be"},
      {"pages.strict_saves = 'no'", "pages.strict_saves must be true or false"},
      {"council = 'a,b,c'", "council must be a list of strings"},
      {"council = ['a', 2]", "council must be"},
      {"domain = 7", "domain must be a string"},
      {"copies = 2\ncopies = 3", ":2: "},
      {"name = rack", ":1: "},
  };
  for (const auto& each : cases) EXPECT_THAT(refusal([&] { read(each.first); }), HasSubstr(each.second));
}

TEST(Config, ARemovedSettingMayOnlyStateItsSafeValue) {
  EXPECT_EQ(
      read("[pages]\nsave_before_release = true\nsave_alongside = false\nrisky_write_ahead = false").settings,
      read("").settings);
  for (const std::string line : {"save_before_release = false", "save_alongside = true",
                                 "risky_write_ahead = true", "save_alongside = 0"}) {
    const std::string name = line.substr(0, line.find(' '));
    EXPECT_THAT(refusal([&] { read("[pages]\n" + line); }),
                HasSubstr(":2: pages." + name + " must be deleted"));
  }
}

TEST(Config, ValuesThatCannotWorkAreNamed) {
  const std::string long_name = "name = '" + std::string(2000, 'x') + "'";
  const std::tuple<std::string_view, std::string_view, const char*> cases[] = {
      {"", "", "council is not set"},
      {"council = ['127.0.0.1', '127.0.0.2']", "", "council must list 3 or 5"},
      {"council = ['127.0.0.1', '127.0.0.2', '127.0.0.1:7460']", "", "one address twice"},
      {"council = ['127.0.0.1:70000']", "", "council: bad port"},
      {kCouncil, "listen = '0.0.0.0'", "listen must be"},
      {kCouncil, long_name, "name must be at most 64"},
      {kCouncil, "domain = \"a\\nb\"", "domain must be"},
  };
  for (const auto& each : cases) {
    EXPECT_THAT(refusal([&] { options(get<0>(each), get<1>(each)); }), HasSubstr(get<2>(each)));
  }
}

TEST(Config, AFileThatCannotBeReadIsNotEmpty) {
  Config config;
  EXPECT_THAT(refusal([&] { read_config_file("/no/such.toml", config); }), HasSubstr("No such file"));
  EXPECT_THAT(refusal([&] { read_config_file("/", config); }), HasSubstr("Is a directory"));
}

}  // namespace
}  // namespace keyspan::agent
