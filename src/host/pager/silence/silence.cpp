#include "pager/silence/silence.h"

KS_EMBED_BPF(silence);

namespace keyspan::pager {
namespace {

constexpr Duration kLongestIdle = 2s;

}  // namespace

SilenceWatch::SilenceWatch() : object_(silence) {}

// The mark comes first: a call is then either noted, or found under way.
bool SilenceWatch::begin(uint32_t process, uint64_t memory, Time now) {
  end(process);
  used_ = now;
  if (!hook_) hook_ = CallHook::attach(object_.program("on_call"), object_.map("marks"));
  if (!hook_ || !hook_->set_mark(memory, ++last_mark_)) return false;
  watched_[process] = {memory, last_mark_, hook_->count_skips()};
  call_->memory = memory;
  bpf::Object::run(check_isolation_);
  if (call_->isolated == 0) end(process);
  return call_->isolated != 0;
}

bool SilenceWatch::is_silent(uint32_t process, Time now) {
  used_ = now;
  const auto found = watched_.find(process);
  return found != watched_.end() && hook_->mark_of(found->second.memory) == found->second.mark &&
         hook_->count_skips() == found->second.skips;
}

void SilenceWatch::end(uint32_t process) {
  if (const auto found = watched_.extract(process)) hook_->erase_mark(found.mapped().memory);
}

void SilenceWatch::sweep(Time now) {
  if (now - used_ < kLongestIdle) return;
  while (!watched_.empty()) end(watched_.begin()->first);
  hook_.reset();
}

}  // namespace keyspan::pager
