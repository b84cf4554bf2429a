#pragma once

// What a machine keeps from one agent to the next.

#include <vector>

#include "council/raft/storage.h"
#include "sim/simulation.h"

namespace keyspan::sim {

// Starts anywhere and runs slightly fast or slow.
class DriftingClock final : public Clock {
 public:
  explicit DriftingClock(Simulation& sim);

  Time now() const override;
  WallTime wall() const override { return WallTime(sim_.now() + wall_offset_); }
  void jump_wall(Duration by) { wall_offset_ += by; }

  // The first instant, from now on, at which now() has reached `time`.
  Instant instant_of(Time time) const;

 private:
  Time reading(Instant instant) const;

  Simulation& sim_;
  const Duration offset_;
  const int64_t parts_per_million_;
  Duration wall_offset_;
};

class Disk {
 public:
  using Records = std::vector<Bytes>;

  explicit Disk(Simulation& sim) : sim_(sim) {}

  const Records& records() const { return records_; }

  // `done` is not called if interrupt() comes first.
  void write(council::Storage::Mode mode, Records records, std::function<void(bool durable)> done);

  // The writer has died: some of its last write may be on the disk.
  void interrupt();

  void set_full(bool full) { full_ = full; }
  void never_stall() { stalls_ = false; }
  void wipe() { records_.clear(); }
  void restore(Records records) { records_ = std::move(records); }
  void roll_back() { records_ = backup_; }

 private:
  void store(size_t count);

  Simulation& sim_;
  Records records_;
  Records backup_;  // the records at some earlier time
  bool full_ = false;
  bool stalls_ = true;

  uint64_t writes_ = 0;
  bool writing_ = false;
  council::Storage::Mode mode_ = council::Storage::Mode::Append;
  Records pending_;
};

struct Hardware {
  Hardware(Simulation& sim, int index) : index(index), clock(sim), disk(sim) {}

  const int index;
  DriftingClock clock;
  Disk disk;
  Duration packet_cost{};  // the agent's processor time for each packet that it sends or receives
};

}  // namespace keyspan::sim
