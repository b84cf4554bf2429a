#include "disk/record_file.h"

#include <gmock/gmock.h>
#include <sys/resource.h>

#include <csignal>
#include <fstream>

namespace keyspan::disk {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;
using Mode = RecordFile::Mode;

class RecordFileTest : public testing::Test, public os::Task {
 protected:
  bool poll() override { return false; }
  Time prepare_to_sleep() override { return kNever; }

  RecordFileTest() { reopen(); }
  ~RecordFileTest() override { std::filesystem::remove_all(folder_); }

  std::vector<Bytes> reopen() {
    file_.reset();
    loop_.emplace();
    return file_.emplace(*loop_, folder_).load();
  }

  // Makes the writes one after another, and returns their outcomes.
  std::vector<bool> write(const std::vector<std::pair<Mode, std::vector<std::string>>>& writes) {
    std::vector<bool> outcomes;
    std::function<void()> next = [&] {
      if (outcomes.size() == writes.size()) return loop_->stop();
      const auto& [mode, records] = writes[outcomes.size()];
      file_->write(mode, {records.begin(), records.end()}, [&](bool durable) {
        outcomes.push_back(durable);
        next();
      });
    };
    next();
    loop_->run(*this);
    return outcomes;
  }

  const std::filesystem::path folder_ = testing::TempDir() + "keyspan-disk-" + std::to_string(getpid());
  const std::filesystem::path path_ = folder_ / "council.log";
  std::optional<os::EventLoop> loop_;
  std::optional<RecordFile> file_;
};

TEST_F(RecordFileTest, KeepsWhatWasWrittenSinceTheLastReplace) {
  EXPECT_THAT(write({{Mode::Replace, {"old"}}, {Mode::Replace, {"a", ""}}, {Mode::Append, {"b"}}}),
              ElementsAre(true, true, true));
  EXPECT_THAT(reopen(), ElementsAre("a", "", "b"));
}

TEST_F(RecordFileTest, IsNoCopyAfterAppendsAndARename) {
  write({{Mode::Replace, {"a"}}, {Mode::Append, {"b"}}});
  std::filesystem::rename(path_, folder_ / "elsewhere");
  std::filesystem::rename(folder_ / "elsewhere", path_);
  EXPECT_THAT(reopen(), ElementsAre("a", "b"));
  EXPECT_FALSE(file_->is_copy());
}

TEST_F(RecordFileTest, StopsAtATornOrDamagedRecord) {
  write({{Mode::Replace, {"first", "second", "third"}}});
  std::filesystem::resize_file(path_, std::filesystem::file_size(path_) - 1);
  EXPECT_THAT(reopen(), ElementsAre("first", "second"));
  std::fstream(path_).seekp(-22, std::ios::end).put('X');
  EXPECT_THAT(reopen(), ElementsAre("first"));
}

TEST_F(RecordFileTest, RefusesAnUnknownFormatAndLeavesItAlone) {
  std::ofstream(path_) << "keyspan council log, format 99\n";
  EXPECT_THAT([&] { reopen(); }, ThrowsMessage<std::runtime_error>(HasSubstr("does not know")));
  EXPECT_EQ(std::filesystem::file_size(path_), 31U);
}

TEST_F(RecordFileTest, RefusesAFolderInUse) {
  EXPECT_THAT([&] { RecordFile(*loop_, folder_); },
              ThrowsMessage<std::runtime_error>(HasSubstr("another agent")));
}

TEST_F(RecordFileTest, AFailedWriteLeavesNoStaleLog) {
  rlimit usual{};
  getrlimit(RLIMIT_FSIZE, &usual);
  const rlimit tight{size_t{1} << 20, usual.rlim_max};
  std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &tight);
  EXPECT_THAT(write({{Mode::Replace, {"a"}}, {Mode::Append, {std::string(size_t{2} << 20, 'x')}}}),
              ElementsAre(true, false));
  setrlimit(RLIMIT_FSIZE, &usual);
  EXPECT_THAT(reopen(), ElementsAre());
}

}  // namespace
}  // namespace keyspan::disk
