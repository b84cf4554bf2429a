#include "pager/remote_exec/remote_execs.h"

#include <sys/signalfd.h>

#include <algorithm>
#include <csignal>

namespace keyspan::pager {
namespace {

constexpr size_t kMostVisitors = 256;

// After this, a killed thread's remote execution can no longer run, even by a slower clock.
constexpr Duration kLongestDeath = pages::kLongestExecution + 100ms;

constexpr uint64_t kLateInARow = 3;
constexpr Duration kLatenessMemory = 1min;

// An escort is started for a thread that keeps visiting. Each longer gap halves the streak.
constexpr Duration kGapInStreak = 25ms;
constexpr unsigned kStreakForEscort = 4;
constexpr unsigned kLongestStreak = 32;

// Signals can make a thread fault again before its escort has asked it to stop.
constexpr unsigned kRepeatsBeforeStop = 3;

os::Fd watch_children() {
  std::signal(SIGCHLD, SIG_DFL);  // if it were ignored, stops would not raise it
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGCHLD);
  return os::Fd(os::must(signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK), "cannot watch SIGCHLD"));
}

}  // namespace

RemoteExecs::RemoteExecs(Wiring& wiring, Spaces& spaces, OnDeclined on_declined, OnEnd on_end)
    : wiring_(wiring),
      spaces_(spaces),
      on_declined_(std::move(on_declined)),
      on_end_(std::move(on_end)),
      visits_(
          rehearsals_, [](absl::FunctionRef<void()> wake) { wake(); },
          std::bind_front(&RemoteExecs::on_report, this)),
      escorts_(wiring.loop, rehearsals_, std::bind_front(&RemoteExecs::on_report, this)),
      signals_(watch_children()),
      watch_(wiring.loop.watch(signals_.get(), EPOLLIN, [this](uint32_t) { on_child_signal(); })) {}

void RemoteExecs::begin(const pages::Fault& fault, HostThread host, Space& space, const Mapping& mapping,
                        uint64_t address, const FileId& file) {
  if (execs_.contains(fault.thread)) return on_declined_(fault, false);
  Visitor& visitor = visitor_of(space, host);
  const Visit visit{fault, visitor.access, address, file, mapping.read_only};
  const std::optional<int> escort = choose_escort(visitor, fault);
  execs_[fault.thread] = {visit, space.id(), ++last_number_, escort};
  escort ? escorts_.begin(*escort, visit) : begin_here(visit);
}

RemoteExecs::Visitor& RemoteExecs::visitor_of(Space& space, HostThread host) {
  const std::pair key(space.id(), host.thread);
  if (visitors_.size() >= kMostVisitors && !visitors_.contains(key)) visitors_.erase(visitors_.begin());
  Visitor& visitor = visitors_[key];
  if (visitor.access == nullptr)
    visitor.access = std::make_shared<ThreadAccess>(host, space.userfault().bounded());
  visitor.is_used = true;
  return visitor;
}

std::optional<int> RemoteExecs::choose_escort(Visitor& visitor, const pages::Fault& fault) {
  const Time now = wiring_.now();
  const bool is_soon = now - std::exchange(visitor.visited, now) < kGapInStreak;
  visitor.streak = is_soon ? std::min(visitor.streak + 1, kLongestStreak) : visitor.streak / 2;
  if (visitor.streak < kStreakForEscort || fault.may_be_in_vain) return std::nullopt;
  return escorts_.find(visitor.access->host.thread);
}

void RemoteExecs::begin_here(const Visit& visit) {
  if (!std::exchange(is_watching_, true)) watch_.set_events(EPOLLIN);
  visits_.begin(visit);
}

// Escorts' threads raise the signal too, and need not wake the loop.
void RemoteExecs::on_child_signal() {
  signalfd_siginfo unused{};
  std::ignore = read(signals_.get(), &unused, sizeof(unused));
  if (visits_.stops().poll() || visits_.stops().is_tracing()) return;
  is_watching_ = false;
  watch_.set_events(0);
}

bool RemoteExecs::stores_soon(uint32_t thread, HostThread host, Space& space, uint64_t address) {
  return !execs_.contains(thread) && visits_.code().stores_soon(*visitor_of(space, host).access, address);
}

void RemoteExecs::on_report(VisitReport report) {
  if (auto* execution = std::get_if<pages::RemoteExecution>(&report.news)) {
    send(execs_.at(report.thread), std::move(*execution));
  } else if (const auto* ended = std::get_if<VisitReport::Ended>(&report.news)) {
    on_ended(report.thread, ended->needs_page);
  } else if (const auto* declined = std::get_if<VisitReport::Declined>(&report.news)) {
    on_declined(report.thread, declined->was_hindered);
  } else {
    Time& killed_at = execs_.at(report.thread).killed_at;
    killed_at = std::min(killed_at, wiring_.now());
    wiring_.cache->cancel_remote_exec(report.thread);
  }
}

void RemoteExecs::send(RemoteExec& exec, pages::RemoteExecution execution) {
  if (exec.is_cancelled) return;
  exec.sent = wiring_.now();
  if (spaces_.find(exec.space) != nullptr && execution.stores()) {
    exec.undo = spaces_.owner(exec.space).undo;
    wiring_.caller->begin_work(*exec.undo);
  }
  wiring_.cache->exec_remotely(pages::Fault(exec.visit.fault), std::move(execution));
}

// An escort may have met the loop in the address space, and taken it for a sibling. So a thread that it
// declines is woken, and the loop serves its next fault.
void RemoteExecs::on_declined(uint32_t thread, bool was_hindered) {
  const RemoteExec exec = std::move(execs_.extract(thread).mapped());
  if (const auto visitor = visitors_.find(std::pair(exec.space, exec.visit.access->host.thread));
      visitor != visitors_.end())
    visitor->second.streak = 0;
  if (exec.is_cancelled) return;
  if (!exec.escort) return on_declined_(exec.visit.fault, was_hindered);
  on_end_(thread, false);
  if (Space* space = spaces_.find(exec.space))
    space->userfault().wake(exec.visit.page_address, pages::kPageSize);
}

void RemoteExecs::on_ended(uint32_t thread, bool needs_page) {
  const RemoteExec exec = std::move(execs_.extract(thread).mapped());
  if (exec.undo) wiring_.caller->end_work(*exec.undo);
  if (!exec.is_cancelled) on_end_(thread, needs_page);
}

void RemoteExecs::let_go(const RemoteExec& exec, const std::optional<x86::Registers>& result,
                         bool needs_page) {
  const uint32_t thread = exec.visit.fault.thread;
  exec.escort ? escorts_.finish(*exec.escort, thread, result, needs_page)
              : visits_.finish(thread, result, needs_page);
}

void RemoteExecs::finish(const pages::Fault& fault, const std::optional<x86::Registers>& registers) {
  const auto found = execs_.find(fault.thread);
  if (found == execs_.end()) return;
  const RemoteExec& exec = found->second;
  if (registers) late_.erase(fault.thread);
  // Over a slow path, the next remote execution would be late too. But one stall makes all nodes' late at
  // once, and if all then fetched the page, it would visit each in turn.
  const Time now = wiring_.now();
  if (registers || exec.sent >= now - pages::kLongestExecution / 2) return let_go(exec, registers, false);
  Lateness& late = late_[fault.thread];
  late = {late.in_a_row + 1, now};
  let_go(exec, std::nullopt, late.in_a_row >= kLateInARow);
}

// An escort reports a visit's end before the thread can fault again, but the loop may not have read that yet.
void RemoteExecs::cancel(const pages::Fault& fault) {
  const uint32_t thread = fault.thread;
  auto found = execs_.find(thread);
  if (found != execs_.end() && found->second.escort) {
    escorts_.take_end(thread);
    found = execs_.find(thread);
  }
  if (found == execs_.end() || found->second.sent != kNever || found->second.is_cancelled) return;
  RemoteExec& exec = found->second;
  if (exec.escort && exec.visit.fault.cookie == fault.cookie && ++exec.repeats <= kRepeatsBeforeStop) return;
  exec.is_cancelled = true;
  let_go(exec, std::nullopt, true);
  on_end_(thread, true);
}

bool RemoteExecs::is_free(const Waiter& waiter) const {
  return std::ranges::none_of(execs_, [&](const auto& entry) {
    return entry.second.space == waiter.space && entry.second.number <= waiter.last_number;
  });
}

void RemoteExecs::await(AddressSpaceId space, std::function<void()> done) {
  Waiter waiter{space, last_number_, std::move(done)};
  is_free(waiter) ? waiter.done() : waiters_.push_back(std::move(waiter));
}

bool RemoteExecs::has_work() const {
  return std::ranges::any_of(waiters_, std::bind_front(&RemoteExecs::is_free, this));
}

bool RemoteExecs::poll() {
  const bool has_ended = visits_.poll();
  if (!has_work()) return has_ended;
  for (Waiter& waiter : std::exchange(waiters_, {}))
    is_free(waiter) ? waiter.done() : waiters_.push_back(std::move(waiter));
  return true;
}

void RemoteExecs::sweep() {
  absl::erase_if(visitors_, [](auto& entry) { return !std::exchange(entry.second.is_used, false); });
  absl::erase_if(late_,
                 [&](const auto& entry) { return entry.second.last < wiring_.now() - kLatenessMemory; });
  // A killed thread need not wait for a shard that is slow to answer.
  for (auto& [thread, exec] : execs_) {
    if (exec.killed_at >= wiring_.now() - kLongestDeath) continue;
    exec.killed_at = kNever;
    exec.escort ? escorts_.let_die(*exec.escort, thread) : visits_.let_die(thread);
  }
  visits_.sweep();
}

void RemoteExecs::end() {
  escorts_.end();
  visits_.end();
  execs_.clear();
  waiters_.clear();
  visitors_.clear();
}

}  // namespace keyspan::pager
