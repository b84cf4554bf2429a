#include "agent/agent.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <ctime>
#include <fstream>

#include "abi/entry_protocol.h"
#include "admin/client.h"
#include "agent/exit_flusher.h"
#include "agent/file_search.h"
#include "agent/peer_messages.h"
#include "agent/process_list.h"
#include "os/cores.h"
#include "os/foreign.h"
#include "os/memory_limit.h"
#include "spread/agent/spreader.h"

namespace keyspan::agent {
namespace {

// Time for the council to hear that the programs are gone, so that their undo need not wait for the lease.
constexpr Duration kFarewell = 50ms;

constexpr Duration kLeavingCheck = 100ms;
constexpr Duration kShortageCheck = 500ms;
constexpr Duration kRevivalPatience = 5min;
constexpr Duration kJoiningPatience = 20s;
constexpr char kStopped[] = "the node's agent was stopped";

bool is_shortage(const std::exception& error) {
  const auto* system = dynamic_cast<const std::system_error*>(&error);
  const int code = system != nullptr ? system->code().value() : 0;
  return code == EAGAIN || code == EMFILE || code == ENFILE || code == ENOMEM;
}

// An agent that waits for its predecessor's lease to end can vote before it is a member.
bool has_duties(node::Node& node) {
  return node.map().find(node.id()) != nullptr ||
         std::ranges::count(node.council().status().voters, node.id(), &council::Voter::node) > 0;
}

}  // namespace

Agent::Agent(os::EventLoop& loop, const Config& config, const node::Options& options,
             std::vector<ListedName> names)
    : loop_(loop),
      run_dir_(config.run_dir),
      is_local_cluster_(exists(run_dir_ / warden::kOwnShm)),
      cores_(os::usable_cores()),
      spreading_(config.spread),
      transport_(loop, options.identity.address, transport::ClusterKey::read(config.key_file)),
      disk_(loop, config.data_dir),
      pager_(loop, run_dir_),
      node_(options, loop.clock(), transport_, disk_, pager_.memory(), *this),
      broadcast_(node_, loop.clock(), std::bind_front(&Diagnosis::answer, &diagnosis_)),
      memory_watch_(loop, node_, pager_, config.memory),
      council_names_(node_, std::move(names)) {
  if (council_names_.first_unknown() != nullptr) join_by_ = loop.clock().now() + kJoiningPatience;
  std::filesystem::remove(run_dir_ / admin::kDrainedFile);
  file_search_ = std::make_unique<FileSearch>(loop, node_, broadcast_, run_dir_);
  transport_.set_listener(node_);
  node_.set_shard_thread(shard_worker_);
  if (config.force_helpers) loop.helper_policy().force();
  pager_.bind(node_.cache(), std::bind_front(&RemoteWake::send, &remote_wake_),
              std::bind_front(&Agent::revive_everywhere, this));
  spdlog::info("{} listens on {}", options.identity.name, to_string(options.identity.address));
}

Agent::~Agent() = default;

Agent::Ending Agent::run() {
  loop_.run(*this);
  if (const std::string rest = left_behind(); gave_up_ && !rest.empty()) {
    throw std::runtime_error(
        fmt::format("no bytes moved for {} s, so the agent ends with {}: see `keyspan status`",
                    Headway::kPatience.count(), rest));
  }
  return *ending_;
}

void Agent::stop() {
  ending_ = ending_.value_or(Ending::Stopped);
  node_.council().note_stop();
  last_copies_.note_stop();
  kill_programs(shutdown_.has_begun() ? "the cluster was shut down" : kStopped);
  stalled_before_stop_ |= headway_.stalled();
  headway_.note();
  check_leaving_at_ = Time::min();
}

void Agent::on_shutdown_ordered(bool is_saved) {
  shutdown_.obey();
  if (is_saved) let_programs_go();  // the holds could keep them back
}

// Only the end of the incarnation ends the holds, and the council cannot end it within its lease.
void Agent::shut_down_saved(SnapshotId last_copy, const Broadcast::Reply& reply) {
  const auto holds_last = [this, ended = incarnations_ended_] {
    return ended == incarnations_ended_ && loop_.clock().now() < lease_end_;
  };
  if (!serving() || !holds_last() || !snapshots_->keep_holds(last_copy)) {
    throw std::runtime_error(
        "this node lost its lease, or the command was suspended for too long, so jobs may have gone on since "
        "they were saved; nothing has been stopped");
  }
  shutdown_.order(
      [holds_last, reply](Broadcast::Json outcome) {
        outcome["stayed_still"] = holds_last();
        reply(outcome);
      },
      true);
  let_programs_go();
}

KeySpaces& Agent::key_spaces() {
  if (!serving()) throw std::runtime_error("this node is not serving: see `keyspan status`");
  return *key_spaces_;
}

bool Agent::poll() {
  const Time now = loop_.turn_time();
  if (now >= join_by_) {
    join_by_ = kNever;
    const ListedName* unknown = council_names_.first_unknown();
    if (unknown != nullptr && node_.map().version == 0 && !node_.council().status().leader)
      throw std::runtime_error(unknown->failure);
  }
  council_names_.poll(now);
  if (node_.map().version == 0 && !founding_announced_) announce_founding();
  if (incarnation_is_over_) end_incarnation();
  if (now >= serve_at_) try_to_serve();
  if (now >= check_leaving_at_) check_leaving(now);
  if (now >= leave_at_) loop_.stop();
  broadcast_.tick();
  if (snapshots_) snapshots_->tick();
  if (space_watch_) space_watch_->tick();
  orphans_.poll(now);
  loss_watch_.poll(now);
  stray_pids_.poll(warden_.get());
  memory_watch_.poll(now);
  debris_.free_a_piece();
  shard_worker_.poll();
  const bool worked = node_.poll();
  loop_.poll_until(std::max(node_.eager_until(), spreader_ ? spreader_->eager_until() : Time()));
  loop_.linger_until(node_.steady_until());
  loop_.naps().allow(node_.may_batch());
  loop_.helper_policy().allow(node_.is_mostly_calls());
  return transport_.flush() || worked;
}

Time Agent::prepare_to_sleep() {
  if (incarnation_is_over_ || !debris_.empty()) return Time::min();
  return std::min({node_.next_deadline(), transport_.next_deadline(), broadcast_.next_deadline(),
                   orphans_.next_deadline(), loss_watch_.next_deadline(), stray_pids_.next_deadline(),
                   council_names_.next_deadline(), check_leaving_at_, leave_at_, join_by_, serve_at_,
                   snapshots_ ? snapshots_->next_deadline() : kNever,
                   space_watch_ ? space_watch_->next_deadline() : kNever});
}

void Agent::announce_founding() {
  founding_announced_ = node_.council().status().awaits_founding;
  if (founding_announced_) spdlog::warn(council::kUnfounded);
}

void Agent::on_admitted(PidRange pids, Time lease_end) {
  unserved_ = pids;
  space_watch_.emplace(loop_.clock(), node_, std::bind_front(&Agent::apply_bulletin, this));
  if (ending_ && !(hands_over() && node_.cache().has_unsaved_writes())) return;
  spdlog::info("admitted, with pids {} to {}", pids.first, pids.first + pids.count - 1);
  refusal_.clear();
  lease_end_ = lease_end;
  try_to_serve();
}

// An agent that cannot run programs yet still keeps its shards, its vote and its unsaved pages. Only a
// new one ends for an error that may last, since it has nothing that no other has.
void Agent::try_to_serve() {
  serve_at_ = kNever;
  try {
    serve(*unserved_);
  } catch (const std::exception& error) {
    if (incarnations_ended_ == 0 && !is_shortage(error)) throw;
    os::warn_sparingly(fmt::format("cannot serve programs yet, and will try again: {}", error.what()));
    stop_serving();
    serve_at_ = loop_.clock().now() + kShortageCheck;
    return follow_drain();
  }
  unserved_.reset();
  draining_ = false;  // a drain that an expulsion cut short starts again
  follow_drain();
  if (!ending_) return;
  kill_programs(kStopped);  // it is here only to hand its pages back
  headway_.note();
}

void Agent::serve(PidRange pids) {
  const Settings& settings = node_.map().settings;
  key_spaces_ = std::make_unique<KeySpaces>(node_, *space_watch_, run_dir_);
  snapshots_ = std::make_unique<SnapshotServer>(loop_, node_, *key_spaces_, broadcast_, run_dir_);
  warden::Hooks hooks{
      .on_freeze =
          [this](bool frozen) {
            server_->set_frozen(frozen);
            node_.caller()->set_frozen(frozen);
          },
      .on_programs_gone = std::bind_front(&Agent::on_programs_gone, this),
      .settle =
          [this](KeySpaceId space, std::function<void()> done) {
            server_->when_settled(
                [this, space, done = std::move(done)] { node_.cache().release(space, done); });
          },
      .hold_exit = [this](pid_t pid,
                          std::function<void()> let_go) { server_->hold_exit(pid, std::move(let_go)); },
      .ends_must_wait =
          [this] {
            if (ending_) let_programs_go();
            return server_->holds_exits() || spreader_->guests().has_calls_under_way();
          },
      .find_space =
          [this](pid_t runner, const std::string& name, auto done) {
            key_spaces_->enter(runner, name, spreader_->guests().space_of(runner), std::move(done));
          },
      .runs_guest = [this](pid_t runner) { return spreader_ && spreader_->guests().is_runner(runner); },
      .list_unstarted =
          [this](const std::string& plan) { return spreader_ ? spreader_->list_unstarted(plan) : ""; },
      .await_limits = [this](std::function<void()> done) { space_watch_->when_known(std::move(done)); },
  };
  warden_ = std::make_unique<warden::Warden>(loop_, run_dir_, pids, settings, lease_end_, std::move(hooks));
  const auto space_of = [this](pid_t thread) -> absl::StatusOr<sysv::KeySpaceId> {
    const absl::StatusOr<warden::KeySpace> space = warden_->space_tags().space_of(thread);
    if (!space.ok()) return space.status();
    return space->id;
  };
  server_ = std::make_unique<programs::Server>(
      loop_, *node_.caller(), settings, run_dir_, pids,
      programs::Namespaces{warden_->pid_namespace(), warden_->ipc_namespace(), warden_->node_proc(), space_of,
                           warden_->reaper_pid()});
  devices_ = std::make_unique<devices::Translator>(loop_, *node_.caller(), run_dir_);
  exit_flusher_ = std::make_unique<ExitFlusher>(loop_, *server_);
  server_->set_freeze_probe([this] { return warden_->frozen(); });
  server_->set_device_finder(std::bind_front(&devices::Translator::translate, devices_.get()));
  server_->set_unlister(std::bind_front(&FileSearch::unlist, file_search_.get()));
  server_->set_size_check([this](uint64_t bytes) {
    // Neither what this machine would grant, nor what as many like it could hold, is refused.
    const ClusterMap& map = node_.map();
    const uint64_t copies = map.settings.copies;
    return os::exceeds_memory(bytes / std::max(map.members.size(), copies) * copies);
  });
  server_->set_file_finder(std::bind_front(&FileSearch::ask, file_search_.get()));
  const auto route = [this](const programs::Signal& signal, std::function<void(int)> done) {
    if (SpaceCensus::is_request(signal)) return space_census_.ask(signal, std::move(done));
    if (ProgramSearch::is_request(signal)) return diagnosis_.program_search().ask(signal, done);
    if (spreader_->serve(signal, done)) return;
    if (stray_pids_.is_ambiguous(signal)) return done(ENOTUNIQ);
    remote_kill_.send(signal, std::move(done));
  };
  server_->set_signal_router(route);
  copies_ = std::make_unique<CopiesFolder>(loop_, proc_mirror_, route);
  listings_ =
      std::make_unique<listings::Folder>(loop_, *node_.caller(), run_dir_, space_of, copies_->device());
  pager_.begin(*server_, *node_.caller());
  adviser_ = std::make_unique<profile::Adviser>(loop_, *server_, pager_, node_.cache());
  const auto space_name = [this](sysv::KeySpaceId space) { return warden_->space_tags().name_of(space); };
  profiler_ = std::make_unique<profile::Profiler>(loop_, *server_, pager_, space_name);
  server_->space_times().set_names(space_name);
  const Spreading spreading = spreading_.value_or(is_local_cluster_ ? Spreading::On : Spreading::Off);
  spreader_ =
      std::make_unique<Spreader>(SpreadContext{loop_, node_, *server_, *warden_, run_dir_, is_local_cluster_,
                                               spreading, node_.origin(), lease_end_},
                                 broadcast_);
  process_lister_ = std::make_unique<ProcessLister>(loop_, *warden_, *spreader_);
  apply_bulletin();
}

void Agent::apply_bulletin() {
  if (!server_) return;
  server_->set_limits(std::bind_front(&SpaceWatch::limits, &*space_watch_));
  key_spaces_->publish_limits();
  warden_->pass_pids(space_watch_->restored_pids());
}

void Agent::stop_serving() {
  let_programs_go();
  process_lister_.reset();
  spreader_.reset();
  profiler_.reset();
  adviser_.reset();
  exit_flusher_.reset();
  pager_.end();
  server_.reset();
  devices_.reset();
  listings_.reset();
  copies_.reset();
  snapshots_.reset();
  key_spaces_.reset();
  warden_.reset();
}

void Agent::on_map_changed() {
  const size_t agents = is_local_cluster_ ? std::max<size_t>(node_.map().members.size(), 1) : 1;
  if (is_local_cluster_) loop_.naps().set_agents(agents);
  if (is_local_cluster_) os::SpareCores::agents = static_cast<int>(agents);
  loop_.helper_policy().set_cores(cores_ / agents);
  if (space_watch_) space_watch_->resume();
  drains_.on_map_changed();
  orphans_.on_map_changed();
  loss_watch_.on_map_changed();
  broadcast_.on_map_changed();
  orphaned_guests_.on_map_changed();
  remote_kill_.on_map_changed();
  remote_wake_.on_map_changed();
  if (spreader_) spreader_->on_map_changed();
  follow_drain();
}

void Agent::on_lease_extended(Time lease_end) {
  lease_end_ = std::max(lease_end_, lease_end);
  if (warden_) warden_->extend_lease(lease_end);
}

void Agent::on_expelled(const std::string& reason) {
  spdlog::error("expelled: {}", reason);
  kill_programs("the node was expelled: " + reason);
  let_programs_go();
  incarnation_is_over_ = programs_gone_ || unserved_;
}

void Agent::on_refused(const std::string& reason) {
  spdlog::error("the council refuses this node: {}", reason);
  refusal_ = reason;
}

void Agent::on_removed(const std::string& reason, bool drained) {
  spdlog::log(drained ? spdlog::level::info : spdlog::level::err, "out of the cluster: {}", reason);
  if (drained) std::ofstream(run_dir_ / admin::kDrainedFile).flush();
  ending_ = ending_.value_or(drained ? Ending::Stopped : Ending::Removed);
  kill_programs("the node left the cluster: " + reason);
  let_programs_go();
  removed_ = true;
  incarnation_is_over_ = programs_gone_ || unserved_;
  check_leaving_at_ = Time::min();
}

void Agent::on_peer_message(NodeId from, const Bytes& peer_message) {
  if (peer_message.empty()) return;
  const Bytes body = peer_message.Subcord(1, peer_message.size());
  switch (static_cast<Subject>(peer_message[0])) {
    case Subject::Kill:
      return remote_kill_.on_peer_message(from, body);
    case Subject::OrphanedGuests:
      return orphaned_guests_.on_peer_message(from, body);
    case Subject::Wake:
      return remote_wake_.on_peer_message(from, body);
    case Subject::Spread:
      return spreader_ ? spreader_->on_peer_message(from, body) : Spreader::refuse(node_, from, body);
    case Subject::Broadcast:
      return broadcast_.on_peer_message(from, body);
  }
}

council::Vitals Agent::vitals() const {
  const transport::Transport::Counters network = transport_.counters();
  return {.work = Duration(1s) / CLOCKS_PER_SEC * std::clock(),
          .bytes = network.bytes_sent + network.bytes_received};
}

void Agent::let_programs_go() {
  if (warden_) warden_->let_exits_go();
  if (!server_) return;
  server_->let_exits_go();
  server_->let_calls_go();
}

void Agent::kill_programs(const std::string& why) {
  if (!warden_ || std::exchange(killing_, true)) return;
  spreader_->on_programs_killed();
  warden_->kill_programs(why);
  if (listings_) listings_->let_readers_go();
  if (copies_) copies_->let_readers_go();
}

void Agent::revive_everywhere(pages::SegmentId segment, std::function<void()> done) {
  broadcast_.ask({{"command", "revive"}, {"user", 0}, {"segment", segment}}, kRevivalPatience,
                 [this, ended = incarnations_ended_, done = std::move(done)](const Broadcast::Json&) {
                   if (ended == incarnations_ended_) done();
                 });
}

// A draining node takes no new programs, and leaves once those that it has have ended by themselves.
void Agent::follow_drain() {
  const Member* self = node_.map().find(node_.id());
  if (self == nullptr || std::exchange(draining_, self->draining) == self->draining) return;
  if (!draining_) {
    spdlog::info("the drain is called off");
    if (warden_ && !killing_) warden_->accept_new_programs();
    return;
  }
  spdlog::info("draining: this agent ends when its programs have");
  if (warden_) warden_->refuse_new_programs("the node is draining; use another");
  check_leaving_at_ = Time::min();
}

// A drain tries for as long as it takes, and a stop for as long as bytes move or a shard depends on it.
void Agent::check_leaving(Time now) {
  check_leaving_at_ = kNever;
  if (!ending_ && !draining_) return;
  check_leaving_at_ = now + kLeavingCheck;
  if (warden_ && !warden_->has_programs()) kill_programs("the node has drained");
  if (unserved_ && draining_ && !node_.cache().has_unsaved_writes()) incarnation_is_over_ = true;
  if (!ending_) return;
  if (shutdown_.has_begun() && !shutdown_.advance()) return;
  if (warden_ && warden_->has_killed()) pager().on_programs_killed();
  if (hands_over() && !draining_) node_.council().drain_in_turn(node_.id());
  const uint64_t saves = node_.cache().saves_confirmed();
  if (node_.cache().has_unsaved_writes() && std::exchange(saves_confirmed_, saves) != saves) headway_.note();
  if (must_stay() && !may_give_up()) return;
  if (has_programs()) {
    // Programs that still exist must keep their userfaultfds, which the warden sees to after a crash.
    spdlog::error(
        "killed programs have not ended in {} s, so the agent ends without them, and their unsaved pages are "
        "lost",
        Headway::kPatience.count());
    std::_Exit(1);
  }
  gave_up_ |= must_stay();
  incarnation_is_over_ = programs_gone_ || unserved_;
  if (!warden_) leave_at_ = std::min(leave_at_, now + kFarewell);
}

bool Agent::must_stay() {
  if (has_programs()) return true;
  return hands_over() &&
         (warden_ || node_.cache().has_unsaved_writes() || (has_duties(node_) && !last_copies_.is_alone()));
}

bool Agent::can_drain() const {
  return draining_ || node_.map().staying_without(node_.id()) >= node_.map().settings.fewest_copies();
}

bool Agent::may_give_up() {
  const bool is_saving = warden_ || node_.cache().has_unsaved_writes();
  if (hands_over()) {
    last_copies_.ask();
    if (drains_.awaits_turn(node_.id()) && last_copies_.others_can_serve()) {
      headway_.note();
      stalled_before_stop_ = false;
    }
  }
  const bool has_waited = headway_.stalled() || (stalled_before_stop_ && !is_saving);
  if (!has_waited && (is_saving || can_drain())) return false;
  return !hands_over() || last_copies_.may_end(has_waited);
}

std::string Agent::left_behind() {
  std::vector<std::string> parts;
  if (node_.cache().has_unsaved_writes())
    parts.push_back(fmt::format("unsaved pages, which are lost ({} of them written)",
                                node_.cache().pages_to_hand_back()));
  if (const int copies = copies_on(node_.map(), node_.id());
      copies > 0 && can_drain() && (draining_ || last_copies_.others_can_serve()))
    parts.push_back(
        fmt::format("its copies of {} shards, which are lost if their other holders go too", copies));
  return fmt::format("{}", fmt::join(parts, ", and "));
}

// A node that stays hands its unsaved pages back in its next incarnation. One that leaves must save them now.
void Agent::on_programs_gone(const std::string& why) {
  spdlog::warn("this node's programs are gone: {}", why);
  killing_ = programs_gone_ = true;
  spreader_->on_programs_killed();
  // Saved spaces stay still until every node has killed its programs; check_leaving then ends the
  // incarnation.
  if (snapshots_->keeps_holds()) return;
  const Member* self = node_.map().find(node_.id());
  const bool may_save = hands_over() && self != nullptr && self->incarnation != kNoIncarnation;
  if (!may_save || !(ending_ || draining_)) {
    incarnation_is_over_ = true;
    return;
  }
  server_->when_settled([this] { node_.cache().save_writes([this] { incarnation_is_over_ = true; }); });
}

void Agent::end_incarnation() {
  ++incarnations_ended_;
  stop_serving();
  unserved_.reset();
  serve_at_ = kNever;
  node_.programs_gone();
  space_watch_.reset();
  outside_keys_.forget_calls();
  killing_ = programs_gone_ = incarnation_is_over_ = false;
  if (ending_) check_leaving_at_ = Time::min();
}

}  // namespace keyspan::agent
