#include "pager/silence/silence.h"

#include <bpf/bpf.h>

KS_EMBED_BPF(silence);

namespace keyspan::pager {
namespace {

constexpr Duration kLongestIdle = 2s;

}  // namespace

SilenceWatch::SilenceWatch() : object_(silence) {}

// The kernel skips the hook on a processor where another thread was preempted inside it.
uint64_t SilenceWatch::count_skips() const {
  bpf_prog_info info{};
  uint32_t size = sizeof(info);
  os::must(bpf_obj_get_info_by_fd(on_call_, &info, &size), "ask about a BPF program");
  return info.recursion_misses;
}

// The flag comes first: a call is then either noted, or found under way.
bool SilenceWatch::begin(uint32_t process, uint64_t memory, Time now) {
  end(process);
  used_ = now;
  if (!hook_) hook_ = os::Fd(std::max(-1, bpf_raw_tracepoint_open("sys_enter", on_call_)));
  const uint64_t no = 0;
  if (!hook_ || bpf_map_update_elem(called_, &memory, &no, BPF_NOEXIST) != 0) return false;
  watched_[process] = {memory, count_skips()};
  call_->memory = memory;
  bpf::Object::run(check_isolation_);
  if (call_->isolated == 0) end(process);
  return call_->isolated != 0;
}

bool SilenceWatch::is_silent(uint32_t process, Time now) {
  used_ = now;
  const auto found = watched_.find(process);
  uint64_t called = 1;
  return found != watched_.end() && bpf_map_lookup_elem(called_, &found->second.memory, &called) == 0 &&
         called == 0 && count_skips() == found->second.skips;
}

void SilenceWatch::end(uint32_t process) {
  if (const auto found = watched_.extract(process)) bpf_map_delete_elem(called_, &found.mapped().memory);
}

void SilenceWatch::sweep(Time now) {
  if (now - used_ < kLongestIdle) return;
  while (!watched_.empty()) end(watched_.begin()->first);
  hook_ = {};
}

}  // namespace keyspan::pager
