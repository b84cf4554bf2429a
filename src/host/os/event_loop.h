#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/epoll.h>

#include <functional>
#include <memory>
#include <span>
#include <typeinfo>
#include <vector>

#include "base/time.h"
#include "os/fd.h"
#include "os/helper_policy.h"
#include "os/naps.h"
#include "os/spare_cores.h"

namespace keyspan::os {

class SystemClock final : public Clock {
 public:
  Time now() const override;
  WallTime wall() const override;
};

// Work that the loop looks at on every turn, such as shared memory or a state machine's timers.
class Task {
 public:
  virtual ~Task() = default;

  // Does what is ready, in bounded time. True if there was anything.
  virtual bool poll() = 0;

  // The loop is about to sleep: returns when poll() is next due. A past time keeps the loop awake.
  virtual Time prepare_to_sleep() = 0;

  // The loop is running again, after prepare_to_sleep().
  virtual void awake() {}
};

// The agent's one thread. A turn runs the handlers of ready descriptors, each kind for one Slice, then each
// task in the order added.
class EventLoop {
 public:
  using Handler = std::function<void(uint32_t events)>;

  // Stops watching when destroyed, which a handler may do to itself. Destroy it before its descriptor.
  class Watch {
   public:
    Watch() = default;
    Watch(Watch&& other) noexcept { *this = std::move(other); }
    Watch& operator=(Watch&& other) noexcept;
    ~Watch();
    void set_events(uint32_t events);

   private:
    friend class EventLoop;
    EventLoop* loop_ = nullptr;
    int fd_ = -1;
    uint64_t id_ = 0;
  };

  EventLoop();

  // `events` are epoll's, level-triggered unless they include EPOLLET.
  [[nodiscard]] Watch watch(int fd, uint32_t events, Handler handler);

  // For the council's datagrams, which must not queue behind thousands of programs' descriptors. The handler
  // also runs, ready or not, in each turn that leaves some of those for later. At most one may exist.
  [[nodiscard]] Watch watch_first(int fd, Handler handler);

  // Tasks may be added and removed during a turn.
  void add(Task& task) { tasks_.push_back(&task); }
  void remove(Task& task);

  // Runs until stop(). `output` ends every turn, so that what the turn produced leaves in it, in batches.
  void run(Task& output);

  // Until then the loop polls instead of sleeping, whenever the machine has a core to spare.
  void poll_until(Time time) { poll_until_ = time; }
  // The same for a longer and less certain wait, which needs several cores to spare.
  void linger_until(Time time) { linger_until_ = time; }

  Naps& naps() { return naps_; }
  HelperPolicy& helper_policy() { return helper_policy_; }

  // Whether a worker should stay awake for its next job.
  bool may_workers_linger() { return polling_ || (helper_policy_.is_full() && spare_cores_.any(turn_time_)); }

  // When this turn began. It saves a look at the clock where a turn's length does not matter.
  Time turn_time() const { return turn_time_; }

  // All the time that the loop has not spent asleep, up to this turn.
  Duration time_awake() const { return time_awake_ + (turn_time_ - woke_); }

  // Whether it has lately been awake more than asleep.
  bool is_strained() const;

  void stop() { stopped_ = true; }
  const Clock& clock() const { return clock_; }

 private:
  struct Watched {
    std::shared_ptr<Handler> handler;
    bool comes_again = false;  // if its event is passed over
  };

  bool wait(Time deadline, bool asleep, Duration nap = {});
  bool handle(std::span<const epoll_event> events);
  void note_sleep(Time began);
  bool poll_tasks();
  Time prepare_to_sleep(Task& output);

  SystemClock clock_;
  Fd epoll_;
  absl::flat_hash_map<uint64_t, Watched> handlers_;
  absl::flat_hash_map<const std::type_info*, Duration> spent_;  // in this turn, by the handlers' type
  uint64_t last_watch_ = 0;
  uint64_t first_watch_ = 0;
  size_t passed_over_ = 0;    // where the last turn's slice ended among its events
  std::vector<Task*> tasks_;  // null where one was removed during this turn
  SpareCores spare_cores_{clock_};
  Naps naps_;
  HelperPolicy helper_policy_;
  Time turn_time_ = clock_.now();
  Time woke_ = turn_time_;
  Duration time_awake_{};  // as of `woke_`
  Duration strain_{};      // time awake less time asleep, within bounds, as of `woke_`
  Time poll_until_;
  Time linger_until_;
  bool polling_ = false;
  bool stopped_ = false;
};

}  // namespace keyspan::os
