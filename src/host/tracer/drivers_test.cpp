#include "shim/memory/drivers.h"

#include <gtest/gtest.h>

namespace keyspan::shim {
namespace {

bool may_pin(uint32_t major, uint32_t minor) {
  struct statx file{};
  file.stx_mode = S_IFCHR;
  file.stx_rdev_major = major;
  file.stx_rdev_minor = minor;
  return may_pin_pages(file);
}

TEST(Drivers, TerminalsPinNothing) {
  EXPECT_FALSE(may_pin(4, 64));   // ttyS0
  EXPECT_FALSE(may_pin(136, 0));  // pts/0
  EXPECT_FALSE(may_pin(166, 0));  // ttyACM0
  EXPECT_FALSE(may_pin(188, 0));  // ttyUSB0
  EXPECT_FALSE(may_pin(229, 0));  // hvc0
}

TEST(Drivers, AcceleratorsAndAdaptersMay) {
  EXPECT_TRUE(may_pin(10, 196));   // vfio/vfio
  EXPECT_TRUE(may_pin(195, 0));    // nvidia0
  EXPECT_TRUE(may_pin(226, 128));  // dri/renderD128
  EXPECT_TRUE(may_pin(231, 192));  // infiniband/uverbs0
}

}  // namespace
}  // namespace keyspan::shim
