#include "agent/shutdown.h"

#include <spdlog/spdlog.h>

#include <fstream>

#include "agent/headway.h"

namespace keyspan::agent {
namespace {

constexpr Duration kRound = 1s;

// Time for a confirmation to arrive, even if it must be sent again.
constexpr Duration kLinger = 2s;

constexpr char kNoteName[] = "shut-down";

// Suspects are told too, since the shutdown ends the council that would clear them.
bool may_answer(const Member& member) { return !member.suspected || member.incarnation != kNoIncarnation; }

}  // namespace

void write_shutdown_note(const std::filesystem::path& data_dir, NodeId node) {
  if (!(std::ofstream(data_dir / kNoteName) << node << '\n' << std::flush))
    spdlog::warn("cannot write {}", (data_dir / kNoteName).string());
}

NodeId read_shutdown_note(const std::filesystem::path& data_dir) {
  NodeId node = kNoNode;
  std::ifstream(data_dir / kNoteName) >> node;
  return node;
}

void Shutdown::order(Broadcast::Reply reply, bool is_saved) {
  is_saved_ |= is_saved;
  operators_.push_back(std::move(reply));
  give_up_at_ = clock_.now() + Headway::kAnswerPatience;
  confirmed_.insert(node_.id());
  obey();
}

void Shutdown::obey() {
  if (has_begun()) return;
  spdlog::warn("an operator is shutting the cluster down");
  ends_at_ = clock_.now() + kLinger;
  stop_();
}

bool Shutdown::advance() {
  if (operators_.empty()) {
    // A silent node may still hear. But a link carries nothing until its peer has answered once.
    for (const NodeId node : silent_) node_.council().order_shutdown(node, is_saved_);
    return clock_.now() >= ends_at_;
  }
  if (!std::exchange(asking_, true))
    broadcast_.ask_those(may_answer, {{"command", "shutdown"}, {"user", 0}, {"is_saved", is_saved_}}, kRound,
                         std::bind_front(&Shutdown::on_answers, this));
  return false;
}

// Members come and go meanwhile, so there may be several rounds.
void Shutdown::on_answers(const Broadcast::Json& answers) {
  asking_ = false;
  for (const Broadcast::Json& answer : answers) confirmed_.insert(answer.value("id", kNoNode));
  std::vector<std::string> silent;
  silent_.clear();
  for (const auto& [node, member] : node_.map().members) {
    if (confirmed_.contains(node)) continue;
    if (may_answer(member) && clock_.now() < give_up_at_) return;
    silent.push_back(member.name);
    silent_.push_back(node);
  }
  std::ranges::sort(silent);
  ends_at_ = clock_.now() + kLinger;  // so it ends last, and the command can wait for it alone
  for (const Broadcast::Reply& reply : std::exchange(operators_, {}))
    reply(
        {{"stopped", confirmed_.size()}, {"silent", silent}, {"knows_nodes", !node_.map().members.empty()}});
}

}  // namespace keyspan::agent
