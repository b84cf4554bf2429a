#include "pager/silence/silence.h"

KS_EMBED_BPF(silence);

namespace keyspan::pager {
namespace {

constexpr Duration kLongestIdle = 2s;

}  // namespace

SilenceWatch::SilenceWatch() : object_(silence) {}

bool SilenceWatch::attach() {
  std::vector<CallHook> hooks;
  for (const char* name : {"sys_enter", "sys_exit", "mmap_lock_released"}) {
    std::optional<CallHook> hook = CallHook::attach(name, object_.program(name), object_.map("marks"));
    if (!hook) return false;
    hooks.push_back(*std::move(hook));
  }
  hooks_ = std::move(hooks);
  return true;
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
  if (!is_attached() && !attach()) return false;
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
  if (now - used_ < kLongestIdle) return;
  while (!watched_.empty()) end(watched_.begin()->first);
  hooks_.clear();
}

}  // namespace keyspan::pager
