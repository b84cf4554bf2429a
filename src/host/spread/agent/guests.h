#pragma once

#include "spread/agent/context.h"
#include "spread/agent/placer.h"
#include "spread/agent/stand_ins.h"
#include "warden/cgroup_killer.h"

namespace keyspan::agent {

// The host's side of spreading. It starts a runner for each worker that another node sends, and passes
// messages between the two.
class Guests {
 public:
  Guests(SpreadContext& context, Placer& placer, StandIns& stand_ins)
      : context_(context), placer_(placer), stand_ins_(stand_ins) {}
  ~Guests();

  void on_message(const Origin& origin, const WorkerMessage& whole, const spread::Message& message);

  // Each node that has a worker of this job here.
  void tell_origins(uint64_t job, const spread::Message& message) const;

  // Kills the workers of nodes that have been expelled.
  void on_map_changed();

  // Calls `done` once those that `target` names, as in kill, have been reaped.
  void when_orphans_are_gone(int32_t target, std::function<void(bool has_others)> done);

  // A forked child's is its template's child, and not the agent's.
  bool is_runner(pid_t process) const { return runners_.contains(process); }

  // The only key space that a runner may enter. The default's id for any other process.
  sysv::KeySpaceId space_of(pid_t runner) const;

  // The node's programs are being killed, and may be let go before their undo. So their origins hear no more,
  // and learn of their ends from the map.
  void fall_silent() { is_silent_ = true; }

  // Whether a stand-in may yet begin a call of some guest's. No undo may come before that.
  bool has_calls_under_way() const;

  // Each guest's parent, by its pid.
  std::map<int32_t, int32_t> parents() const;

  void poll(Time now);
  Time next_look() const { return lost_.empty() ? kNever : next_look_; }

 private:
  using Key = std::pair<Origin, uint64_t>;

  // Only children of one parent and one user share pages.
  struct TemplateKey {
    Origin origin;
    uint64_t job = 0;
    int32_t parent = 0;
    uint32_t uid = 0;
    sysv::KeySpaceId space = sysv::kDefaultSpace;
    uint64_t stack_limit = 0;

    auto operator<=>(const TemplateKey&) const = default;
  };

  struct Guest {
    std::optional<WatchedChannel> channel;
    uint64_t job = 0;
    int32_t pid = 0;
    int32_t parent = 0;
    int32_t group = 0;
    uint32_t uid = 0;
    sysv::KeySpaceId space = sysv::kDefaultSpace;
    std::shared_ptr<os::Fd> its_template;  // the socket of the one that has forked its runner
    Placer::Place place;
    std::shared_ptr<void> permit;  // for its pid
    std::shared_ptr<void> move;    // until a forked child's move is committed
    uint64_t taken = 0;
    int32_t signal = 0;  // that the runner is sending
    std::shared_ptr<void> senders_pid;
    std::string cgroup;
    os::Fd unread_requests;  // see spread::kUnreadRequests
    os::Fd unmade_closes;
    os::Fd spare_device;            // see spread::kSpareDevice
    std::set<uint64_t> open_calls;  // on files
    Time last_deadline;             // of those
    uint64_t syncs_sent = 0;
    uint64_t syncs_back = 0;
    std::vector<Pending> awaiting_end;

    bool has_calls_under_way(Time now) const { return !open_calls.empty() && now < last_deadline; }
  };

  struct Runner {
    os::Fd pidfd;
    sysv::KeySpaceId space = sysv::kDefaultSpace;
    os::EventLoop::Watch watch;
  };

  void start(const Key& key, const spread::Launch& launch);
  os::Fd start_runner(Guest& guest, const Origin& origin, const spread::Launch& launch);
  std::shared_ptr<os::Fd> ask_template(const TemplateKey& key, std::span<const int> descriptors);
  pid_t spawn(std::span<const int> descriptors, std::string stack_limit = "") const;
  void watch_runner(pid_t pid, sysv::KeySpaceId space);
  void on_forked(Guest& guest, const spread::Forked& forked);
  bool is_expelled(const Origin& origin) const;
  bool are_closes_made(const std::string& cgroup, uint64_t& sync);
  void on_readable(Key key);
  void deliver(const Key& key, const spread::Signal& signal);
  void report(const Key& key, const spread::Message& message) const;

  SpreadContext& context_;
  Placer& placer_;
  StandIns& stand_ins_;
  std::map<Key, Guest> guests_;
  std::set<Key> lost_;               // whose runners have gone without a last word
  std::map<pid_t, Runner> runners_;  // and templates
  std::map<TemplateKey, std::weak_ptr<os::Fd>> templates_;
  warden::CgroupKiller killer_;
  os::EventLoop::Watch killer_watch_ =
      context_.loop.watch(killer_.timer(), EPOLLIN, [this](uint32_t) { killer_.repeat(); });
  Time next_look_;
  bool is_silent_ = false;
  const std::shared_ptr<bool> alive_ = std::make_shared<bool>();  // last, since a guest that goes ends a loan
};

}  // namespace keyspan::agent
