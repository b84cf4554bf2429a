#include "spread/agent/guests.h"

#include <absl/strings/strip.h>
#include <poll.h>
#include <spawn.h>
#include <sys/eventfd.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <thread>

#include "os/descriptors.h"
#include "os/packet.h"
#include "os/pidfd.h"
#include "warden/cgroups.h"

namespace keyspan::agent {
namespace {

constexpr uint64_t kTakenAtATime = 256 << 10;
constexpr Duration kLookInterval = 10ms;

// From /proc/PID/cgroup, whose other lines change as a process exits.
std::string unified_cgroup(const std::string& lines) {
  return lines.substr(std::min(lines.rfind("0::/"), lines.size()));
}

// Without their runner, no signal of their job's would reach a worker's descendants.
void kill_left_behind(warden::CgroupKiller& killer, const std::string& lines) {
  const std::string line = unified_cgroup(lines);
  if (absl::string_view path = absl::StripSuffix(line, "\n"); absl::ConsumePrefix(&path, "0::/"))
    killer.begin(os::Fd(open((warden::cgroup_root() / std::string(path)).c_str(), O_PATH | O_CLOEXEC)));
}

}  // namespace

// Each runner ends once it finds its channel closed.
Guests::~Guests() {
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
  if (found == guests_.end()) return;
  Guest& guest = found->second;
  if (const auto* answer = std::get_if<spread::FileAnswer>(&message)) guest.open_calls.erase(answer->number);
  if (!guest.channel) return;
  guest.taken += whole.cost();
  if (guest.taken >= kTakenAtATime) report(key, spread::Taken{std::exchange(guest.taken, 0)});
  if (const auto* signal = std::get_if<spread::Signal>(&message)) return deliver(key, *signal);
  if (std::holds_alternative<spread::Abandoned>(message))
    return void(shutdown(guest.channel->socket(), SHUT_WR));
  if (std::holds_alternative<spread::Started>(message)) guest.move.reset();
  if (const auto* adopted = std::get_if<spread::Adopted>(&message)) guest.parent = adopted->parent;
  guest.channel->send(message);
}

void Guests::start(const Key& key, const spread::Launch& launch) {
  const Member* self = context_.node.map().find(context_.self.node);
  const spread::Plan plan = spread::Plan::parse(launch.plan).value_or(spread::Plan{});
  Placer::Place place = placer_.take_here(plan, key.first.node);
  if (context_.setting == Spreading::Off || is_silent_ || self == nullptr || self->draining || !place ||
      !os::has_descriptors_for(os::DescriptorUse::Program, launch.rights.uid)) {
    context_.post(key.first, false, key.second, spread::Refused{.try_another = true});
    return;
  }
  try {
    context_.show_to_shims();
    context_.server.set_gate(std::bind_front(&Guests::are_closes_made, this));
    Guest& guest = guests_[key];
    guest.job = plan.job;
    guest.pid = launch.rights.pid;
    guest.parent = launch.parent;
    guest.group = launch.group;
    guest.uid = launch.rights.uid;
    guest.space = launch.rights.space_id;
    guest.place = std::move(place);
    guest.permit = context_.server.allow_pid(guest.pid);
    if (launch.is_move()) guest.move = context_.server.note_move(guest.pid, programs::Server::Move::Arriving);
    guest.channel.emplace(context_.loop, start_runner(guest, key.first, launch),
                          [this, key] { on_readable(key); });
  } catch (const std::exception& error) {
    guests_.erase(key);
    report(key, spread::Refused{error.what()});
  }
}

// Whoever hears from a worker must find closed what it has closed before. The runner raises the second
// descriptor before it empties the first, so they are looked at in this order.
bool Guests::are_closes_made(const std::string& cgroup, uint64_t& sync) {
  const auto found =
      std::ranges::find_if(guests_, [&](const auto& entry) { return entry.second.cgroup == cgroup; });
  if (found == guests_.end() || !found->second.channel) return true;
  Guest& guest = found->second;
  std::array<pollfd, 2> signs{{{guest.unread_requests.get(), POLLIN}, {guest.unmade_closes.get(), POLLIN}}};
  if (sync == 0 && ::poll(signs.data(), signs.size(), 0) != 0)
    guest.channel->send(spread::Sync{sync = ++guest.syncs_sent});
  return guest.syncs_back >= sync;
}

os::Fd Guests::start_runner(Guest& guest, const Origin& origin, const spread::Launch& launch) {
  guest.unread_requests = os::Fd(os::must(epoll_create1(EPOLL_CLOEXEC), "cannot make an epoll"));
  guest.unmade_closes = os::Fd(os::must(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "cannot make an eventfd"));
  std::array<int, 2> ends{};
  os::must(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()), "cannot make a socket");
  os::Fd ours(ends[0]);
  const os::Fd theirs(ends[1]);
  os::must(socketpair(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0, ends.data()), "cannot make a socket");
  const os::Fd to_spare_device(ends[0]);
  guest.spare_device = os::Fd(ends[1]);
  const std::array descriptors{theirs.get(), guest.unread_requests.get(), guest.unmade_closes.get(),
                               to_spare_device.get(), guest.spare_device.get()};
  if (launch.is_move()) {
    const uint64_t stack_limit = launch.rights.limits.at(RLIMIT_STACK).first;
    guest.its_template =
        ask_template({origin, guest.job, guest.parent, guest.uid, guest.space, stack_limit}, descriptors);
  } else {
    watch_runner(spawn(descriptors), guest.space);
  }
  return ours;
}

// A template that has been killed, or is far behind, gets a successor.
std::shared_ptr<os::Fd> Guests::ask_template(const TemplateKey& key, std::span<const int> descriptors) {
  std::erase_if(templates_, [](const auto& entry) { return entry.second.expired(); });
  std::shared_ptr<os::Fd> socket = templates_[key].lock();
  if (socket && os::send_packet(socket->get(), "", 1, descriptors)) return socket;
  std::array<int, 2> ends{};
  os::must(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()), "cannot make a socket");
  templates_[key] = socket = std::make_shared<os::Fd>(ends[0]);
  const os::Fd theirs(ends[1]);
  os::must(os::send_packet(socket->get(), "", 1, descriptors) ? 0 : -1, "cannot reach a template");
  watch_runner(spawn({&ends[1], 1}, std::to_string(key.stack_limit)), sysv::kDefaultSpace);
  return socket;
}

// With a limit on the stack, it is a template.
pid_t Guests::spawn(std::span<const int> descriptors, std::string stack_limit) const {
  std::string program = warden::shim_path().parent_path().parent_path() / "bin" / spread::kSpreadProgram;
  std::string run_dir = context_.run_dir;
  std::string bounds = context_.setting == Spreading::On ? "anyone" : "slurm";
  const std::array<char*, 5> words{program.data(), run_dir.data(), bounds.data(),
                                   stack_limit.empty() ? nullptr : stack_limit.data()};
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  for (size_t i = 0; i < descriptors.size(); ++i)
    posix_spawn_file_actions_adddup2(&actions, descriptors[i], spread::kRunnersDescriptors.at(i));
  pid_t pid = 0;
  const int error = posix_spawn(&pid, words[0], &actions, nullptr, words.data(), &words.back());
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) throw std::system_error(error, std::generic_category(), "cannot start " + program);
  return pid;
}

// A template reaps its own.
void Guests::watch_runner(pid_t pid, sysv::KeySpaceId space) {
  Runner runner{os::Fd(os::must(os::open_pidfd(pid), "cannot open a pidfd")), space};
  runner.watch = context_.loop.watch(runner.pidfd.get(), EPOLLIN, [this, pid](uint32_t) {
    waitpid(pid, nullptr, WNOHANG);
    runners_.erase(pid_t{pid});
  });
  runners_[pid] = std::move(runner);
}

void Guests::on_forked(Guest& guest, const spread::Forked& forked) {
  if (!guest.channel) return;
  try {
    watch_runner(forked.runner, guest.space);
    guest.channel->send(forked);
  } catch (const std::system_error&) {
    shutdown(guest.channel->socket(), SHUT_WR);
  }
}

void Guests::on_readable(Key key) {
  Guest& guest = guests_.at(key);
  for (int left = WatchedChannel::kMessagesPerTurn; left > 0; --left) {
    std::optional<spread::Message> message = guest.channel->receive();
    if (guest.channel->is_broken()) {
      guest.channel.reset();
      kill_left_behind(killer_, guest.cgroup);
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
    if (const auto* forked = std::get_if<spread::Forked>(&*message)) {
      on_forked(guest, *forked);
      continue;
    }
    if (const auto* sync = std::get_if<spread::Sync>(&*message)) {
      guest.syncs_back = sync->number;
      continue;
    }
    if (auto* call = std::get_if<spread::FileCall>(&*message)) {
      call->deadline += (context_.lease_end - context_.loop.clock().now()).count();
      guest.open_calls.insert(call->number);
      guest.last_deadline = context_.lease_end;
    }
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

void Guests::tell_origins(uint64_t job, const spread::Message& message) const {
  std::set<Origin> told;
  for (const auto& [key, guest] : guests_) {
    if (guest.job == job && told.insert(key.first).second) report(key, message);
  }
}

bool Guests::is_expelled(const Origin& origin) const {
  const ClusterMap& map = context_.node.map();
  return map.knows(origin) && map.standing(origin) == Standing::Expelled;
}

void Guests::on_map_changed() {
  for (auto& [key, guest] : guests_) {
    if (is_expelled(key.first) && guest.channel) shutdown(guest.channel->socket(), SHUT_WR);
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

bool Guests::has_calls_under_way() const {
  const Time now = context_.loop.clock().now();
  return std::ranges::any_of(guests_,
                             [&](const auto& entry) { return entry.second.has_calls_under_way(now); });
}

std::map<int32_t, int32_t> Guests::parents() const {
  std::map<int32_t, int32_t> found;
  for (const auto& [key, guest] : guests_) {
    if (guest.permit) found[guest.pid] = guest.parent;
  }
  return found;
}

// A worker dies with its runner, and is gone once its undo is committed. Its threads leave their calls only
// when the stand-in can begin none of those any more, as after a crash.
void Guests::poll(Time now) {
  if (now < next_look()) return;
  next_look_ = now + kLookInterval;
  std::erase_if(lost_, [&](const Key& key) {
    Guest& guest = guests_.at(key);
    if (guest.has_calls_under_way(now)) return false;
    guest.spare_device = {};
    if (guest.permit && context_.server.has_thread(guest.pid)) return false;
    report(key, spread::Ended{SIGKILL});
    guests_.erase(key);
    return true;
  });
}

void Guests::report(const Key& key, const spread::Message& message) const {
  if (!is_silent_) context_.post(key.first, false, key.second, message);
}

}  // namespace keyspan::agent
