#include "pager/segment_file.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <string>

namespace keyspan::pager {
namespace {

using pages::kPageSize;

TEST(SegmentFile, UnmappingKeepsEveryByte) {
  constexpr uint64_t kPages = 1300;
  SegmentFile file(1, kPages);
  std::string data(kPages * kPageSize, 0);
  for (size_t i = 0; i < data.size(); ++i) data[i] = static_cast<char>(i % 251);
  file.write(0, Bytes(data));
  file.punch({700, 3});
  data.replace(700 * kPageSize, 3 * kPageSize, 3 * kPageSize, 0);

  file.unmap({5, kPages - 5});
  EXPECT_TRUE(file.view({0, kPages}).bytes() == data);
}

TEST(SegmentFile, AProgramCannotResizeItOrWriteThroughAReadOnlyDescriptor) {
  const SegmentFile file(1, 4);
  EXPECT_EQ(ftruncate(file.open(true).get(), 0), -1);
  const os::Fd read_only = file.open(false);
  EXPECT_EQ(mmap(nullptr, kPageSize, PROT_WRITE, MAP_SHARED, read_only.get(), 0), MAP_FAILED);
}

}  // namespace
}  // namespace keyspan::pager
