#include "tracer/call_sites.h"

#include <gtest/gtest.h>

#include <string>

namespace keyspan::tracer {
namespace {

using namespace std::string_literals;

std::string number(char call) { return "\xb8"s + call + "\0\0\0"s; }       // mov $call, %eax
std::string operation(char futex) { return "\xbe"s + futex + "\0\0\0"s; }  // mov $futex, %esi
std::string call() { return "\x0f\x05"s; }

constexpr char kMprotect = 10;
constexpr char kGetpid = 39;
constexpr char kFutex = '\xca';

TEST(CallSites, OnlyCallsThatCanDisturbASegmentCount) {
  EXPECT_EQ(find_call_in_function(number(kMprotect) + call()), 5);
  EXPECT_EQ(find_call_in_function(number(kGetpid) + call()), std::nullopt);
  EXPECT_EQ(find_call_in_function(number(kFutex) + operation('\x81') + call()), std::nullopt);
  EXPECT_EQ(find_call_in_function(number(kFutex) + operation(1) + call()), 10);
  EXPECT_EQ(find_call_in_function(number(kFutex) + call()), 5);
}

TEST(CallSites, ANumberIsFollowedThroughRegisters) {
  EXPECT_EQ(find_call_in_function(operation(kGetpid) + "\x89\xf0" + call()), std::nullopt);
  EXPECT_EQ(find_call_in_function(operation(kMprotect) + "\x89\xf0" + call()), 7);
}

TEST(CallSites, ANumberThatMayHaveChangedCounts) {
  EXPECT_EQ(find_call_in_function(number(kGetpid) + "\xff\xc0" + call()), 7);  // inc %eax
  EXPECT_EQ(find_call_in_function(number(kGetpid) + "\xb0\x27" + call()), 7);  // mov $39, %al
  EXPECT_EQ(find_call_in_function(number(kGetpid) + "\xff\xd1" + call()), 7);  // call *%rcx
  EXPECT_EQ(find_call_in_function(number(kGetpid) + call() + call()), 7);      // by the first call
  EXPECT_EQ(find_call_in_function(number(kGetpid) + call() + "\xeb\xfc"), 5);  // a jump to the call
}

TEST(CallSites, TheBytesInsideAnotherInstructionDoNotCount) {
  const std::string code = "\xe8"s + call() + "\0\0\xc3"s;
  EXPECT_EQ(find_call_in_function(code), std::nullopt);
  EXPECT_EQ(find_call_in_bytes(code), 1);
}

TEST(CallSites, CodeIsFoundAfterData) {
  const std::string data = "\xc3\x06\x07"s + call();
  EXPECT_EQ(find_call_in_function(data), std::nullopt);
  EXPECT_EQ(find_call_in_function(data + number(kMprotect) + call()), 10);
}

TEST(CallSites, GeneratedCodeMayMakeOtherCalls) {
  EXPECT_EQ(find_call_in_bytes(number(kGetpid) + call()), std::nullopt);
  EXPECT_EQ(find_call_in_bytes(number(kGetpid) + call() + number(kMprotect) + call()), 12);
}

}  // namespace
}  // namespace keyspan::tracer
