#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <vector>

#include "os/descriptors.h"
#include "pager/address_spaces/space.h"
#include "pager/storage/segment_file.h"
#include "pager/wiring.h"

namespace keyspan::pager {

// Whether mappings went by an exit or exec, and if so whether anybody could have seen that yet.
enum class Ending : uint8_t { None, Unseen, Seen };

// The segments that this node has pages of, who uses each, and what their homes have been told about that.
class Segments final : private sysv::Waiter {
 public:
  explicit Segments(Wiring& wiring) : wiring_(wiring) {}

  // Keeps a segment attached until release(), and returns a descriptor for a program to map. Throws
  // std::system_error, having held nothing.
  os::Fd hold(const SegmentInfo& info, int32_t shmid, uint32_t key, bool writable, uid_t user);
  void hold(pages::SegmentId segment) { ++uses_.at(segment).holds; }
  void release(pages::SegmentId segment);

  // Notes whether a space maps the segment.
  void set_user(pages::SegmentId segment, Space& space, bool uses);
  const absl::flat_hash_set<Space*>& users(pages::SegmentId segment) const;
  const absl::flat_hash_set<Space*>& private_users(pages::SegmentId segment) const;  // with such a mapping
  bool in_use(pages::SegmentId segment) const { return uses_.contains(segment); }
  int32_t shmid(pages::SegmentId segment) const { return uses_.at(segment).shmid; }

  // Differs each time the segment is attached to the cache, which forgets waiting faults in between.
  uint64_t attachment(pages::SegmentId segment) const { return uses_.at(segment).attachment; }

  // Tells a segment's home that process `pid` has made or removed mappings. Keeps `hold` until it has
  // answered.
  void count(int32_t shmid, int32_t change, int32_t pid, Ending ended = Ending::None,
             const programs::ExitHold& hold = {});

  // The same, but summed with others of its kind until send_sums(). Each count is a replicated call, and many
  // processes with thousands of segments may fork or end together.
  void add_to_sum(int32_t shmid, int32_t change, int32_t pid, Ending ended, const programs::ExitHold& hold);
  void send_sums();

  // Calls `done` once the homes have answered for the process's forks and detaches so far.
  void when_counted(int32_t pid, std::function<void()> done);

  // Tells a home that a shmat, which it has counted, has failed.
  void take_back(int32_t shmid, sysv::CallId attach);

  SegmentFile& file(pages::SegmentId segment) { return files_.at(segment); }
  std::shared_ptr<pages::Background> salvage(const pages::Leaving& leaving, const Block& out) {
    return file(leaving.segment).salvage(leaving, out, closer_);
  }
  void forget(pages::SegmentId segment);

  // Has the cache give up a page that a hardware error has destroyed.
  void discard(pages::SegmentId segment, pages::PageIndex page);

  // Also discards the destroyed pages that reads have met.
  void sweep();

  // Detaches from the cache what nobody uses. Separate, since a use may end while the cache is running.
  bool detach_unused();
  bool has_unused() const { return !maybe_unused_.empty(); }
  bool has_sums() const { return !sums_.empty(); }

  // The incarnation has ended. The memfds stay until the cache lets them go.
  void end();

 private:
  struct Use {
    int32_t shmid = 0;
    uint64_t attachment = 0;
    uint32_t holds = 0;
    absl::flat_hash_set<Space*> users;
    absl::flat_hash_set<Space*> private_users;
  };

  struct Sum {
    int32_t change = 0;
    int32_t pid = 0;  // the last
    Ending ended = Ending::None;
    std::vector<programs::ExitHold> holds;
  };

  struct Counting {
    int32_t pid = 0;
    std::vector<std::shared_ptr<void>> holds;
  };

  const Use& use_of(pages::SegmentId segment) const;
  void send_sum(int32_t shmid);
  void send(int32_t shmid, Sum sum);
  void on_result(sysv::CallId call, sysv::Result) override { counting_.extract(call); }
  bool can_claim(sysv::CallId) override { return false; }

  Wiring& wiring_;
  FileWorkers workers_{wiring_.loop, os::Workers::worthwhile()};
  os::Workers closer_{wiring_.loop, 1};
  absl::flat_hash_map<pages::SegmentId, SegmentFile> files_;
  absl::flat_hash_map<pages::SegmentId, os::DescriptorCharge> charges_;  // for each file, to its first user
  absl::flat_hash_map<pages::SegmentId, Use> uses_;                      // those attached to the cache
  std::vector<pages::SegmentId> maybe_unused_;
  absl::flat_hash_map<int32_t, Sum> sums_;  // by shmid
  absl::flat_hash_map<sysv::CallId, Counting> counting_;
  uint64_t attachments_ = 0;
};

}  // namespace keyspan::pager
