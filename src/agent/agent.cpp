#include "agent/agent.h"

#include <spdlog/spdlog.h>

namespace keyspan::agent {
namespace {

// Time for the council to hear that the programs are gone, so that their undo need not wait for the lease.
constexpr Duration kFarewell = 50ms;

}  // namespace

Agent::Agent(os::EventLoop& loop, const Config& config, const node::Options& options)
    : loop_(loop),
      run_dir_(config.run_dir),
      transport_(loop, options.identity.address, transport::ClusterKey::read(config.key_file)),
      disk_(loop, config.data_dir),
      pager_(loop, run_dir_),
      node_(options, loop.clock(), transport_, disk_, pager_.memory(), *this) {
  transport_.set_listener(node_);
  pager_.bind(node_.cache());
  spdlog::info("{} listens on {}", options.identity.name, to_string(options.identity.address));
}

Agent::Ending Agent::run() {
  loop_.run(*this);
  return *ending_;
}

void Agent::stop() {
  ending_ = ending_.value_or(Ending::Stopped);
  kill_programs("the node's agent was stopped");
}

bool Agent::poll() {
  if (programs_gone_) end_incarnation();
  if (ending_ && !warden_) {
    leave_at_ = std::min(leave_at_, loop_.clock().now() + kFarewell);
    if (loop_.clock().now() >= leave_at_) loop_.stop();
  }
  const bool worked = node_.poll();
  remote_kill_.poll();
  return transport_.flush() || worked;
}

Time Agent::prepare_to_sleep() {
  if (programs_gone_ || (ending_ && !warden_ && leave_at_ == kNever)) return Time::min();
  return std::min({node_.next_deadline(), transport_.next_deadline(), leave_at_});
}

void Agent::on_admitted(PidRange pids, Time lease_end) {
  if (ending_) return;
  spdlog::info("admitted, with pids {} to {}", pids.first, pids.first + pids.count - 1);
  refusal_.clear();
  const Settings& settings = node_.map().settings;
  warden::Hooks hooks{
      .on_freeze =
          [this](bool frozen) {
            server_->set_frozen(frozen);
            node_.caller()->set_frozen(frozen);
          },
      .on_programs_gone =
          [this](const std::string& why) {
            spdlog::warn("this node's programs are gone: {}", why);
            programs_gone_ = killing_ = true;
          },
      .settle = [this](std::function<void()> done) { server_->when_settled(std::move(done)); },
  };
  warden_ = std::make_unique<warden::Warden>(loop_, run_dir_, pids, settings, lease_end, std::move(hooks));
  server_ = std::make_unique<programs::Server>(
      loop_, *node_.caller(), settings, run_dir_, pids,
      programs::Namespaces{warden_->pid_namespace(), warden_->ipc_namespace()});
  server_->set_signal_router(std::bind_front(&RemoteKill::send, &remote_kill_));
  pager_.begin(*server_, *node_.caller());
}

void Agent::on_lease_extended(Time lease_end) {
  if (warden_) warden_->extend_lease(lease_end);
}

void Agent::on_expelled(const std::string& reason) {
  spdlog::error("expelled: {}", reason);
  kill_programs("the node was expelled: " + reason);
}

void Agent::on_refused(const std::string& reason) {
  spdlog::error("the council refuses this node: {}", reason);
  refusal_ = reason;
}

void Agent::on_removed(const std::string& reason, bool drained) {
  spdlog::log(drained ? spdlog::level::info : spdlog::level::err, "out of the cluster: {}", reason);
  ending_ = ending_.value_or(drained ? Ending::Stopped : Ending::Removed);
  kill_programs("the node left the cluster: " + reason);
}

void Agent::on_note(NodeId from, const Bytes& note) { remote_kill_.on_note(from, note, server_.get()); }

void Agent::kill_programs(const std::string& why) {
  if (warden_ && !std::exchange(killing_, true)) warden_->kill_programs(why);
}

void Agent::end_incarnation() {
  pager_.end();
  server_.reset();
  warden_.reset();
  node_.programs_gone();
  programs_gone_ = killing_ = false;
}

}  // namespace keyspan::agent
