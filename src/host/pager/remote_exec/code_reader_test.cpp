#include "pager/remote_exec/code_reader.h"

#include <gtest/gtest.h>

namespace keyspan::pager {
namespace {

TEST(CodeReader, CodeThatCouldNotBeReadGivesAnEmptyProgram) {
  constexpr uint64_t kRip = 4096;
  constexpr std::string_view kStore = "\x89\x07";  // mov [rdi], eax
  CodeReader reader;
  for (const std::string_view code : {std::string_view(), kStore, std::string_view()}) {
    const auto translation = reader.translate({kRip, code}, kRip, true);
    ASSERT_NE(translation, nullptr);
    EXPECT_EQ(translation->program.empty(), code.empty());
  }
}

}  // namespace
}  // namespace keyspan::pager
