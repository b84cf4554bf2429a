#pragma once

#include <deque>

#include "os/descriptors.h"
#include "spread/agent/context.h"
#include "spread/agent/placer.h"

namespace keyspan::agent {

// The origin's side of spreading. It serves spread.sock, sends each worker to its node, and keeps the
// stand-in in step with it: stopped when it is, and never seen to end before it.
class StandIns final : programs::ProcessObserver {
 public:
  using OnStart = std::function<void(uint64_t job, const std::string& name)>;

  StandIns(SpreadContext& context, Placer& placer, OnStart on_start);
  ~StandIns() override;

  void on_message(const Origin& host, uint64_t number, const spread::Message& message);
  void on_map_changed();

  // The kernel has signalled `target`, as kill names one for `sender`. Calls `done` once the workers of the
  // stand-ins among them have the signal too.
  void flush_signals(int32_t target, int32_t sender, std::function<void()> done);

  // The worker whose stand-in this pidfd of `holder` names, or 0.
  int32_t find_by_handle(int32_t holder, int descriptor) const;

  // False unless it is a signal for spread::kWorkerOnly, from one who may send it.
  bool signal_worker(const programs::Signal& signal, std::function<void(int error)> done);

  // A worker's group may have begun on another node than its stand-in's. Then this routes its signal for the
  // group there, from where it comes back to every member. Otherwise, or if that group has gone, it calls
  // `send_here`.
  void send_outwards(const programs::Signal& signal, const programs::SignalRouter& route,
                     const std::function<void()>& send_here, const std::function<void(int error)>& done);

  // Sends a signal that a worker has addressed to this node. False if it is not for a stand-in to send.
  bool send_for_worker(const programs::Signal& signal,
                       const std::function<void(int error, int32_t target, int32_t sender)>& done);

  void poll(Time now);
  Time next_look() const { return away_.empty() && doomed_.empty() ? kNever : next_look_; }

  // Of the workers that run elsewhere.
  size_t size() const { return by_pid_.size(); }
  bool contains(int32_t pid) const { return by_pid_.contains(pid); }
  std::optional<uid_t> user_of(int32_t pid) const;
  std::optional<Origin> host_of(int32_t pid) const;  // once it has started

  // Stand-ins whose workers run nowhere, yet or any more.
  int unplaced() const;

 private:
  static constexpr size_t kMostQueued = 1 << 16;  // signals for one worker

  // What the origin has for a worker goes in one order. A signal holds up all that follows, until the worker
  // has it. With neither a signal nor news, this is a flush, which only waits its turn.
  struct Delivery {
    std::optional<spread::Signal> signal;
    Pending pending;
    std::shared_ptr<int> error;  // if the sender is to know
    std::unique_ptr<spread::Message> news;
    size_t size = 0;  // of the news, which counts as untaken while it waits
  };

  struct Worker {
    uint64_t number = 0;
    std::optional<WatchedChannel> channel;  // until the stand-in hangs up
    os::DescriptorCharge charge;
    programs::Identity who;
    std::optional<spread::Launch> launch;  // until it has started
    spread::Plan plan;
    pid_t witness = 0;
    pid_t heir = 0;
    uint64_t deputy = 0;        // its number; see spread::Deputy
    uint64_t principal = 0;     // for a deputy, which is its own heir: the worker that has its deliveries
    int32_t group = 0;          // as the node numbers it
    int32_t witness_group = 0;  // likewise; see spread::LeaveGroupCall
    int32_t outer_worker = 0;   // see spread::Launch
    pid_t host_group = 0;
    Placer::Place place;
    std::optional<Origin> host;  // while anything of it may run there
    std::set<NodeId> tried;
    uint64_t untaken = 0;
    std::deque<Pending> flushes;  // that the stand-in is to answer; some have been settled otherwise
    Time flush_by;
    std::deque<Delivery> deliveries;  // the first is under way
    int detours = 0;                  // see spread::Detoured
    std::vector<Pending> after_detours;
    std::deque<std::function<void(int)>> kills;
    programs::ExitHold exit;
    std::shared_ptr<void> move;  // see Server::note_move
    os::ForeignFd parting;       // see on_hang_up
    std::string last_refusal;
    uint64_t continues = 0;
    bool is_ending = false;
    bool has_asked = false;
    bool awaits_node = false;
    bool is_stopped = false;
    bool is_leaving = false;
    bool has_lost_parent = false;

    bool is_moving() const { return launch && launch->is_move(); }
    bool has_stand_in() const { return channel && (!is_leaving || heir != 0); }
  };

  void on_leaving(programs::ProcessId process, sysv::KeySpaceId, bool, const programs::ExitHold&) override;
  void on_exec(programs::ProcessId) override {}
  void on_exit(programs::ProcessId process) override;

  void accept();
  void on_readable(uint64_t number);
  void on_request(Worker& worker, spread::Message& message);
  void on_hang_up(Worker& worker);
  void on_launch(Worker& worker, spread::Launch launch);
  void on_deputy(Worker& deputy, int32_t pid);
  void on_moved(Worker& worker, int32_t witness);
  void note_family(Worker& worker, int32_t witness);
  void vet(Worker& worker);
  void place(Worker& worker);
  bool note_told(const Worker& worker, std::string_view what);  // false if it has been
  void keep_here(Worker& worker, const std::string& why);
  void on_refused(Worker& worker, const spread::Refused& refusal);
  void on_ended(Worker& worker, const spread::Ended& end);
  void give_up_place(Worker& worker);
  void leave_host(Worker& worker);
  void post(Worker& worker, const spread::Message& message);
  void forget_if_over(Worker& worker);

  Worker* find_away(int32_t pid) const;
  static bool has_stop_under_way(const Worker& worker);
  void pass_on(Worker& worker, spread::Message news);
  void on_signal_request(Worker& worker, const spread::Message& message);
  void on_killed(Worker& worker);
  void on_stopped(Worker& worker, int signal);
  void deliver(Worker& worker, Delivery delivery);
  void on_detour(Worker& worker);
  void end_detour(Worker& worker, std::optional<spread::Signal> unsent);
  void deliver_next(Worker& worker, int error);
  void deliver_unblockable(Worker& worker, int signal, bool for_group);
  void skip_flushes(Worker& worker);
  void look_for_stop(Worker& worker);

  SpreadContext& context_;
  Placer& placer_;
  const OnStart on_start_;
  os::ForeignFd listener_;
  os::EventLoop::Watch listener_watch_;
  std::map<uint64_t, Worker> workers_;
  std::map<programs::ProcessId, Worker*> by_process_;
  std::map<int32_t, Worker*> by_pid_;  // those that run elsewhere
  std::map<uint64_t, Worker*> away_;   // those, and those that have left processes behind there
  std::deque<uint64_t> flushing_;
  std::map<programs::ProcessId, Time> doomed_;  // stand-ins of killed workers, and when to kill them too
  std::set<std::pair<uint64_t, size_t>> told_;  // jobs, and hashes of reasons
  uint64_t last_number_ = 0;
  ino_t checked_mounts_ = 0;
  programs::ProcessId checked_for_ = 0;  // which keeps that number from being used again
  Time check_mounts_at_;
  std::string proc_options_;  // as that check found them
  uint64_t swept_ = 0;
  Time next_look_;
  Time next_sweep_;
  const std::shared_ptr<bool> alive_ =
      std::make_shared<bool>();  // last, so that nothing is answered as the rest goes
};

}  // namespace keyspan::agent
