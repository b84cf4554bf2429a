// One side of the comparison: the actors and objects on the bare kernel, or on a cluster.
#pragma once

#include <filesystem>
#include <map>
#include <memory>

#include "differential/process.h"

namespace differential {

// What one step did: for each actor whose call ended, its result, with ids and pids replaced by names that
// are the same in every world.
using Results = std::map<int, std::string>;

class World {
 public:
  // `launcher` is a shell command prefix in which $NODE is a node's number.
  World(const std::string& launcher, Duration patience);
  World(const World&) = delete;
  World& operator=(const World&) = delete;
  ~World();

  // The step as it can be run now with one possible outcome, or nothing if there is no such form.
  std::optional<Step> make_deterministic(Step step) const;

  // Starts the step. One of the two functions below must follow.
  void begin(const Step& step);
  // For the bare kernel: waits until each call has ended or is asleep.
  Results observe();
  // For any world: waits for the calls that ended on the kernel, and for the others to be queued.
  Results follow(const Results& expected);

  // Ends all actors and removes all objects.
  void reset();
  // How long to wait for a reply that is due.
  void set_patience(Duration patience) { patience_ = patience; }

 private:
  struct ActorState {
    std::unique_ptr<Process> process;
    std::optional<Request> pending;
  };

  std::unique_ptr<Process> accept_actor(const std::string& name);
  void start_actor(int actor, const Process& parent);
  Reply call_host(int node, const Request& request);
  void await_queued(int actor, Results& results);
  void await_end();
  bool collect(int actor, Duration limit, Results& results);
  std::string translate(const Step& step, const Reply& reply);
  int id_of(const Step& step) const;
  int count_sleepers(const Step& step, std::optional<Action> action) const;

  Duration patience_;
  key_t key_base_;
  std::filesystem::path directory_;
  int listener_;
  std::vector<pid_t> launchers_;
  std::vector<std::unique_ptr<Process>> hosts_;  // One a node: forks its actors, and never sleeps.

  std::array<ActorState, kActors> actors_;
  int current_actor_ = 0;
  std::optional<int> ending_;  // The node whose host watches an exit or an exec.
  std::map<std::pair<Kind, int>, int> variables_;
  std::array<std::vector<int>, kKinds> ids_;  // In order of appearance.
  std::map<pid_t, std::string> process_names_;
  std::array<int, kActors> births_{};
};

}  // namespace differential
