#include "pager/futex/sleepers.h"

KS_EMBED_BPF(sleepers);

namespace keyspan::pager {

SleeperProbe::SleeperProbe() : object_(sleepers) {}

std::optional<std::span<const FutexSleeper>> SleeperProbe::sleepers_in(uint64_t memory) {
  call_->memory = memory;
  bpf::Object::run(find_sleepers_);
  if (call_->complete == 0) return std::nullopt;
  return std::span(call_->sleepers, call_->count);
}

}  // namespace keyspan::pager
