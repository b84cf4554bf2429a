#include "pager/storage/segment_file.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <random>
#include <string>

namespace keyspan::pager {
namespace {

using pages::kPageSize;

std::string contents(const SegmentFile& file, pages::PageRange range) {
  std::string bytes(range.count * kPageSize, 0);
  file.read(range.first * kPageSize, bytes.size(), bytes.data());
  return bytes;
}

TEST(SegmentFile, UnmappingKeepsEveryByte) {
  constexpr uint64_t kPages = 1300;
  SegmentFile file(1, kPages);
  std::string data(kPages * kPageSize, 0);
  for (size_t i = 0; i < data.size(); ++i) data[i] = static_cast<char>(i % 251);
  file.write(0, Bytes(data));
  file.punch({700, 3});
  data.replace(700 * kPageSize, 3 * kPageSize, 3 * kPageSize, 0);

  EXPECT_TRUE(file.unmap({5, kPages - 5}));
  file.put_back({0, kPages});
  EXPECT_TRUE(contents(file, {0, kPages}) == data);
}

TEST(SegmentFile, BackgroundJobsTakeEffectInOrder) {
  constexpr uint64_t kPages = 1024;
  os::EventLoop loop;
  FileWorkers workers(loop, 3);
  SegmentFile file(1, kPages, &workers);
  std::string truth(kPages * kPageSize, 0);
  std::vector<std::tuple<std::shared_ptr<pages::Background>, Block, std::string>> copies;
  std::mt19937 random(1);
  for (int step = 0; step < 2000; ++step) {
    const uint64_t count = 1 + random() % 200;
    const pages::PageRange range{random() % (kPages - count), count};
    const size_t offset = range.first * kPageSize;
    std::string bytes(count * kPageSize, 0);
    switch (random() % 7) {
      case 0:
        file.punch(range);
        truth.replace(offset, bytes.size(), bytes);
        break;
      case 1:
        file.allocate(range);
        break;
      case 2:
        file.read(offset, bytes.size(), bytes.data());
        ASSERT_EQ(truth.compare(offset, bytes.size(), bytes), 0) << step;
        break;
      case 3: {
        const pages::PageSet pages = pages::PageSet::span(0, count);
        const auto out = std::make_shared<char[]>(bytes.size());
        if (const auto job = file.leave_later({1, range.first, pages, pages}, out, random() % 64)) {
          copies.emplace_back(job, out, truth.substr(offset, bytes.size()));
          truth.replace(offset, bytes.size(), bytes);
        }
        break;
      }
      default:
        bytes.assign(bytes.size(), static_cast<char>(step));
        file.write(range.first, Bytes(bytes));
        truth.replace(offset, bytes.size(), bytes);
    }
  }
  EXPECT_TRUE(contents(file, {0, kPages}) == truth);
  EXPECT_FALSE(copies.empty());
  for (const auto& [job, out, expected] : copies)
    EXPECT_TRUE(job->done() && std::string_view(out.get(), expected.size()) == expected);
}

TEST(SegmentFile, AProgramCannotResizeItOrWriteThroughAReadOnlyDescriptor) {
  const SegmentFile file(1, 4);
  EXPECT_EQ(ftruncate(file.open(true).get(), 0), -1);
  const os::Fd read_only = file.open(false);
  EXPECT_EQ(mmap(nullptr, kPageSize, PROT_WRITE, MAP_SHARED, read_only.get(), 0), MAP_FAILED);
}

}  // namespace
}  // namespace keyspan::pager
