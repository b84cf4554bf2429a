#include "agent/spread/guests.h"

#include <absl/strings/strip.h>
#include <poll.h>
#include <spawn.h>
#include <sys/eventfd.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <thread>

#include "os/descriptors.h"
#include "os/pidfd.h"
#include "os/proc_stat.h"
#include "warden/cgroups.h"

namespace keyspan::agent {
namespace {

constexpr uint64_t kTakenAtATime = 256 << 10;
constexpr Duration kLookInterval = 10ms;

// Or gone. A look can also fail for want of a descriptor.
bool is_dying(pid_t thread) {
  const os::ProcStat stat(thread);
  return stat.state() != '\0' ? stat.is_dying() : getsid(thread) < 0;
}

// From /proc/PID/cgroup, whose other lines change as a process exits.
std::string unified_cgroup(const std::string& lines) {
  return lines.substr(std::min(lines.rfind("0::/"), lines.size()));
}

// Without their runner, no signal of their job's would reach a worker's descendants.
void kill_left_behind(const std::string& lines) {
  const std::string line = unified_cgroup(lines);
  if (absl::string_view path = absl::StripSuffix(line, "\n"); absl::ConsumePrefix(&path, "0::/"))
    warden::kill_members(
        os::Fd(open((warden::cgroup_root() / std::string(path)).c_str(), O_PATH | O_CLOEXEC)));
}

}  // namespace

// Each runner ends once it finds its channel closed.
Guests::~Guests() {
  context_.server.remove_observer(*this);
  context_.server.set_gate(nullptr);
  std::vector<pid_t> pids;
  pids.reserve(runners_.size());
  for (const auto& [pid, runner] : runners_) pids.push_back(pid);
  if (pids.empty()) return;
  try {
    std::thread([pids] {
      for (const pid_t pid : pids) waitpid(pid, nullptr, 0);
    }).detach();
  } catch (const std::system_error& error) {
    os::warn_sparingly(std::string("runners are left unreaped: ") + error.what());
  }
}

void Guests::on_message(const Origin& origin, const WorkerMessage& whole, const spread::Message& message) {
  const Key key(origin, whole.worker);
  if (const auto* launch = std::get_if<spread::Launch>(&message)) start(key, *launch);
  const auto found = guests_.find(key);
  if (const auto* fence = std::get_if<spread::Fence>(&message); fence != nullptr && found != guests_.end()) {
    auto& exits = found->second.exits;
    while (!exits.empty() && exits.begin()->first <= fence->number) exits.extract(exits.begin());
  }
  if (found == guests_.end() || !found->second.channel) return;
  Guest& guest = found->second;
  guest.taken += whole.cost();
  if (guest.taken >= kTakenAtATime) report(key, spread::Taken{std::exchange(guest.taken, 0)});
  if (const auto* signal = std::get_if<spread::Signal>(&message)) return deliver(key, *signal);
  if (const auto* sync = std::get_if<spread::Sync>(&message)) return void(guest.syncs_back = sync->number);
  if (std::holds_alternative<spread::Abandoned>(message))
    return void(shutdown(guest.channel->socket(), SHUT_WR));
  if (const auto* answer = std::get_if<spread::FileAnswer>(&message)) guest.transfers.erase(answer->number);
  if (const auto* adopted = std::get_if<spread::Adopted>(&message)) guest.parent = adopted->parent;
  guest.channel->send(message);
}

void Guests::start(const Key& key, const spread::Launch& launch) {
  const Member* self = context_.node.map().find(context_.self.node);
  Placer::Place place =
      placer_.take_here(spread::Plan::parse(launch.plan).value_or(spread::Plan{}), key.first.node);
  if (context_.setting == Spreading::Off || is_silent_ || self == nullptr || self->draining || !place ||
      !os::has_descriptors_for(os::DescriptorUse::Program, launch.rights.uid)) {
    context_.post(key.first, false, key.second, spread::Refused{.try_another = true});
    return;
  }
  try {
    context_.show_to_shims();
    context_.server.set_gate(std::bind_front(&Guests::has_output_arrived, this));
    Guest& guest = guests_[key];
    guest.pid = launch.rights.pid;
    guest.parent = launch.parent;
    guest.group = launch.group;
    guest.uid = launch.rights.uid;
    guest.place = std::move(place);
    guest.permit = context_.server.allow_pid(guest.pid);
    guest.channel.emplace(context_.loop, start_runner(guest, launch.rights.space_id),
                          [this, key] { on_readable(key); });
  } catch (const std::exception& error) {
    guests_.erase(key);
    report(key, spread::Refused{error.what()});
  }
}

// Whoever hears from a worker must find what it has written before. The runner raises the second descriptor
// before it empties the first, so they are looked at in this order.
bool Guests::has_output_arrived(const std::string& cgroup, uint64_t& sync) {
  const auto found =
      std::ranges::find_if(guests_, [&](const auto& entry) { return entry.second.cgroup == cgroup; });
  if (found == guests_.end() || !found->second.channel) return true;
  Guest& guest = found->second;
  if (sync == 0) {
    std::array<pollfd, 2> signs{{{guest.unread_output.get(), POLLIN}, {guest.read_output.get(), POLLIN}}};
    if (eventfd_t reads = 0; ::poll(signs.data(), signs.size(), 0) != 0 || has_dead_transfer(guest)) {
      eventfd_read(guest.read_output.get(), &reads);
      guest.channel->send(spread::Sync{++guest.syncs_sent});
    }
    if (guest.syncs_back < guest.syncs_sent) sync = guest.syncs_sent;
  }
  return guest.syncs_back >= sync;
}

// On Linux a killed thread's read or write is over before its undo, and before anyone sees its end. Here such
// a call goes no further, or else the exit waits for a fence behind it. A process that has made no System V
// call is not held, but the worker's next announcement is.
bool Guests::admit(Guest& guest, const spread::Message& message) {
  const auto note = [&](const auto* call) {
    if (call == nullptr || call->thread == 0 || !call->moves_data()) return true;
    if (is_dying(call->thread)) {
      guest.channel->send(spread::FileAnswer{call->number, -EINTR});
      return false;
    }
    guest.transfers[call->number] = call->thread;
    return true;
  };
  return note(std::get_if<spread::FileCall>(&message)) && note(std::get_if<spread::PipeCall>(&message));
}

bool Guests::has_dead_transfer(const Guest& guest) {
  return std::ranges::any_of(guest.transfers, [](const auto& call) { return is_dying(call.second); });
}

void Guests::on_lodger_leaving(programs::ProcessId process, pid_t host_pid,
                               const programs::ExitHold& saving) {
  std::string cgroup;
  for (auto& [key, guest] : guests_) {
    if (guest.transfers.empty() || is_silent_ || is_expelled(key.first)) continue;
    if (cgroup.empty()) cgroup = unified_cgroup(os::read_proc(host_pid, "cgroup"));
    if (unified_cgroup(guest.cgroup) != cgroup || !has_dead_transfer(guest)) continue;
    guest.exits[++last_fence_] = saving;
    report(key, spread::Fence{last_fence_,
                              process == context_.server.process_with(guest.pid) && is_dying(host_pid)});
  }
}

void Guests::fall_silent() {
  is_silent_ = true;
  for (auto& [key, guest] : guests_) std::exchange(guest.exits, {});
}

os::Fd Guests::start_runner(Guest& guest, sysv::KeySpaceId space) {
  guest.unread_output = os::Fd(os::must(epoll_create1(EPOLL_CLOEXEC), "cannot make an epoll"));
  guest.read_output = os::Fd(os::must(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "cannot make an eventfd"));
  std::array<int, 2> ends{};
  os::must(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()), "cannot make a socket");
  os::Fd ours(ends[0]);
  const os::Fd theirs(ends[1]);
  std::string program = warden::shim_path().parent_path().parent_path() / "bin" / spread::kSpreadProgram;
  std::string run_dir = context_.run_dir;
  std::string bounds = context_.setting == Spreading::On ? "anyone" : "slurm";
  const std::array<char*, 4> words{program.data(), run_dir.data(), bounds.data()};
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, theirs.get(), STDIN_FILENO);
  posix_spawn_file_actions_adddup2(&actions, guest.unread_output.get(), spread::kUnreadOutput);
  posix_spawn_file_actions_adddup2(&actions, guest.read_output.get(), spread::kReadOutput);
  pid_t pid = 0;
  const int error = posix_spawn(&pid, words[0], &actions, nullptr, words.data(), &words.back());
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) throw std::system_error(error, std::generic_category(), "cannot start " + program);
  Runner runner{os::Fd(os::must(os::open_pidfd(pid), "cannot open a pidfd")), space};
  runner.watch = context_.loop.watch(runner.pidfd.get(), EPOLLIN, [this, pid](uint32_t) {
    waitpid(pid, nullptr, WNOHANG);
    runners_.erase(pid_t{pid});
  });
  runners_[pid] = std::move(runner);
  return ours;
}

void Guests::on_readable(Key key) {
  Guest& guest = guests_.at(key);
  for (int left = WatchedChannel::kMessagesPerTurn; left > 0; --left) {
    const std::optional<spread::Message> message = guest.channel->receive();
    if (guest.channel->is_broken()) {
      guest.channel.reset();
      kill_left_behind(guest.cgroup);
      lost_.insert(key);
    }
    if (!message) return;
    if (std::holds_alternative<spread::Done>(*message)) {
      guest.senders_pid.reset();
      context_.server.settle_signal(guest.pid, guest.signal, [this, key, message] { report(key, *message); });
      continue;
    }
    if (const auto* entered = std::get_if<spread::Entered>(&*message)) {
      guest.cgroup = entered->cgroup;
      continue;
    }
    if (!admit(guest, *message)) continue;
    report(key, *message);
    const auto* end = std::get_if<spread::Ended>(&*message);
    if (end != nullptr) guest.place = guest.permit = nullptr;
    if (end != nullptr ? end->is_last : std::holds_alternative<spread::Refused>(*message))
      return void(guests_.erase(key));
  }
  guest.channel->come_back();
}

// A relay gives a signal its sender's pid. The runner sends the others: those for the group, those whose
// sender's pid is in use here, and those that must stay in order with its reports of stops.
void Guests::deliver(const Key& key, const spread::Signal& signal) {
  const auto by_runner = [this, key, signal,
                          alive = std::weak_ptr(alive_)](std::shared_ptr<void> senders_pid) {
    if (alive.expired()) return;
    const auto found = guests_.find(key);
    if (found == guests_.end() || !found->second.channel) return;
    found->second.signal = signal.number;
    spread::Signal passed = signal;
    if (!senders_pid) passed.sender = 0;
    found->second.channel->send(passed);
    found->second.senders_pid = std::move(senders_pid);
  };
  const Guest& guest = guests_.at(key);
  if (!guest.permit || signal.sender <= 0) return by_runner(nullptr);
  if (signal.for_group || signal.number == SIGCONT || signal.is_death_signal)
    return context_.server.lend_pid(signal.sender, by_runner);
  const programs::Signal relayed{
      guest.pid,     signal.number, signal.queued, signal.queued ? signal.value : 0,
      signal.sender, guest.uid,     guest.uid};
  if (stand_ins_.user_of(signal.sender) != guest.uid) {
    return context_.server.deliver(relayed, [this, key, by_runner](int error) {
      error == 0 ? report(key, spread::Done{}) : by_runner(nullptr);
    });
  }
  report(key, spread::Detoured{});
  stand_ins_.send_for_worker(relayed, [this, key, signal](int error, int32_t, int32_t) {
    report(key, spread::DetourEnded{error == 0 ? std::nullopt : std::optional(signal)});
  });
}

bool Guests::is_expelled(const Origin& origin) const {
  const ClusterMap& map = context_.node.map();
  return map.knows(origin) && map.standing(origin) == Standing::Expelled;
}

void Guests::on_map_changed() {
  for (auto& [key, guest] : guests_) {
    if (!is_expelled(key.first)) continue;
    if (guest.channel) shutdown(guest.channel->socket(), SHUT_WR);
    std::exchange(guest.exits, {});
  }
}

void Guests::when_orphans_are_gone(int32_t target, std::function<void(bool has_others)> done) {
  const auto is_target = [target](const Guest& guest) {
    return guest.pid == std::abs(int64_t{target}) || (target < 0 && guest.group == -int64_t{target});
  };
  const bool has_others = std::ranges::any_of(
      guests_, [&](const auto& entry) { return is_expelled(entry.first.first) && !is_target(entry.second); });
  const Pending pending = afterwards(alive_, [has_others, done = std::move(done)] { done(has_others); });
  for (auto& [key, guest] : guests_) {
    if (is_expelled(key.first) && is_target(guest)) guest.awaiting_end.push_back(pending);
  }
}

sysv::KeySpaceId Guests::space_of(pid_t runner) const {
  return runners_.contains(runner) ? runners_.at(runner).space : sysv::kDefaultSpace;
}

std::map<int32_t, int32_t> Guests::parents() const {
  std::map<int32_t, int32_t> found;
  for (const auto& [key, guest] : guests_) {
    if (guest.permit) found[guest.pid] = guest.parent;
  }
  return found;
}

// A worker dies with its runner, and is gone once its undo is committed.
void Guests::poll(Time now) {
  if (now < next_look()) return;
  next_look_ = now + kLookInterval;
  std::erase_if(lost_, [&](const Key& key) {
    if (guests_.at(key).permit && context_.server.has_thread(guests_.at(key).pid)) return false;
    report(key, spread::Ended{SIGKILL});
    guests_.erase(key);
    return true;
  });
}

void Guests::report(const Key& key, const spread::Message& message) const {
  if (!is_silent_) context_.post(key.first, false, key.second, message);
}

}  // namespace keyspan::agent
