#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <sys/shm.h>

#include "sysv/objects/step_context.h"

namespace keyspan::sysv {

// Keeps shm_lpid and shm_atime to the attaches that succeed.
//
// The home counts an attach before the program maps it, which may fail. So it is open until its node says
// which, and shmat does not wait for that to arrive. An IPC_STAT that finds open attaches asks their nodes. A
// session is ordered, so any attach that is still open when the answer comes had not returned.
class AttachTimes {
 public:
  // Any other event that sets shm_lpid.
  void note_use(int32_t pid, SegmentStatus& status);

  void open(const Call& attach, const StepContext& context);
  void succeed(const Origin& origin, CallId attach, SegmentStatus& status, const StepContext& context);
  void fail(const Origin& origin, CallId attach, const StepContext& context);

  // Its open attaches may have returned.
  void expel(const Origin& origin, SegmentStatus& status, const StepContext& context);

  // Answers an IPC_STAT, now or once the open attaches are accounted for.
  void answer(const Call& call, int32_t segment, int64_t value, const shmid_ds& description,
              const StepContext& context);
  void on_answer(const Origin& origin, Ticket question, const StepContext& context);

  KS_FIELDS(clock_, last_use_, open_, readers_)

 private:
  using Name = std::pair<Origin, CallId>;

  struct Open {
    Ticket order = 0;  // where it counts, should it succeed
    int32_t pid = 0;
    int64_t time = 0;

    KS_FIELDS(order, pid, time)
  };

  // An IPC_STAT, which shows the segment as it was on arrival.
  struct Reader {
    Name name;
    int64_t value = 0;
    Bytes description;
    Ticket last_use = 0;
    absl::btree_set<Origin> awaited;

    KS_FIELDS(name, value, description, last_use, awaited)
  };

  bool has_open(const Origin& origin) const;
  void stop_awaiting(const Origin& origin, Ticket up_to, const StepContext& context);

  Ticket clock_ = 0;
  Ticket last_use_ = 0;  // the event that shm_lpid shows
  absl::btree_map<Name, Open> open_;
  absl::btree_map<Ticket, Reader> readers_;
};

}  // namespace keyspan::sysv
