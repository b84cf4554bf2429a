#include "council/raft/raft.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>

#include "base/check.h"
#include "base/probe.h"

namespace keyspan::council {
namespace {

constexpr Duration kQuorumTimeout = 2 * kElectionTimeout;
constexpr Duration kFrameResend = 300ms;
constexpr int kMaxResendDoublings = 4;
constexpr Duration kPiecesAfter = 1s;  // a new connection and a third node have both been tried by then
constexpr Duration kPiecesMemory = 5s;

}  // namespace

Raft::Raft(Context& context, Storage& storage) : context_(context), log_(storage) {
  term_ = log_.position(log_.last()).term;
  commit_ = log_.first();
  restart_election_timer();
}

Time Raft::next_deadline() const {
  if (log_.write_finished()) return context_.now();
  return role_ == Role::Leader ? heartbeat_at_ : election_at_;
}

void Raft::step() {
  if (role_ != Role::Leader && context_.now() >= election_at_) on_election_timeout();
  log_.flush(context_.now());
  if (role_ == Role::Leader) {
    lead();
  } else if (std::min(log_.durable(), matched_) > acknowledged_) {
    acknowledge(AppendReply::Result::Matched);
  }
}

// Following.

bool Raft::accepts_leader(const Address& from, const Append& append) const {
  const Lineage& theirs = append.previous.lineage;
  if (theirs == log_.lineage() || log_.blank()) return append.term >= term_;
  const bool is_invited = append.to_learner && from == other_leader_ && context_.now() < other_leader_until_;
  return is_invited || log_.inherited() || theirs.count > log_.lineage().count ||
         (append.term == term_ && voted_for_ == append.leader);
}

void Raft::receive(const Address& from, Append append) {
  if (append.to != context_.self.node) return;
  if (!accepts_leader(from, append)) {
    if (append.term < term_) {
      context_.post.send(from, AppendReply{append.previous.lineage, term_, context_.self.node});
    }
    return;
  }
  const std::pair tenure(append.leader, append.term);
  if (std::exchange(tenure_, tenure) != tenure || append.previous.lineage != leader_lineage_) {
    matched_ = acknowledged_ = leader_round_ = 0;
    // No quorum rests on a learner's log. A former voter's may be a branch that a recovery has dropped since,
    // with the same terms and indexes as the leader's.
    if (append.to_learner) log_.disown();
  }
  follow(append.term);
  if (voted_for_ == kNoNode) voted_for_ = append.leader;
  restart_election_timer();
  obstacle_.clear();
  forced_until_ = kLongAgo;
  leader_ = from;
  leader_lineage_ = append.previous.lineage;
  leader_heard_at_ = context_.now();
  leader_round_ = std::max(leader_round_, append.round);

  const AppendReply::Result result = store(append);
  commit_ = std::max(commit_, std::min(append.commit, matched_));
  acknowledge(result);
}

// To Raft, the whole is only an Append that was slow to arrive.
void Raft::receive(const Address& from, AppendPiece piece) {
  if (std::optional<Append> append = parcel_.add(std::move(piece))) receive(from, std::move(*append));
}

AppendReply::Result Raft::store(Append& append) {
  const Position& previous = append.previous;
  const bool usable = !log_.inherited() && previous.lineage == log_.lineage();
  // What lies before the snapshot is committed, and so the same in every log of the lineage.
  const bool matches =
      usable && (previous.index < log_.first() ||
                 (previous.index <= log_.last() && log_.position(previous.index) == previous));
  if (!matches) {
    if (!append.snapshot || append.snapshot->at != previous) {
      return usable ? AppendReply::Result::Mismatched : AppendReply::Result::NeedsSnapshot;
    }
    KS_PROBE("council: snapshot installed");
    log_.reset(std::move(*append.snapshot));
    commit_ = log_.first();
    ++resets_;
  }

  Index index = previous.index;
  for (Entry& entry : append.entries) {
    if (++index <= log_.first()) continue;
    if (index <= log_.last()) {
      if (log_.at(index).term == entry.term) continue;
      KS_PROBE("council: conflicting entries dropped");
      KS_CHECK(index > commit_);
      log_.truncate_after(index - 1);
    }
    log_.append(std::move(entry));
  }
  matched_ = std::max(matched_, index);
  return AppendReply::Result::Matched;
}

void Raft::acknowledge(AppendReply::Result result) {
  acknowledged_ = std::min(log_.durable(), matched_);
  const Index matched = result == AppendReply::Result::Mismatched ? commit_ : matched_;
  context_.post.send(leader_, AppendReply{leader_lineage_, term_, context_.self.node, leader_round_, result,
                                          matched, acknowledged_});
}

// Leading.

template <class Value, class Read>
Value Raft::reached_by_quorum(Value own, Read read) const {
  return log_.electorate().reached_by_quorum<Value>(
      [&](const Voter& voter) {
        return voter.node == context_.self.node ? own : std::invoke(read, peers_.at(voter.node));
      },
      needed_in_quorum());
}

const std::vector<Address>& Raft::needed_in_quorum() const {
  static const std::vector<Address> none;
  return context_.configured_have_retired ? none : context_.configured;
}

uint64_t Raft::confirmed_round() const { return reached_by_quorum(round_, &Peer::round); }

void Raft::lead() {
  const Time now = context_.now();
  const Index stored = reached_by_quorum(log_.durable(), &Peer::durable);
  // Counting copies commits only entries of this term.
  if (stored >= opening_) commit_ = std::max(commit_, stored);
  if (idle() && log_.electorate().is_joint()) finish_swap();

  for (auto& [node, peer] : peers_) replicate(node, peer);
  if (reached_by_quorum(log_.last(), &Peer::matched) == log_.last()) delivered_at_ = now;
  if (now < heartbeat_at_) return;

  if (now - reached_by_quorum(now, &Peer::heard_at) > kQuorumTimeout) {
    KS_PROBE("council: leader lost its quorum");
    spdlog::warn("council: {} stops leading: most voters are silent, or all that `council` lists",
                 context_.self.name);
    return follow(term_);
  }
  ++round_;
  heartbeat_at_ = now + kBeat;
  const bool is_overdue = now - delivered_at_ > (lacks_connections() ? kBeat : kPiecesAfter);
  for (auto& [node, peer] : peers_) {
    context_.post.send(peer.address, append_after(node, std::max(peer.resume, log_.first())));
    if (is_overdue && peer.matched < log_.last() && now - peer.heard_at <= kElectionTimeout)
      send_pieces(node, peer);
  }
}

void Raft::send_pieces(NodeId node, Peer& peer) {
  if (!peer.parcel) peer.parcel.emplace(context_.random(), all_missing(node, peer));
  for (AppendPiece& piece : peer.parcel->next_pieces()) context_.post.send(peer.address, std::move(piece));
  lacks_connections_until_ = context_.now() + kPiecesMemory;
}

Append Raft::all_missing(NodeId node, const Peer& peer) const {
  const bool whole = peer.needs_snapshot || peer.resume < log_.first();
  Append append = append_after(node, whole ? log_.first() : peer.resume);
  if (whole) append.snapshot = log_.snapshot();
  for (Index index = append.previous.index + 1; index <= log_.last(); ++index) {
    append.entries.push_back(log_.at(index));
  }
  return append;
}

Append Raft::append_after(NodeId node, Index previous) const {
  return {.term = term_,
          .leader = context_.self.node,
          .to = node,
          .round = round_,
          .previous = log_.position(previous),
          .commit = commit_,
          .to_learner = learner_ && learner_->node == node};
}

void Raft::replicate(NodeId node, Peer& peer) {
  const Time now = context_.now();
  if (peer.matched == log_.last() || now - peer.heard_at > kElectionTimeout) return;
  if (peer.sent > peer.matched && now < peer.resend_at) return;

  peer.sent = log_.last();
  peer.resend_at = now + kBeat;
  const auto send = peer.frames_unanswered > 0 ? &Post::resend : &Post::send;
  if ((context_.post.*send)(peer.address, all_missing(node, peer)) > kMaxDatagram) {
    peer.resend_at = now + kFrameResend * (1 << std::min(peer.frames_unanswered++, kMaxResendDoublings));
  }
}

void Raft::receive(const Address& /*from*/, const AppendReply& reply) {
  if (role_ != Role::Leader || reply.lineage != log_.lineage()) return;
  const auto found = peers_.find(reply.from);
  if (found == peers_.end() || reply.term < term_) return;
  if (reply.term > term_) return follow(reply.term);
  if (reply.matched > log_.last() || reply.round > round_) return;

  Peer& peer = found->second;
  peer.heard_at = context_.now();
  peer.round = std::max(peer.round, reply.round);
  peer.durable = std::max(peer.durable, reply.durable);
  if (reply.result == AppendReply::Result::Matched) {
    if (reply.matched <= peer.matched) return;
    if (peer.matched == 0) peer.first_round = next_round();
    peer.matched = peer.resume = reply.matched;
    peer.needs_snapshot = false;
    peer.frames_unanswered = 0;
    peer.parcel.reset();
    return;
  }
  // A refusal matters once, and not at all after a match: then it is late, or is of a heartbeat that
  // overtook a snapshot.
  const bool needs_snapshot = reply.result == AppendReply::Result::NeedsSnapshot;
  if (peer.matched > 0 || peer.needs_snapshot || (!needs_snapshot && reply.matched >= peer.resume)) return;
  peer.needs_snapshot = needs_snapshot;
  peer.resume = reply.matched;
  peer.sent = 0;
  peer.frames_unanswered = 0;
  peer.parcel.reset();
}

void Raft::update_peers() {
  Voters wanted = log_.voters();
  if (learner_) wanted.push_back(*learner_);
  absl::erase_if(peers_, [&](const auto& peer) { return !has_voter(wanted, peer.first); });
  for (const Voter& voter : wanted) {
    if (voter.node == context_.self.node) continue;
    peers_.try_emplace(voter.node, Peer{.address = voter.address,
                                        .resume = std::max(log_.last() - 1, log_.first()),
                                        .heard_at = context_.now()});
  }
}

void Raft::propose(Bytes change) {
  KS_CHECK(leads());
  log_.append({.term = term_, .change = std::move(change)});
}

void Raft::set_learner(const std::optional<Voter>& learner) {
  if (learner == learner_) return;
  learner_ = learner;
  update_peers();
}

bool Raft::caught_up(NodeId node) const {
  const Peer& peer = peers_.at(node);
  // Once seated it may stand for the configured addresses, so one of those must have outlasted its arrival.
  return peer.durable > 0 && peer.matched >= commit_ && silence(node) <= 2 * kBeat &&
         confirmed_round() >= peer.first_round;
}

Duration Raft::silence(NodeId node) const {
  return node == context_.self.node ? Duration::zero() : context_.now() - peers_.at(node).heard_at;
}

void Raft::add_voter(const Voter& voter) {
  KS_CHECK(leads() && idle() && !has_voter(log_.voters(), voter.node));
  Voters voters = log_.voters();
  voters.push_back(voter);
  log_.append({.term = term_, .voters = std::move(voters)});
  learner_.reset();
  update_peers();
}

void Raft::swap_voter(NodeId leaving, const Voter& joining) {
  Voters voters = log_.voters();
  KS_CHECK(leads() && idle() && leaving != context_.self.node && !has_voter(voters, joining.node));
  KS_CHECK(std::erase_if(voters, [&](const Voter& voter) { return voter.node == leaving; }) == 1);
  voters.push_back(joining);
  log_.append({.term = term_, .voters = std::move(voters)});
  learner_.reset();
  update_peers();
}

// The leaving voter may have come back and been elected. It then stays for now, as one voter too many.
void Raft::finish_swap() {
  Voters voters = log_.voters();
  const NodeId leaving = log_.electorate().leaving();
  if (leaving == context_.self.node) {
    KS_PROBE("council: a voter was elected as it lost its seat");
  } else {
    std::erase_if(voters, [&](const Voter& voter) { return voter.node == leaving; });
  }
  log_.append({.term = term_, .voters = std::move(voters)});
  update_peers();
}

void Raft::remove_voter(NodeId node) {
  KS_CHECK(leads() && idle() && node != context_.self.node);
  Voters voters = log_.voters();
  std::erase_if(voters, [&](const Voter& voter) { return voter.node == node; });
  log_.append({.term = term_, .voters = std::move(voters)});
  update_peers();
}

}  // namespace keyspan::council
