#include "spread/agent/stand_ins.h"

#include <fmt/format.h>
#include <sys/socket.h>

#include "os/unix_socket.h"
#include "spread/agent/mounts.h"
#include "spread/agent/rights.h"
#include "spread/agent/started_names.h"

namespace keyspan::agent {
namespace {

constexpr size_t kMostReasonsRemembered = 4096;
constexpr size_t kLongestReason = 1024;
constexpr Duration kMountCheckLasts = 100ms;

}  // namespace

StandIns::StandIns(SpreadContext& context, Placer& placer, OnStart on_start)
    : context_(context),
      placer_(placer),
      on_start_(std::move(on_start)),
      listener_(os::listen_unix(context.run_dir / spread::kSpreadSocket, SOCK_STREAM, 0666)),
      // Edge-triggered, so that running out of descriptors does not make the loop spin.
      listener_watch_(
          context.loop.watch(listener_.get(), EPOLLIN | EPOLLET, [this](uint32_t) { accept(); })) {
  context_.server.add_observer(*this);
}

StandIns::~StandIns() { context_.server.remove_observer(*this); }

std::optional<uid_t> StandIns::user_of(int32_t pid) const {
  return contains(pid) ? std::optional(by_pid_.at(pid)->who.subject.credentials.uid) : std::nullopt;
}

std::optional<Origin> StandIns::host_of(int32_t pid) const {
  return contains(pid) && !by_pid_.at(pid)->launch ? by_pid_.at(pid)->host : std::nullopt;
}

int StandIns::unplaced() const {
  return std::ranges::count_if(by_process_, [](const auto& entry) { return !entry.second->place; });
}

void StandIns::accept() {
  os::ForeignFd socket(os::Fd(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC)));
  if (!socket) return;
  listener_watch_.set_events(EPOLLIN | EPOLLET);  // comes back on the next turn if more are waiting
  const auto refuse = [&](std::string why) {
    spread::Channel(socket.get()).send(spread::Refused{std::move(why)});
  };
  const absl::StatusOr<programs::Identity> who = context_.server.identify_peer(socket.get());
  if (!who.ok()) return refuse(std::string(who.status().message()));
  if (by_process_.contains(who->process)) return refuse("it has been placed before");
  const uid_t user = who->subject.credentials.uid;
  if (!os::has_descriptors_for(os::DescriptorUse::Program, user))
    return refuse("the agent is short of descriptors");
  const uint64_t number = ++last_number_;
  Worker& worker = workers_[number];
  worker.number = number;
  worker.charge = {user, 1};
  worker.who = *who;
  by_process_[who->process] = &worker;
  try {
    worker.channel.emplace(context_.loop, os::Fd(socket.release()), [this, number] { on_readable(number); });
  } catch (const std::system_error&) {  // the kernel has no room for another watch
    on_hang_up(worker);
  }
}

void StandIns::on_readable(uint64_t number) {
  Worker& worker = workers_.at(number);
  for (int left = WatchedChannel::kMessagesPerTurn; left > 0; --left) {
    std::optional<spread::Message> message = worker.channel->receive();
    if (worker.channel->is_broken() || worker.untaken > spread::Channel::kLargestBacklog ||
        worker.deliveries.size() > kMostQueued)
      return on_hang_up(worker);
    if (!message) return;
    on_request(worker, *message);
  }
  worker.channel->come_back();
}

void StandIns::on_request(Worker& worker, spread::Message& message) {
  if (auto* launch = std::get_if<spread::Launch>(&message)) {
    if (!std::exchange(worker.has_asked, true)) on_launch(worker, std::move(*launch));
  } else if (const auto* deputy = std::get_if<spread::Deputy>(&message)) {
    if (!std::exchange(worker.has_asked, true)) on_deputy(worker, deputy->worker);
  } else if (const auto* moved = std::get_if<spread::Moved>(&message)) {
    on_moved(worker, moved->witness);
  } else if (const auto* heir = std::get_if<spread::Heir>(&message)) {
    worker.heir = context_.server.host_thread(heir->pid);
  } else if (std::holds_alternative<spread::Ready>(message) ||
             std::holds_alternative<spread::Adopted>(message) ||
             std::holds_alternative<spread::Started>(message) ||
             std::holds_alternative<spread::Pages>(message) ||
             std::holds_alternative<spread::FileAnswer>(message)) {
    pass_on(worker, std::move(message));
  } else {
    on_signal_request(worker, message);
  }
}

// A forked child that gives up its move waits for the end of its socket. Until its copy has gone, a detach of
// its own would not show.
void StandIns::on_hang_up(Worker& worker) {
  if (worker.is_moving() && worker.host && worker.channel)
    worker.parting = os::ForeignFd(os::Fd(fcntl(worker.channel->socket(), F_DUPFD_CLOEXEC, 0)));
  worker.channel.reset();
  if (worker.heir != 0) deliver_unblockable(worker, SIGKILL, true);
  worker.flushes.clear();
  for (const auto& done : std::exchange(worker.kills, {})) done(ESRCH);
  post(worker, spread::Abandoned{});
  forget_if_over(worker);
}

void StandIns::on_launch(Worker& worker, spread::Launch launch) {
  worker.plan = spread::Plan::parse(launch.plan).value_or(spread::Plan{});
  on_start_(worker.plan.job, launch.is_move() ? StartedNames::child_of(launch.master)
                                              : std::filesystem::path(launch.program).filename().string());
  worker.outer_worker = launch.outer_worker;
  worker.launch = std::move(launch);
  try {
    vet(worker);
  } catch (const std::exception& error) {
    return keep_here(worker, error.what());
  }
  context_.server.find_adjustments(
      worker.who.subject.pid, [this, number = worker.number, alive = std::weak_ptr(alive_)](bool has_some) {
        if (alive.expired()) return;
        placer_.when_informed([=, this] {
          const auto found = workers_.find(number);
          if (found == workers_.end()) return;
          has_some ? keep_here(found->second, "it has SEM_UNDO adjustments from before its exec")
                   : place(found->second);
        });
      });
}

void StandIns::on_deputy(Worker& deputy, int32_t pid) {
  Worker* const worker = find_away(pid);
  if (worker == nullptr || worker->launch || worker->deputy != 0 || worker->principal != 0 ||
      worker->who.subject.credentials.uid != deputy.who.subject.credentials.uid)
    return deputy.channel->send(spread::Refused{});
  worker->deputy = deputy.number;
  deputy.principal = worker->number;
  deputy.heir = deputy.who.host_pid;
  deputy.host = worker->host;
  deputy.group = worker->group;
  deputy.host_group = worker->host_group;
  away_[deputy.number] = &deputy;
  deputy.channel->send(spread::Done{});
}

// The guest may run once the homes know that the child's attachments are now only the guest's.
void StandIns::on_moved(Worker& worker, int32_t witness) {
  if (!worker.is_moving() || !worker.host || !worker.launch) return;
  note_family(worker, witness);
  spread::Launch launch = *std::exchange(worker.launch, std::nullopt);
  launch.rights = {};
  launch.image.areas.clear();
  worker.channel->send(launch);
  context_.server.when_settled([this, number = worker.number, alive = std::weak_ptr(alive_)] {
    if (alive.expired() || !workers_.contains(number)) return;
    Worker& settled = workers_.at(number);
    settled.move.reset();
    if (settled.channel) settled.channel->send(spread::Started{});
  });
}

void StandIns::note_family(Worker& worker, int32_t witness) {
  worker.witness = context_.server.host_thread(witness);
  worker.witness_group = witness;
  worker.host_group = getpgid(worker.who.host_pid);
  worker.group = programs::proc::status(worker.who.host_pid).value_or(programs::proc::Status{}).group;
}

void StandIns::vet(Worker& worker) {
  spread::Launch& launch = *worker.launch;
  if (context_.setting == Spreading::Off)
    throw std::runtime_error("root has not set `spread` in this node's settings");
  if (!launch.obstacle.empty()) throw std::runtime_error(launch.obstacle.substr(0, kLongestReason));
  const Member* self = context_.node.map().find(context_.self.node);
  if (self == nullptr || !self->pids.contains(worker.who.subject.pid))
    throw std::runtime_error("it has been placed before");
  const std::optional<programs::Peer> peer = programs::peer_of(worker.channel->socket());
  if (!peer) throw std::runtime_error("it has ended");
  // First, since it refuses a user namespace, in which anyone can make a table of mounts of any size.
  launch.rights = rights_to_carry(*peer, context_.is_local_cluster);
  // Reading a table of mounts takes long, and a job's workers have the same.
  const ino_t mounts = programs::proc::namespace_of(worker.who.host_pid, "mnt");
  if (mounts != checked_mounts_ || !by_process_.contains(checked_for_) ||
      context_.loop.turn_time() >= check_mounts_at_) {
    proc_options_ = check_mounts(worker.who.host_pid);
    checked_mounts_ = mounts;
    checked_for_ = worker.who.process;
    check_mounts_at_ = context_.loop.turn_time() + kMountCheckLasts;
  }
  launch.rights.pid = worker.who.subject.pid;
  launch.rights.space = context_.warden.space_tags().name_of(worker.who.subject.credentials.space);
  launch.rights.space_id = worker.who.subject.credentials.space;
  launch.rights.proc_options = proc_options_;
  if (launch.rights.space.empty()) throw std::runtime_error("its key space is unknown");
  note_family(worker, launch.witness);
  context_.show_to_shims();
}

void StandIns::place(Worker& worker) {
  if (worker.is_leaving || !worker.channel) return;
  try {
    const std::optional<Origin> host = placer_.choose(worker.plan, worker.tried);
    worker.awaits_node = !host;
    if (!host) return;
    if (host->node == context_.self.node) return keep_here(worker, worker.last_refusal);
    worker.host = host;
  } catch (const std::runtime_error& error) {
    return keep_here(worker, worker.last_refusal.empty() ? error.what() : worker.last_refusal);
  }
  if (worker.is_moving())
    worker.move = context_.server.note_move(worker.who.subject.pid, programs::Server::Move::Leaving);
  worker.tried.insert(worker.host->node);
  worker.place = placer_.take(worker.plan.job, worker.host->node);
  by_pid_[worker.who.subject.pid] = away_[worker.number] = &worker;
  post(worker, *worker.launch);
}

// A job hears each thing once.
bool StandIns::note_told(const Worker& worker, std::string_view what) {
  if (told_.size() == kMostReasonsRemembered) told_.clear();
  return told_.emplace(worker.plan.job, std::hash<std::string_view>()(what)).second;
}

void StandIns::keep_here(Worker& worker, const std::string& why) {
  const bool is_news = !why.empty() && !worker.is_leaving && note_told(worker, why);
  if (is_news) os::warn_sparingly(fmt::format("process {} is not spread: {:?}", worker.who.subject.pid, why));
  worker.launch.reset();
  worker.place = placer_.take(worker.plan.job, context_.self.node);
  if (worker.channel) worker.channel->send(spread::Refused{is_news ? why : ""});
}

void StandIns::on_message(const Origin& host, uint64_t number, const spread::Message& message) {
  const auto found = workers_.find(number);
  if (found == workers_.end() || found->second.host != host) return;
  Worker& worker = found->second;
  if (const auto* refusal = std::get_if<spread::Refused>(&message)) return on_refused(worker, *refusal);
  if (const auto* start = std::get_if<spread::NameStarted>(&message))
    return on_start_(worker.plan.job, start->name);
  if (const auto* stop = std::get_if<spread::Stopped>(&message))
    return has_stop_under_way(worker) ? void() : on_stopped(worker, stop->signal);
  if (const auto* end = std::get_if<spread::Ended>(&message)) return on_ended(worker, *end);
  if (std::holds_alternative<spread::Killed>(message)) return on_killed(worker);
  if (std::holds_alternative<spread::Detoured>(message)) return on_detour(worker);
  if (const auto* end = std::get_if<spread::DetourEnded>(&message)) return end_detour(worker, end->unsent);
  if (const auto* taken = std::get_if<spread::Taken>(&message)) {
    worker.untaken -= taken->bytes;
  } else if (const auto* done = std::get_if<spread::Done>(&message)) {
    deliver_next(worker, done->error);
  } else if (worker.channel) {
    if (std::holds_alternative<spread::Started>(message) && !worker.is_moving()) worker.launch.reset();
    const auto* call = std::get_if<spread::FileCall>(&message);
    if (call != nullptr && call->is_said_once() && !note_told(worker, "a local file"))
      return worker.channel->send(spread::FileCall{call->number, call->verb});
    worker.channel->send(message);
  }
}

void StandIns::on_refused(Worker& worker, const spread::Refused& refusal) {
  const std::string name = context_.node.map().find(worker.host->node)->name;
  give_up_place(worker);
  leave_host(worker);
  worker.untaken = 0;
  const std::string why = fmt::format("on {}, {}", name, refusal.why);
  if (!refusal.why.empty()) worker.last_refusal = why;
  refusal.try_another ? place(worker) : keep_here(worker, why);
  forget_if_over(worker);
}

void StandIns::on_ended(Worker& worker, const spread::Ended& end) {
  if (worker.channel) worker.channel->send(end);
  if (worker.place) give_up_place(worker);
  on_stopped(worker, 0);
  if (end.is_last) leave_host(worker);
  forget_if_over(worker);
}

void StandIns::give_up_place(Worker& worker) {
  if (const auto found = by_pid_.find(worker.who.subject.pid);
      found != by_pid_.end() && found->second == &worker)
    by_pid_.erase(found);
  worker.place.reset();
  worker.exit.reset();
}

void StandIns::leave_host(Worker& worker) {
  if (const auto deputy = workers_.find(worker.deputy); deputy != workers_.end()) {
    if (deputy->second.channel) deputy->second.channel->send(spread::Ended{});
    leave_host(deputy->second);
    forget_if_over(deputy->second);
  }
  away_.erase(worker.number);
  worker.host.reset();
  worker.move.reset();
  worker.parting = {};
  for (Pending& flush : worker.flushes) flush.reset();
  worker.deliveries.clear();
  worker.after_detours.clear();
}

// An expelled node's programs can no longer run, and calls that their undo could change wait for it.
void StandIns::on_map_changed() {
  for (auto next = workers_.begin(); next != workers_.end();) {
    const uint64_t number = next->first;
    Worker& worker = next->second;
    if (std::exchange(worker.awaits_node, false)) place(worker);
    if (worker.host && context_.node.map().standing(*worker.host) == Standing::Expelled)
      on_ended(worker, {SIGKILL});
    next = workers_.upper_bound(number);
  }
}

void StandIns::on_exit(programs::ProcessId process) {
  if (const auto entry = by_process_.extract(process)) forget_if_over(*entry.mapped());
}

void StandIns::post(Worker& worker, const spread::Message& message) {
  if (worker.host) worker.untaken += context_.post(*worker.host, true, worker.number, message);
}

void StandIns::forget_if_over(Worker& worker) {
  if (!worker.channel && !worker.host && !by_process_.contains(worker.who.process))
    workers_.erase(uint64_t{worker.number});
}

}  // namespace keyspan::agent
