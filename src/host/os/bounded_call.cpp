#include "os/bounded_call.h"

#include <sched.h>
#include <semaphore.h>

#include <system_error>
#include <thread>
#include <utility>

#include "base/time.h"
#include "os/scheduling.h"
#include "os/start_thread.h"

namespace keyspan::os {
namespace {

constexpr Duration kPatience = 3ms;

// The thread that makes another's calls. It runs on that thread's core, so a call costs two context switches
// and wakes no idle core.
class Deputy {
 public:
  Deputy() {
    const auto body = [inbox = inbox_, scheduling = Scheduling::present()] {
      scheduling.apply();
      inbox->serve();
    };
    thread_ = start_thread([&] { return std::thread(body); });
  }

  // The thread ends after its present call, on any core.
  ~Deputy() {
    cpu_set_t cores;
    if (sched_getaffinity(0, sizeof(cores), &cores) == 0) move_to(cores);
    sem_post(&inbox_->bell);
    thread_.detach();
  }

  void start(std::function<void()> call) {
    if (const int core = sched_getcpu(); std::exchange(core_, core) != core) {
      cpu_set_t cores{};
      CPU_SET(core, &cores);
      move_to(cores);
    }
    inbox_->call = std::move(call);
    sem_post(&inbox_->bell);
  }

 private:
  struct Inbox {
    Inbox() { sem_init(&bell, 0, 0); }

    // The bell rings once for each call, and last without one.
    void serve() {
      while (true) {
        while (sem_wait(&bell) != 0) continue;
        if (!call) return;
        std::exchange(call, nullptr)();
      }
    }

    sem_t bell{};
    std::function<void()> call;
  };

  void move_to(const cpu_set_t& cores) {
    pthread_setaffinity_np(thread_.native_handle(), sizeof(cores), &cores);
  }

  std::shared_ptr<Inbox> inbox_ = std::make_shared<Inbox>();
  std::thread thread_;
  int core_ = -1;
};

}  // namespace

bool BoundedCaller::run(std::function<void()> call, Duration work) {
  thread_local std::optional<Deputy> deputy;
  if (is_late()) return false;
  try {
    if (!deputy) deputy.emplace();
  } catch (const std::system_error&) {
    return false;
  }
  // The call's end sets it, and so does the end of the wait. The second to do so takes back the lateness.
  const auto is_over = std::make_shared<std::atomic<bool>>(false);
  ++counts_->open;
  deputy->start([counts = counts_, is_over, call = std::move(call)] {
    call();
    --counts->open;
    if (is_over->exchange(true)) --counts->late;
  });
  if (wait_briefly([&] { return is_over->load(); }, work)) return true;
  ++counts_->late;
  if (is_over->exchange(true)) {
    --counts_->late;
    return true;
  }
  deputy.reset();
  return false;
}

// A thread that slept here would be woken on some idle core, which takes longer than most calls. Turns are
// counted too, since on a busy core one of them can last longer than all the patience.
bool wait_briefly(absl::FunctionRef<bool()> has_ended, Duration work) {
  constexpr int kFewestTurns = 8;
  const auto limit = std::chrono::steady_clock::now() + kPatience;
  for (int turns = 0; !has_ended() && (turns < kFewestTurns || std::chrono::steady_clock::now() < limit);
       ++turns)
    sched_yield();
  while (!has_ended() && std::chrono::steady_clock::now() < limit + work) std::this_thread::sleep_for(200us);
  return has_ended();
}

}  // namespace keyspan::os
