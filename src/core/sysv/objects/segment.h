#pragma once

#include <absl/container/btree_map.h>
#include <sys/shm.h>

#include "sysv/objects/attach_times.h"

namespace keyspan::sysv {

// A flag of an Attach, which only an agent can give. The process is moving to the caller's node, and has this
// attachment on another too. Such a *twin* keeps the segment alive and makes its node a sharer, but shows
// nowhere. The process's next detach, on either node, ends the twin and shows nowhere either. So whichever
// copy goes first, the other is the attachment, and a move needs no commit here.
inline constexpr int32_t kTwinAttach = 1 << 25;

// The record of a shared memory segment. Its pages are elsewhere.
class Segment {
 public:
  using Description = shmid_ds;
  static constexpr Kind kKind = Kind::Segment;

  Segment() = default;
  Segment(const SegmentInfo& info, int32_t creator, std::optional<Address> maker,
          std::optional<uint32_t> first_value = {}, std::string name = {})
      : status_{.info = info, .cpid = creator},
        maker_(maker),
        first_value_(first_value),
        name_(std::move(name)) {}
  explicit Segment(const SegmentStatus& restored) : status_(restored) {}

  uint64_t size() const { return status_.info.size; }
  const SegmentInfo& info() const { return status_.info; }
  const std::optional<Address>& maker() const { return maker_; }
  void restore_maker(const Address& maker) { maker_ = maker; }
  std::optional<uint32_t> first_value() const { return first_value_; }
  const std::string& name() const { return name_; }
  void restore_semaphore(uint32_t first_value, const std::string& name) {
    first_value_ = first_value;
    name_ = name;
  }
  bool shows_name_to(uint32_t user) const {
    return !name_.empty() && (header.mode & SHM_DEST) == 0 && (user == 0 || user == header.uid);
  }
  bool was_listed() const { return was_listed_; }
  bool has_offers() const { return false; }
  bool commutes(const Call&) const { return true; }

  // Removed, and no longer mapped.
  bool abandoned() const { return (header.mode & SHM_DEST) != 0 && mappings_.empty(); }

  bool may_have_pages() const { return status_.atime != 0 || !mappings_.empty(); }

  std::vector<Origin> sharers() const;

  // The latest arrival that has changed the count of mappings.
  Ticket changed_at() const { return changed_at_; }

  // Whether it waits behind another's recount. A fork has happened, so only its answer can.
  bool can_be_barred(const Call& call) const {
    if (const auto* count = std::get_if<CountMappings>(&call.request)) return count->change == 0;
    return std::holds_alternative<Attach>(call.request) && forked_at_ < call.entered;
  }

  // If the call tells of a fork, counts that, and leaves the call with nothing to do but be answered.
  void count_fork(Call& call, const StepContext& context);

  // Whether it would end the segment, and can wait as a removal can.
  bool is_awaited_last_detach(const Call& call) const;

  void run(const Call& call, const StepContext& context);
  void hear(const Origin& from, const AttachNews& news, const StepContext& context);
  void drop_mappings(const Origin& origin, const StepContext& context);

  void describe(shmid_ds& out) const;
  void answer(const Call& stat, int64_t value, const shmid_ds& description, const StepContext& context);
  int reconfigure(const shmid_ds& wanted, const Credentials& who, const StepContext& context);
  ObjectStatus status() const { return {header, status_, {}}; }
  void check_invariants(const StepContext& context) const;

  Header header;

  KS_FIELDS(header, status_, maker_, first_value_, name_, was_listed_, mappings_, twins_, times_, changed_at_,
            forked_at_)

 private:
  void add(const Origin& origin, int64_t change);
  void add_unseen(const Origin& origin, int64_t change);
  int64_t end_twins(const Origin& origin, int64_t change, int32_t pid);
  void count(const Origin& origin, int64_t change, int32_t pid, const StepContext& context);
  int lock(const Control& control, const Credentials& who);

  SegmentStatus status_;
  std::optional<Address> maker_;         // if its snapshot named no member, the first node to attach it
  std::optional<uint32_t> first_value_;  // these two are as in Get
  std::string name_;
  bool was_listed_ = false;                                    // see kWasListed
  absl::btree_map<Origin, int64_t> mappings_;                  // all positive
  absl::btree_map<std::pair<Origin, CallId>, int32_t> twins_;  // their pids; see kTwinAttach
  AttachTimes times_;
  Ticket changed_at_ = 0;
  Ticket forked_at_ = 0;
};

}  // namespace keyspan::sysv
