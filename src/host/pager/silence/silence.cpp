#include "pager/silence/silence.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "os/scheduling.h"
#include "os/start_thread.h"

KS_EMBED_BPF(silence);

namespace keyspan::pager {
namespace {

constexpr Duration kLongestIdle = 2s;
constexpr Duration kPatienceWithHooks = 100ms;  // too short for the node to be suspected

std::vector<CallHook> attach_hooks(const bpf::Object& object) {
  std::vector<CallHook> hooks;
  for (const char* name : {"sys_enter", "sys_exit", "mmap_lock_released"}) {
    std::optional<CallHook> hook = CallHook::attach(name, object.program(name), object.map("marks"));
    if (!hook) return {};
    hooks.push_back(*std::move(hook));
  }
  return hooks;
}

// False if there is no thread to be had. The job has the caller's priority, since it holds up others.
bool run_apart(const std::function<void()>& job) {
  const auto body = [job, scheduling = os::Scheduling::present()] {
    scheduling.apply();
    job();
  };
  try {
    os::start_thread([&] { return std::thread(body); }).detach();
    return true;
  } catch (const std::system_error&) {
    return false;
  }
}

}  // namespace

SilenceWatch::SilenceWatch() : object_(std::make_shared<bpf::Object>(silence)) {}

void SilenceWatch::attach() {
  const auto task = std::make_shared<std::packaged_task<std::vector<CallHook>()>>(
      [object = object_] { return attach_hooks(*object); });
  std::future<std::vector<CallHook>> hooks = task->get_future();
  if (!run_apart([task] { (*task)(); })) return;
  attaching_ = std::move(hooks);
  is_late_ = attaching_.wait_for(kPatienceWithHooks) != std::future_status::ready;
  if (is_late_) spdlog::info("the kernel is slow to attach hooks, so releases may save more pages");
}

void SilenceWatch::adopt_hooks(Time now) {
  if (!attaching_.valid() || attaching_.wait_for(0s) != std::future_status::ready) return;
  hooks_ = attaching_.get();
  used_ = now;
  if (is_late_) spdlog::info("the wait for hooks is over");
}

uint64_t SilenceWatch::count_skips() const {
  uint64_t skips = 0;
  for (const CallHook& hook : hooks_) skips += hook.count_skips();
  return skips;
}

bool SilenceWatch::passes(int check, uint64_t memory) {
  call_->memory = memory;
  bpf::Object::run(check);
  return call_->isolated != 0;
}

// The marks come first: a call is then either noted, or found under way.
bool SilenceWatch::begin(uint32_t process, uint64_t memory, Time now) {
  end(process);
  used_ = now;
  if (!needs_sweeps()) attach();
  adopt_hooks(now);
  if (hooks_.empty()) return false;
  watched_[process] = {memory, ++last_mark_, count_skips()};
  const auto mark = [&](const CallHook& hook) { return hook.set_mark(memory, last_mark_); };
  if (std::ranges::all_of(hooks_, mark) && passes(check_isolation_, memory)) return true;
  end(process);
  return false;
}

// The marks come last: a call is then either found under way, or has been noted.
bool SilenceWatch::is_silent(uint32_t process, Time now) {
  used_ = now;
  const auto found = watched_.find(process);
  if (found == watched_.end()) return false;
  const Watched& watched = found->second;
  const auto has_mark = [&](const CallHook& hook) { return hook.mark_of(watched.memory) == watched.mark; };
  return passes(check_threads_, watched.memory) && std::ranges::all_of(hooks_, has_mark) &&
         count_skips() == watched.skips;
}

void SilenceWatch::end(uint32_t process) {
  const auto found = watched_.extract(process);
  if (!found) return;
  for (const CallHook& hook : hooks_) hook.erase_mark(found.mapped().memory);
}

void SilenceWatch::sweep(Time now) {
  adopt_hooks(now);
  if (hooks_.empty() || now - used_ < kLongestIdle) return;
  while (!watched_.empty()) end(watched_.begin()->first);
  const auto hooks = std::make_shared<std::vector<CallHook>>(std::exchange(hooks_, {}));
  run_apart([hooks] { hooks->clear(); });
}

}  // namespace keyspan::pager
