#include "differential/world.h"

#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <random>
#include <utility>

namespace differential {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr Duration kPollInterval = 60us;
constexpr Duration kHousekeepingLimit = 60s;

std::filesystem::path make_directory() {
  std::string path = std::filesystem::temp_directory_path() / "differential.XXXXXX";
  checked(mkdtemp(path.data()) ? 0 : -1, "mkdtemp");
  return path;
}

pid_t launch_host(const std::string& launcher, int node, const std::string& socket_path) {
  const std::string script = fmt::format(R"(export NODE={}; exec {} "$0" --actor "$1" -1)", node, launcher);
  const std::string program = std::filesystem::read_symlink("/proc/self/exe");
  const pid_t pid = checked(fork(), "fork");
  if (pid > 0) return pid;
  execl("/bin/sh", "sh", "-c", script.c_str(), program.c_str(), socket_path.c_str(), nullptr);
  _exit(127);
}

Reply await_reply(const Process& process) {
  const std::optional<Reply> reply = process.receive(kHousekeepingLimit);
  if (!reply || reply->error == Process::kEnded) throw std::runtime_error("a helper process hung or died");
  return *reply;
}

bool sleeps_in_ipc(const Process& process) {
  const std::optional<Process::Sleep> sleep = process.sleep();
  return sleep && (sleep->system_call == SYS_semtimedop || sleep->system_call == SYS_msgsnd ||
                   sleep->system_call == SYS_msgrcv);
}

}  // namespace

World::World(const std::string& launcher, Duration patience)
    : patience_(patience),
      key_base_(static_cast<key_t>((std::random_device{}() & 0x1ffffff0) | 0x20000000)),
      directory_(make_directory()),
      listener_(checked(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0), "socket")) {
  const std::string path = directory_ / "socket";
  const sockaddr_un address = socket_address(path);
  checked(bind(listener_, reinterpret_cast<const sockaddr*>(&address), sizeof address), "bind");
  checked(listen(listener_, kActors), "listen");
  for (int node = 0; node < kNodes; node++) {
    launchers_.push_back(launch_host(launcher, node, path));
    siginfo_t death{};
    for (const auto deadline = Clock::now() + kHousekeepingLimit; !await_readable(listener_, 10ms);) {
      waitid(P_PID, launchers_.back(), &death, WEXITED | WNOHANG);
      if (death.si_pid == 0 && Clock::now() < deadline) continue;
      std::filesystem::remove_all(directory_);
      throw std::runtime_error(fmt::format("the launcher started nothing on node {}", node));
    }
    hosts_.push_back(accept_actor("host"));
  }
}

World::~World() {
  actors_ = {};
  hosts_.clear();
  for (pid_t launcher : launchers_) waitpid(launcher, nullptr, 0);
  close(listener_);
  std::filesystem::remove_all(directory_);
}

std::unique_ptr<Process> World::accept_actor(const std::string& name) {
  if (!await_readable(listener_, kHousekeepingLimit)) throw std::runtime_error("an actor did not start");
  auto process =
      std::make_unique<Process>(checked(accept4(listener_, nullptr, nullptr, SOCK_CLOEXEC), "accept"));
  process->own_pid = await_reply(*process).value;
  process_names_[process->own_pid] = name;
  return process;
}

void World::start_actor(int actor, const Process& parent) {
  parent.send({.step = {.action = Action::kFork}});
  actors_[actor].process = accept_actor(fmt::format("p{}.{}", actor, births_[actor]++));
}

Reply World::call_host(int node, const Request& request) {
  hosts_[node]->send(request);
  return await_reply(*hosts_[node]);
}

int World::id_of(const Step& step) const {
  const auto found = variables_.find({step.kind, step.variable});
  return found == variables_.end() ? -1 : found->second;
}

int World::count_sleepers(const Step& step, std::optional<Action> action) const {
  return std::ranges::count_if(actors_, [&](const ActorState& actor) {
    return actor.pending && actor.pending->step.kind == step.kind && actor.pending->id == id_of(step) &&
           (!action || actor.pending->step.action == action);
  });
}

std::optional<Step> World::make_deterministic(Step step) const {
  const ActorState& actor = actors_[step.actor];
  bool possible = !actor.pending;
  if (step.action == Action::kExit) {
    possible = actor.process != nullptr;
  } else if (step.action == Action::kSignal) {
    possible = actor.pending.has_value();
  } else if (step.action == Action::kStopAndContinue) {
    // A queue's sleeper would restart, and nothing tells when it is back in line.
    possible = actor.pending && actor.pending->step.action == Action::kSemop;
  } else if (step.action == Action::kFork) {
    possible &= !actors_[(step.actor + kNodes) % kActors].process;
  } else if (step.action == Action::kSetOwner && step.kind == Kind::kQueue) {
    // Linux wakes all sleepers, and they race back into line.
    possible &= count_sleepers(step, std::nullopt) <= 1;
  } else if (step.action == Action::kSend && count_sleepers(step, Action::kSend) > 0) {
    // Two woken senders would race for the room.
    step.flags |= IPC_NOWAIT;
  }
  return possible ? std::optional(step) : std::nullopt;
}

void World::begin(const Step& step) {
  if (step.action != Action::kStat && (step.action != Action::kControl || step.command == SETVAL) &&
      step.action != Action::kGetAll)
    await_end();
  current_actor_ = step.actor;
  ActorState& actor = actors_[step.actor];
  if (!actor.process) {
    const Process& host = *hosts_[step.actor % kNodes];
    start_actor(step.actor, host);
    await_reply(host);
  }
  const Process& process = *actor.process;
  const Request request = {step, id_of(step), key_base_};
  if (step.action == Action::kExit || step.action == Action::kExec) {
    ending_ = step.actor % kNodes;
    call_host(*ending_, {.step = {.action = Action::kWatch}, .id = process.own_pid});
  }
  if (step.action == Action::kSignal) {
    process.signal(SIGUSR1);
  } else if (step.action == Action::kStopAndContinue) {
    process.signal(SIGSTOP);
    for (const auto deadline = Clock::now() + patience_; !process.stopped() && Clock::now() < deadline;) {
      usleep(50);
    }
    process.signal(SIGCONT);
  } else if (step.action == Action::kExit && actor.pending) {
    process.signal(SIGKILL);
  } else if (step.action == Action::kFork) {
    start_actor((step.actor + kNodes) % kActors, process);
  } else {
    process.send(request);
  }
  actor.pending = request;
}

std::string World::translate(const Step& step, const Reply& reply) {
  if (reply.error == Process::kEnded) return "ended";
  if (reply.error) return strerrorname_np(reply.error) ?: fmt::format("errno {}", reply.error);
  if (step.action == Action::kGet) {
    const int id = variables_[{step.kind, step.variable}] = static_cast<int>(reply.value);
    std::vector<int>& ids = ids_[static_cast<size_t>(step.kind)];
    if (std::ranges::find(ids, id) == ids.end()) ids.push_back(id);
    return fmt::format("id#{}", std::ranges::find(ids, id) - ids.begin());
  }
  std::string text = fmt::format("{}{}", reply.value, reply.details.data());
  if (reply.pids == std::array{0, 0}) return text;
  for (pid_t pid : reply.pids) {
    text += " " + (pid == 0 ? "-" : process_names_.contains(pid) ? process_names_[pid] : "stranger");
  }
  return text;
}

bool World::collect(int index, Duration limit, Results& results) {
  ActorState& actor = actors_[index];
  const std::optional<Reply> reply = actor.process->receive(limit);
  if (!reply) return false;
  results[index] = translate(actor.pending->step, *reply);
  actor.pending.reset();
  if (reply->error == Process::kEnded) actor.process.reset();
  return true;
}

// A waker marks its sleepers runnable before its own call returns. So nothing is under way after a pass in
// which every call was asleep.
Results World::observe() {
  Results results;
  const auto deadline = Clock::now() + kHousekeepingLimit;
  const bool sleepy = may_sleep(actors_[current_actor_].pending->step);
  collect(current_actor_, sleepy ? kPollInterval : kHousekeepingLimit, results);
  for (bool quiet = false; !quiet;) {
    if (Clock::now() > deadline) throw std::runtime_error("the kernel's side did not settle");
    quiet = true;
    for (int index = 0; index < kActors; index++) {
      if (!actors_[index].pending) continue;
      const bool asleep = sleeps_in_ipc(*actors_[index].process);
      if (collect(index, asleep ? 0s : kPollInterval, results) || !asleep) quiet = false;
    }
  }
  return results;
}

// The tester learns of an exit or an exec through its own sockets, which are outside the cluster, and the
// steps that only look follow at once. Before others, a process on that node reads the end of a pipe. That
// settles what the cluster may otherwise order either way, such as shm_lpid.
void World::await_end() {
  const std::optional<int> node = std::exchange(ending_, std::nullopt);
  if (!node) return;
  const Reply reply = call_host(*node, {.step = {.action = Action::kAwaitEnd}});
  if (reply.value != 0) throw std::runtime_error("a host could not read an actor's pipe");
}

// A thread can be asleep while its call is still on the way. But a later call through the same node to the
// same object is ordered behind it, so if one sleep spans such a call, the first call has been queued.
void World::await_queued(int index, Results& results) {
  const ActorState& actor = actors_[index];
  const Request probe = {.step = {.action = Action::kStat, .kind = actor.pending->step.kind},
                         .id = actor.pending->id};
  for (const auto deadline = Clock::now() + kHousekeepingLimit; !collect(index, kPollInterval, results);) {
    if (Clock::now() > deadline) throw std::runtime_error("a call neither ended nor slept");
    const std::optional<Process::Sleep> sleep = actor.process->sleep();
    if (!sleep) continue;
    // Twice, since the node may pick up the first probe and the call together, in either order.
    call_host(index % kNodes, probe);
    call_host(index % kNodes, probe);
    if (actor.process->sleep() == sleep) return;
  }
}

Results World::follow(const Results& expected) {
  Results results;
  const Step step = actors_[current_actor_].pending->step;
  if (!expected.contains(current_actor_)) await_queued(current_actor_, results);
  for (const auto& [index, result] : expected) collect(index, patience_, results);
  for (int index = 0; index < kActors; index++) {
    // IPC_SET sends a queue's sleeper round again.
    if (actors_[index].pending && step.action == Action::kSetOwner) await_queued(index, results);
    if (actors_[index].pending) collect(index, 0s, results);
  }
  return results;
}

void World::reset() {
  await_end();
  // An exit touches objects, so wait for each one to be over.
  for (ActorState& actor : actors_) {
    if (!actor.process) continue;
    actor.process->signal(SIGKILL);
    while (actor.process->receive(kHousekeepingLimit).value_or(Reply{.error = Process::kEnded}).error !=
           Process::kEnded) {
    }
    actor = {};
  }
  for (int kind = 0; kind < kKinds; kind++) {
    for (int id : std::exchange(ids_[kind], {})) {
      call_host(0, {.step = {.action = Action::kRemove, .kind = static_cast<Kind>(kind)}, .id = id});
    }
  }
  variables_.clear();
  process_names_.clear();
  births_ = {};
}

}  // namespace differential
