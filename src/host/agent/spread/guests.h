#pragma once

#include "agent/spread/context.h"
#include "agent/spread/placer.h"
#include "agent/spread/stand_ins.h"

namespace keyspan::agent {

// The host's side of spreading. It starts a runner for each worker that another node sends, and passes
// messages between the two.
class Guests final : programs::ProcessObserver {
 public:
  Guests(SpreadContext& context, Placer& placer, StandIns& stand_ins)
      : context_(context), placer_(placer), stand_ins_(stand_ins) {
    context_.server.add_observer(*this);
  }
  ~Guests() override;

  void on_message(const Origin& origin, const WorkerMessage& whole, const spread::Message& message);

  // Kills the workers of nodes that have been expelled.
  void on_map_changed();

  // Calls `done` once those that `target` names, as in kill, have been reaped.
  void when_orphans_are_gone(int32_t target, std::function<void(bool has_others)> done);

  // The only key space that a runner may enter. The default's id for any other process.
  sysv::KeySpaceId space_of(pid_t runner) const;

  // The node's programs are being killed, and may be let go before their undo. So their origins hear no more,
  // and learn of their ends from the map.
  void fall_silent();

  // Each guest's parent, by its pid.
  std::map<int32_t, int32_t> parents() const;

  void poll(Time now);
  Time next_look() const { return lost_.empty() ? kNever : next_look_; }

 private:
  using Key = std::pair<Origin, uint64_t>;

  struct Guest {
    std::optional<WatchedChannel> channel;
    int32_t pid = 0;
    int32_t parent = 0;
    int32_t group = 0;
    uint32_t uid = 0;
    Placer::Place place;
    std::shared_ptr<void> permit;  // for its pid
    uint64_t taken = 0;
    int32_t signal = 0;  // that the runner is sending
    std::shared_ptr<void> senders_pid;
    std::string cgroup;
    os::Fd unread_output;  // see spread::kUnreadOutput
    os::Fd read_output;
    uint64_t syncs_sent = 0;
    uint64_t syncs_back = 0;
    std::vector<Pending> awaiting_end;
    std::map<uint64_t, pid_t> transfers;  // the threads of the open calls that move data, by their numbers
    std::map<uint64_t, programs::ExitHold> exits;  // by the fence that each awaits
  };

  struct Runner {
    os::Fd pidfd;
    sysv::KeySpaceId space = sysv::kDefaultSpace;
    os::EventLoop::Watch watch;
  };

  void on_lodger_leaving(programs::ProcessId process, pid_t host_pid,
                         const programs::ExitHold& saving) override;
  void on_exec(programs::ProcessId) override {}
  void on_exit(programs::ProcessId) override {}

  static bool admit(Guest& guest, const spread::Message& message);
  static bool has_dead_transfer(const Guest& guest);
  void start(const Key& key, const spread::Launch& launch);
  os::Fd start_runner(Guest& guest, sysv::KeySpaceId space);
  bool is_expelled(const Origin& origin) const;
  bool has_output_arrived(const std::string& cgroup, uint64_t& sync);
  void on_readable(Key key);
  void deliver(const Key& key, const spread::Signal& signal);
  void report(const Key& key, const spread::Message& message) const;

  SpreadContext& context_;
  Placer& placer_;
  StandIns& stand_ins_;
  std::map<Key, Guest> guests_;
  std::set<Key> lost_;  // whose runners have gone without a last word
  std::map<pid_t, Runner> runners_;
  uint64_t last_fence_ = 0;
  Time next_look_;
  bool is_silent_ = false;
  const std::shared_ptr<bool> alive_ = std::make_shared<bool>();  // last, since a guest that goes ends a loan
};

}  // namespace keyspan::agent
