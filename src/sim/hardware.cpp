#include "sim/hardware.h"

#include "base/check.h"

namespace keyspan::sim {
namespace {

constexpr int64_t kMillion = 1'000'000;
constexpr int64_t kWorstDrift = 500;  // parts per million: the most that NTP will slew a clock
constexpr Duration kToday = 1'800'000'000s;

}  // namespace

DriftingClock::DriftingClock(Simulation& sim)
    : sim_(sim),
      offset_(sim.random().spread(1ms, 1000h)),
      parts_per_million_(sim.random().between(-kWorstDrift, kWorstDrift)),
      wall_offset_(kToday + sim.random().between(0ms, 1ms)) {}

Time DriftingClock::reading(Instant instant) const {
  return Time(offset_ + instant + instant * parts_per_million_ / kMillion);
}

Time DriftingClock::now() const { return reading(sim_.now()); }

Instant DriftingClock::instant_of(Time time) const {
  if (time <= now()) return sim_.now();
  if (time - now() > 24h) return kEndOfTime;
  const Duration ahead = time - now();
  Instant instant = sim_.now() + ahead - ahead * parts_per_million_ / (kMillion + parts_per_million_);
  while (reading(instant) < time) ++instant;
  return instant;
}

void Disk::write(council::Storage::Mode mode, Records records, std::function<void(bool)> done) {
  KS_CHECK(!std::exchange(writing_, true));
  mode_ = mode;
  pending_ = std::move(records);
  const Duration delay = sim_.random().percent(2) && stalls_ ? sim_.random().spread(10ms, 500ms)
                                                             : sim_.random().spread(50us, 5ms);
  sim_.after(delay, [this, write = ++writes_, done = std::move(done)] {
    if (!writing_ || write != writes_) return;
    writing_ = false;
    if (full_) {
      records_.clear();
    } else {
      store(pending_.size());
    }
    if (sim_.random().percent(5)) backup_ = records_;
    done(!full_);
  });
}

void Disk::interrupt() {
  if (!std::exchange(writing_, false) || full_ || sim_.random().percent(50)) return;
  store(mode_ == council::Storage::Mode::Replace ? pending_.size()
                                                 : sim_.random().below(pending_.size() + 1));
}

void Disk::store(size_t count) {
  if (mode_ == council::Storage::Mode::Replace) records_.clear();
  records_.insert(records_.end(), pending_.begin(), pending_.begin() + count);
}

}  // namespace keyspan::sim
