#include "programs/last_writes.h"

#include <algorithm>

namespace keyspan::programs {

std::function<void()> LastWrites::begin(Writer writer) {
  saves_[++last_].writer = writer;
  return [this, number = last_] {
    const auto save = saves_.extract(number);
    for (const std::function<void()>& waiter : save.mapped().waiters) waiter();
  };
}

void LastWrites::await(Writer writer, uint64_t last, std::function<void()> done) {
  const auto save = std::find_if(saves_.lower_bound(last), saves_.end(), [&](const auto& entry) {
    return entry.second.writer.job == writer.job || entry.second.writer.pid == writer.pid;
  });
  if (save == saves_.end()) return done();
  save->second.waiters.emplace_back(
      [this, writer, last = save->first, done = std::move(done)] { await(writer, last, done); });
}

}  // namespace keyspan::programs
