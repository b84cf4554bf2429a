#include "pager/remote_exec/escorts.h"

#include <pthread.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "os/scheduling.h"
#include "os/start_thread.h"
#include "os/workers.h"

namespace keyspan::pager {
namespace {

constexpr size_t kFewestWorkers = 4;  // as on eight cores

// An escort waits this long for its next visit before it sleeps.
constexpr Duration kLinger = 4ms;

// How long the loop waits for an escort that has lent its core, and how long it lets any loan last.
constexpr Duration kLongestWait = EscortAccount::kUsualAnswer;
constexpr Duration kLongestLoan = kLinger + 1ms;

// An escort that takes longer is waiting for its core, even if it has not lent that.
constexpr Duration kLongestWork = 2ms;

constexpr Duration kLongestIdleness = 1s;

// While it holds a thread, an escort looks this often whether that has been killed.
constexpr Duration kBetweenLooks = 1ms;
constexpr Duration kBetweenSweeps = 100ms;

// Not the loop's weight. The scheduler divides a group's share among cores by its threads' recent weights,
// and an escort that lends its core would then still get a part of it.
constexpr os::Scheduling kAtWork{.slice = 100'000};
constexpr os::Scheduling kLending{.policy = SCHED_IDLE};

}  // namespace

// All escorts' reports.
class Escorts::Outbox {
 public:
  int bell() const { return bell_.get(); }

  void add(Mail entry) {
    {
      const std::lock_guard lock(mutex_);
      entries_.push_back(std::move(entry));
      has_entries_ = true;
    }
    if (is_loop_asleep_.exchange(false)) eventfd_write(bell(), 1);
  }

  std::vector<Mail> take() {
    if (!has_entries_) return {};
    const std::lock_guard lock(mutex_);
    has_entries_ = false;
    return std::exchange(entries_, {});
  }

  std::optional<Mail> take_end(uint32_t thread) {
    const std::lock_guard lock(mutex_);
    const auto last = std::ranges::find_if(
        entries_, [&](const Mail& entry) { return entry.report.thread == thread && entry.report.is_last(); });
    if (last == entries_.end()) return std::nullopt;
    Mail entry = *last;
    std::erase_if(entries_, [&](const Mail& other) { return other.report.thread == thread; });
    return entry;
  }

  // False if there are entries. Otherwise the next rings the bell.
  bool let_loop_sleep() {
    is_loop_asleep_ = true;
    return !has_entries_;
  }
  void on_loop_awake() { is_loop_asleep_ = false; }

 private:
  os::Fd bell_{os::must(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "create an eventfd")};
  std::atomic<bool> is_loop_asleep_ = false;
  std::atomic<bool> has_entries_ = false;
  std::mutex mutex_;
  std::vector<Mail> entries_;
};

// What one escort shares with the loop.
class Escorts::Desk {
 public:
  // An empty one dismisses the escort.
  using Order = std::function<void(Visits&)>;

  bool is_staffed() const { return thread_ != 0; }
  bool is_asleep() const { return is_asleep_; }

  // It is about to wake a thread. Another that wants its core takes that as soon as the loan begins.
  bool owes_wake() const { return owes_wake_; }

  void post(Order order) {
    {
      const std::lock_guard lock(mutex_);
      orders_.push_back(std::move(order));
      has_orders_ = true;
    }
    posted_.notify_one();
  }

  // False if the escort has not lent its core.
  bool end_loan() {
    if (!is_lending_) return false;
    kAtWork.apply(thread_);
    return true;
  }

  // The escort's whole life.
  void serve(int core, std::shared_ptr<Rehearsals> rehearsals, Outbox& outbox) {
    cpu_set_t cores{};
    CPU_SET(core, &cores);
    pthread_setname_np(pthread_self(), "keyspand-escort");
    const ProbeSeat seat;
    if (!seat || kAtWork.apply() != 0 || sched_setaffinity(0, sizeof(cores), &cores) != 0) return;
    Visits visits(
        std::move(rehearsals), [this](absl::FunctionRef<void()> wake) { lend_and_wake(wake); },
        [&](VisitReport report) { outbox.add({core, clock_.now(), std::move(report)}); });
    thread_ = gettid();
    Time swept = clock_.now();
    while (obey(visits)) {
      if (visits.stops().is_tracing()) visits.stops().poll();
      visits.poll();
      const Time now = clock_.now();
      if (now - swept >= kBetweenSweeps) {
        swept = now;
        visits.sweep();
      }
      await_orders(visits, now);
    }
    visits.end();
  }

 private:
  // False once it is dismissed.
  bool obey(Visits& visits) {
    if (!has_orders_) return true;
    busy_until_ = clock_.now() + kLinger;
    for (const Order& order : take_orders()) {
      if (!order) return false;
      order(visits);
    }
    return true;
  }

  std::vector<Order> take_orders() {
    const std::lock_guard lock(mutex_);
    has_orders_ = false;
    return std::exchange(orders_, {});
  }

  void await_orders(Visits& visits, Time now) {
    if (has_orders_) return;
    const bool is_idle = visits.empty() && !visits.stops().is_tracing();
    if (now < busy_until_) {
      const Time look = visits.stops().is_stopping() ? now : now + kBetweenLooks;
      return lend([] {}, is_idle ? busy_until_ : look);
    }
    std::unique_lock lock(mutex_);
    const auto has_orders = [this] { return !orders_.empty(); };
    is_asleep_ = true;
    is_idle ? posted_.wait(lock, has_orders) : void(posted_.wait_for(lock, kBetweenLooks, has_orders));
    is_asleep_ = false;
  }

  void lend_and_wake(absl::FunctionRef<void()> wake) {
    owes_wake_ = true;
    lend(
        [&] {
          owes_wake_ = false;
          wake();
        },
        {});
  }

  // Makes the call, and then gives way at least once, and until there are orders or the time has come.
  void lend(absl::FunctionRef<void()> call, Time until) {
    is_lending_ = true;
    ++os::SpareCores::idlers;
    kLending.apply();
    call();
    do {
      sched_yield();
    } while (!has_orders_ && clock_.now() < until);
    kAtWork.apply();
    --os::SpareCores::idlers;
    is_lending_ = false;
  }

  os::SystemClock clock_;
  Time busy_until_;
  std::atomic<pid_t> thread_ = 0;
  std::atomic<bool> is_lending_ = false;
  std::atomic<bool> owes_wake_ = false;
  std::atomic<bool> is_asleep_ = false;
  std::atomic<bool> has_orders_ = false;
  std::mutex mutex_;
  std::condition_variable posted_;
  std::vector<Order> orders_;
};

Escorts::Escorts(os::EventLoop& loop, std::shared_ptr<Rehearsals> rehearsals,
                 std::function<void(VisitReport)> on_report)
    : loop_(loop), rehearsals_(std::move(rehearsals)), on_report_(std::move(on_report)) {
  if (os::Workers::worthwhile() >= kFewestWorkers) sched_getaffinity(0, sizeof(cores_), &cores_);
  open_outbox();
  loop_.add(*this);
}

Escorts::~Escorts() {
  loop_.remove(*this);
  for (auto& [core, escort] : escorts_) escort.desk->post(nullptr);
}

void Escorts::open_outbox() {
  watch_ = {};
  outbox_ = std::make_shared<Outbox>();
  watch_ = loop_.watch(outbox_->bell(), EPOLLIN | EPOLLET, [](uint32_t) {});
}

std::optional<int> Escorts::find(pid_t host_thread) {
  if (CPU_COUNT(&cores_) == 0 || account_.is_resting(loop_.turn_time())) return std::nullopt;
  const int core = core_of(host_thread);
  if (!CPU_ISSET(core, &cores_)) return std::nullopt;
  Escort& escort = escorts_[core];
  if (escort.desk == nullptr) {
    escort.desk = std::make_shared<Desk>();
    escort.wanted = loop_.turn_time();
    escort.look_at = escort.wanted + kLongestIdleness;
    next_look_ = std::min(next_look_, escort.look_at);
    const auto serve = [desk = escort.desk, core, rehearsals = rehearsals_, outbox = outbox_] {
      desk->serve(core, rehearsals, *outbox);
    };
    try {
      os::start_thread([&] { return std::thread(serve); }).detach();
    } catch (const std::system_error&) {
      return std::nullopt;  // The desk stays empty until it is dropped for idleness.
    }
  }
  if (!escort.desk->is_staffed()) return std::nullopt;
  escort.wanted = loop_.turn_time();
  return escort.starvations.take_chance() ? std::optional(core) : std::nullopt;
}

void Escorts::begin(int core, Visit visit) {
  Escort& escort = escorts_.at(core);
  expect_report(escort, visit.fault.thread);
  escort.desk->post([visit = std::move(visit)](Visits& visits) mutable { visits.begin(std::move(visit)); });
}

void Escorts::finish(int core, uint32_t thread, const std::optional<x86::Registers>& result,
                     bool needs_page) {
  Escort& escort = escorts_.at(core);
  expect_report(escort, thread);
  escort.desk->post([=](Visits& visits) { visits.finish(thread, result, needs_page); });
}

void Escorts::let_die(int core, uint32_t thread) {
  escorts_.at(core).desk->post([thread](Visits& visits) { visits.let_die(thread); });
}

void Escorts::expect_report(Escort& escort, uint32_t thread) {
  escort.visits[thread] = true;
  escort.used = loop_.clock().now();
  escort.look_at = escort.used + kLongestWait;
  next_look_ = std::min(next_look_, escort.look_at);
}

void Escorts::pass_on(Mail mail) {
  Escort& escort = escorts_.at(mail.core);
  VisitReport& report = mail.report;
  if (escort.visits[report.thread]) account_.on_answer(mail.at - escort.used, mail.at);
  if (report.is_last()) {
    escort.visits.erase(report.thread);
    if (!std::exchange(escort.has_starved, false)) escort.starvations.on_hit();
  } else if (std::holds_alternative<pages::RemoteExecution>(report.news)) {
    escort.visits[report.thread] = false;
  }
  on_report_(std::move(report));
}

void Escorts::take_end(uint32_t thread) {
  if (std::optional<Mail> last = outbox_->take_end(thread)) pass_on(std::move(*last));
}

// Even an escort that seems to owe nothing may have lost its core just before it lets a thread go.
void Escorts::look_after(Escort& escort, Time now) {
  const Duration waited = now - escort.used;
  if (escort.desk->owes_wake() ||
      std::ranges::any_of(escort.visits, [](const auto& visit) { return visit.second; })) {
    if (escort.desk->end_loan() || waited >= kLongestWork) {
      escort.has_starved = true;
      escort.starvations.on_miss();
      account_.on_starvation(now);
    }
    escort.look_at = now + std::clamp(waited / 4, kLongestWait, kLongestLoan);
  } else if (waited < kLongestLoan) {
    escort.look_at = escort.used + kLongestLoan;
  } else {
    escort.desk->end_loan();
    escort.look_at =
        now + (escort.desk->is_asleep() && escort.visits.empty() ? kLongestIdleness : kLongestLoan);
  }
}

bool Escorts::poll() {
  std::vector<Mail> entries = outbox_->take();
  for (Mail& mail : entries) pass_on(std::move(mail));
  const Time now = loop_.turn_time();
  if (now < next_look_) return !entries.empty();
  next_look_ = kNever;
  absl::erase_if(escorts_, [&](auto& entry) {
    Escort& escort = entry.second;
    if (escort.visits.empty() && now - std::max(escort.wanted, escort.used) >= kLongestIdleness) {
      escort.desk->post(nullptr);
      return true;
    }
    if (now >= escort.look_at) look_after(escort, now);
    next_look_ = std::min(next_look_, escort.look_at);
    return false;
  });
  return !entries.empty();
}

Time Escorts::prepare_to_sleep() {
  return escorts_.empty() || outbox_->let_loop_sleep() ? next_look_ : Time();
}

void Escorts::awake() { outbox_->on_loop_awake(); }

void Escorts::end() {
  if (escorts_.empty()) return;
  for (auto& [core, escort] : std::exchange(escorts_, {})) {
    escort.desk->end_loan();
    escort.desk->post(nullptr);
  }
  open_outbox();
}

}  // namespace keyspan::pager
