#include "tracer/findings.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include "os/fd.h"

namespace keyspan::tracer {
namespace {

TEST(Findings, AnAnswerIsGivenOnlyForItsOwnQuestion) {
  const os::Fd file(memfd_create("findings", 0));
  const Findings writer(file.get());
  const Findings reader(file.get());
  EXPECT_EQ(reader.find("question 100"), std::nullopt);
  for (int i = 100; i < 300; ++i) {
    writer.keep("question " + std::to_string(i), std::string(i, 'a'));
    EXPECT_EQ(reader.find("question " + std::to_string(i)), std::string(i, 'a'));
  }
  int remembered = 0;
  for (int i = 100; i < 400; ++i) {
    const std::optional<std::string> answer = reader.find("question " + std::to_string(i));
    EXPECT_EQ(answer.value_or(std::string(i, 'a')), std::string(i, 'a'));
    remembered += answer.has_value();
  }
  EXPECT_EQ(remembered, 16);
}

TEST(Findings, AHugeQuestionIsNotKept) {
  const os::Fd file(memfd_create("findings", 0));
  const std::string huge(2 << 20, 'q');
  Findings(file.get()).keep(huge, "answer");
  EXPECT_EQ(Findings(file.get()).find(huge), std::nullopt);
  EXPECT_EQ(lseek(file.get(), 0, SEEK_END), 0);
}

}  // namespace
}  // namespace keyspan::tracer
