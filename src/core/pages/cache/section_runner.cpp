#include "pages/cache/section_runner.h"

namespace keyspan::pages {

void SectionRunner::run(uint32_t thread, Section section, Done done) {
  const ShardId shard = shard_of(settings_, ExtentId::of(section.segment, section.first));
  open_[++last_token_] = {thread, shard, std::move(done)};
  unsent_.push_back({last_token_, std::move(section)});
}

// Whatever they did is lost with the shard.
void SectionRunner::on_shard_lost(ShardId shard) {
  for (const auto& [token, open] : open_) {
    if (open.sent && open.shard == shard) answered_.push_back({token});
  }
}

void SectionRunner::clear() {
  open_.clear();
  unsent_.clear();
  answered_.clear();
}

void SectionRunner::tick() {
  for (SectionResult& result : std::exchange(answered_, {})) {
    const auto open = open_.extract(result.token);
    if (!open) continue;
    if (result.end) {
      ++stats_.sections;
      working_sets_.forget_lock(open.mapped().thread);
    }
    open.mapped().done(std::move(result.end));
  }
  for (RunSection& run : std::exchange(unsent_, {})) {
    Open& open = open_.at(run.token);
    open.sent = true;
    outbox_.send_after_deaths(open.shard, std::move(run));
  }
}

}  // namespace keyspan::pages
