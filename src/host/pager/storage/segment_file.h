#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string_view>
#include <vector>

#include "os/fd.h"
#include "os/workers.h"
#include "pager/address_spaces/address_space.h"
#include "pager/storage/stash.h"
#include "pages/memory.h"

namespace keyspan::pager {

// The threads that all of a node's files share.
struct FileWorkers {
  FileWorkers(os::EventLoop& loop, size_t threads)
      : fillers(loop, threads), emptiers(loop, threads), puncher(loop, std::min<size_t>(threads, 1)) {}

  os::Workers fillers;
  os::Workers emptiers;
  os::Workers puncher;  // of files that crowds map, so that no save queues behind such a punch
};

// The memfd that holds this node's pages of one segment. That a page is present in it means nothing: only the
// cache knows which are valid. Failures throw std::system_error.
//
// Given workers, it fills and empties large ranges in the background. Every method waits for the jobs that it
// could observe, but mapping a page into a program takes a call of await() first.
class SegmentFile {
 public:
  SegmentFile(uint32_t key, uint64_t page_count, FileWorkers* workers = nullptr);

  // A descriptor for a program to map.
  os::Fd open(bool writable) const;
  FileId id() const { return id_; }

  void write(pages::PageIndex first, const Bytes& data);

  // Pages that a hardware error has destroyed read as zeros. Returns those, by their place in their extent.
  pages::PageSet read(uint64_t offset, size_t size, void* out) const;

  // Whether a read shows that the page is destroyed. Does not wait.
  bool is_destroyed(pages::PageIndex page) const;

  // The destroyed pages that reads have met, and that have not been punched since.
  std::vector<pages::PageIndex> destroyed() const;

  // Absent pages become zeros.
  void allocate(pages::PageRange range);

  // See Memory::leave_later. The file is mapped by so many `processes`.
  std::shared_ptr<pages::Background> leave_later(const pages::Leaving& leaving, const Block& out,
                                                 size_t processes = 1);

  // A function for any thread, even after close(), which copies protected pages of the extent at `first`. It
  // returns false if one of them may be held for I/O, or cannot be read.
  std::function<bool(char* out)> reading(pages::PageIndex first, const pages::PageSet& pages) const;

  // Has `closer` copy the written pages, whatever the loop's load. For a file that nobody changes any more.
  std::shared_ptr<pages::Background> salvage(const pages::Leaving& leaving, const Block& out,
                                             os::Workers& closer);

  // The file's last use. Closing frees its pages, so `closer` does that, in one thread, after the salvage.
  void close(os::Workers& closer);

  // Returns once the jobs in the background have taken effect on the range.
  void await(pages::PageRange range) const;
  bool is_ready(pages::PageRange range) const;  // whether await() would return at once
  void await_all() const { await({0, page_count_}); }

  // Repeats the jobs that have failed, and so reports their errors.
  void sweep();

  // Discards the pages, which unmaps them from every process.
  void punch(pages::PageRange range);

  // See count_refs().
  std::span<const PageRefs> refs(pages::PageRange range) const;

  // Unmaps the pages from every process and keeps their contents, with no help from any userfaultfd. False if
  // it must be tried again later.
  //
  // The file gets new pages. So one that the kernel still uses is *stashed*: it is missing from the file
  // until put_back() finds it free, and must not be mapped or copied meanwhile.
  bool unmap(pages::PageRange range);
  bool stashed(pages::PageRange range) const;
  uint64_t unmaps() const { return unmaps_; }  // how often that has begun
  bool has_stash() const { return !stashes_.empty(); }
  void put_back(pages::PageRange forced = {});

  // Wakes local threads that wait on the futex at this offset, and counts them. Empty if memory is short.
  std::optional<int64_t> wake_futex(uint64_t offset, int32_t count = INT32_MAX, uint32_t bits = ~0U) const;

 private:
  struct Inode;
  struct Job;
  using Work = std::function<pages::PageSet(Inode&)>;  // returns the destroyed pages that it read

  bool is_worth_a_job(const os::Workers& workers, uint64_t pages);
  std::shared_ptr<Job> start(os::Workers& workers, pages::PageRange range, Work work);
  void fill(pages::PageRange range, const Bytes& data);

  std::shared_ptr<Inode> inode_;
  FileId id_;
  uint64_t page_count_;
  uint64_t unmaps_ = 0;
  FileWorkers* workers_;
  std::vector<std::shared_ptr<Job>> jobs_;  // some may have finished
  std::vector<Stash> stashes_;
};

}  // namespace keyspan::pager
