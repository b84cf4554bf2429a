#include "pager/silence/silence.h"

#include <bpf/bpf.h>

KS_EMBED_BPF(silence);

namespace keyspan::pager {
namespace {

constexpr Duration kLongestIdle = 2s;

}  // namespace

SilenceWatch::SilenceWatch() : object_(silence) {}

// The flag comes first: a call is then either noted, or found under way.
bool SilenceWatch::begin(uint32_t process, uint64_t memory, Time now) {
  end(process);
  used_ = now;
  if (!hook_) hook_ = os::Fd(std::max(-1, bpf_raw_tracepoint_open("sys_enter", object_.program("on_call"))));
  const uint64_t no = 0;
  if (!hook_ || bpf_map_update_elem(called_, &memory, &no, BPF_NOEXIST) != 0) return false;
  memories_[process] = memory;
  call_->memory = memory;
  bpf::Object::run(check_isolation_);
  if (call_->isolated == 0) end(process);
  return call_->isolated != 0;
}

bool SilenceWatch::is_silent(uint32_t process, Time now) {
  used_ = now;
  const auto found = memories_.find(process);
  uint64_t called = 1;
  return found != memories_.end() && bpf_map_lookup_elem(called_, &found->second, &called) == 0 &&
         called == 0;
}

void SilenceWatch::end(uint32_t process) {
  if (const auto found = memories_.extract(process)) bpf_map_delete_elem(called_, &found.mapped());
}

void SilenceWatch::sweep(Time now) {
  if (now - used_ < kLongestIdle) return;
  while (!memories_.empty()) end(memories_.begin()->first);
  hook_ = {};
}

}  // namespace keyspan::pager
