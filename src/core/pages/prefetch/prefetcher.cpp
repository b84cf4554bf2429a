#include "pages/prefetch/prefetcher.h"

#include "base/probe.h"

namespace keyspan::pages {
namespace {

using Basis = Requests::Basis;

constexpr uint64_t kMostGuessed = 2 * uint64_t{kExtentPages};  // before the thread has borne the guess out
constexpr uint64_t kMostExtentsAhead = 8;
constexpr Duration kLongestWait = 10ms;
constexpr Duration kHope = 500ms;  // that a forecast will come true
constexpr Duration kLongestPatience = 2 * kHope;

}  // namespace

void Prefetcher::ask(uint32_t thread, const Footprint& pages, Basis basis, uint64_t most) {
  uint64_t asked = 0;
  for (const auto& [extent, part] : pages.parts()) {
    if (asked >= most || !requests_.has_room(Access::Read)) return;
    requests_.add(thread, extent, part.written, Access::Write, basis);
    if (basis == Basis::Patient) {
      next_lapse_ = std::min(next_lapse_, lapses_[extent] = clock_.now() + kLongestPatience);
    } else {
      requests_.add(thread, extent, part.used - part.written, Access::Read, basis);
    }
    asked += part.used.count();
  }
}

// It follows the short waits, and lets a long one count for little.
void Prefetcher::on_miss_answered(Duration waited) {
  wait_ += (std::min({waited, 2 * wait_, kLongestWait}) - wait_) / 8;
}

void Prefetcher::begin_call(const SyncCall& call, const WorkingSets::Outlook& outlook) {
  const uint32_t id = call.thread;
  cancel_timers(id);
  threads_[id] = {};
  const Forecast& forecast = outlook.forecast;
  if (outlook.uncontended && !forecast.expected.empty()) {
    // If the lock is taken after all, its holder is writing them, and a guess leaves them alone.
    KS_PROBE("pages: a free lock's pages are asked for with the lock");
    ask(id, forecast.expected, Basis::Guessed);
    give_up_later(id);
  } else if (!outlook.locks) {
    ask(id, forecast.expected, Basis::Patient);
    if (!forecast.expected.empty()) give_up_later(id);
  }
  requests_.send();
}

void Prefetcher::wake(uint32_t id) {
  threads_[id].slept = true;
  const Forecast forecast = working_sets_.outlook(id).forecast;
  plan(id, forecast);
  requests_.send();
}

void Prefetcher::end_call(uint32_t id, bool succeeded) {
  const Forecast forecast = working_sets_.end_call(id, succeeded, threads_[id].slept, clock_.now());
  cancel_timers(id);
  if (!succeeded) return releaser_.give_back_unused(id);
  plan(id, forecast);
  requests_.send();
}

void Prefetcher::plan(uint32_t id, const Forecast& forecast) {
  Thread& thread = threads_[id];
  const Time now = clock_.now();
  ask(id, forecast.expected, Basis::Expected);
  ask(id, forecast.guessed, Basis::Guessed, kMostGuessed);
  if (!forecast.late.empty()) {
    thread.late |= forecast.late;
    // The other node may be behind, and taking the page before its turn would cost two more waits.
    const Duration delay =
        std::max(forecast.late_after - forecast.late_after / 8 - lead(), forecast.late_after / 3);
    set_timer(id, AskLate, std::min(thread.due[AskLate], now + delay));
  }
  if (!forecast.expected.empty() || !forecast.late.empty()) give_up_later(id);
}

void Prefetcher::give_up_later(uint32_t id) { set_timer(id, GiveUp, clock_.now() + kHope); }

void Prefetcher::on_fault(const Fault& fault, bool missed, const Forecast& forecast) {
  plan(fault.thread, forecast);
  Thread& thread = threads_[fault.thread];
  if (fault.access == Access::Write) set_timer(fault.thread, GiveUp, kNever);

  // What was refused, or left for want of room, is asked for as the thread comes near it.
  const Trail& trail = working_sets_.trail(fault.thread);
  if (!(missed || place_of(fault.page) == 0) ||
      !trail.foreseen().has(fault.segment, fault.page, fault.access))
    return;
  const Footprint::Parts& parts = trail.foreseen().parts();
  uint64_t left = std::min(1 + 2 * trail.pages_used() / kExtentPages, kMostExtentsAhead);
  for (auto next = parts.find(ExtentId::of(fault.segment, fault.page));
       next != parts.end() && left-- > 0 && requests_.has_room(fault.access); ++next) {
    const auto& [extent, part] = *next;
    PageSet pages =
        part.with(fault.access) - trail.used().in(extent).with(fault.access) - thread.late.in(extent).used;
    // A request of their own would most likely be refused again.
    if (extent != ExtentId::of(fault.segment, fault.page))
      pages -= thread.retried.in(extent).with(fault.access);
    thread.retried.add(extent, pages, fault.access);
    requests_.add(fault.thread, extent, pages, fault.access, Basis::Guessed);
  }
}

void Prefetcher::set_timer(uint32_t id, Timer timer, Time due) {
  const Time before = std::exchange(threads_[id].due[timer], due);
  if (before != kNever) timers_.erase({before, id, timer});
  if (due != kNever) timers_.emplace(due, id, timer);
}

void Prefetcher::cancel_timers(uint32_t id) {
  for (const Timer timer : {AskLate, GiveUp}) set_timer(id, timer, kNever);
}

void Prefetcher::withdraw_lapsed(Time now) {
  next_lapse_ = kNever;
  std::erase_if(lapses_, [&](const auto& entry) {
    const auto& [extent, due] = entry;
    if (due <= now) releaser_.withdraw_patient(extent);
    if (due > now) next_lapse_ = std::min(next_lapse_, due);
    return due <= now;
  });
}

void Prefetcher::tick() {
  if (next_lapse_ <= clock_.now()) withdraw_lapsed(clock_.now());
  while (next_timer() <= clock_.now()) {
    const auto [due, id, timer] = *timers_.begin();
    set_timer(id, timer, kNever);
    Thread& thread = threads_.at(id);
    const Trail& trail = working_sets_.trail(id);
    if (timer == AskLate) {
      KS_PROBE("pages: write rights are asked for just in time");
      ask(id, std::exchange(thread.late, {}) - trail.used().written(), Basis::Late);
      requests_.send();
    } else if (!trail.has_written()) {
      KS_PROBE("pages: write rights that came too early are given back");
      set_timer(id, AskLate, kNever);
      releaser_.give_back_unused(id);
    }
  }
}

void Prefetcher::forget_thread(uint32_t id) {
  cancel_timers(id);
  threads_.erase(id);
  releaser_.give_back_unused(id);
}

void Prefetcher::clear() {
  threads_.clear();
  timers_.clear();
  lapses_.clear();
  next_lapse_ = kNever;
}

}  // namespace keyspan::pages
