#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <string>

#include "council/context.h"
#include "council/raft/parcel.h"
#include "council/raft/raft_log.h"

namespace keyspan::council {

// Raft with pre-vote, check-quorum, a no-op on election, snapshots, one-at-a-time membership changes, and
// joint consensus to swap one voter for another.
//
// A voter is one life of an agent. To found a council, or to recover one whose majority has restarted, a
// candidate needs the vote of whoever now runs at *every* voter's address. Each compares the candidate's
// log with its own, so the newest log of all wins, and the votes fence off every older leader.
//
// That election also needs every *configured* address, and every quorum holds a voter at one of them. So the
// two always meet, whatever the disks say, and no faults give one list of addresses two working councils.
// Only an operator can free a council of the configured machines, by retiring them or declaring them gone.
// They may then return empty, so blank logs found a council only on an operator's word.
//
// Elections are in raft_election.cpp, replication in raft.cpp.
class Raft {
 public:
  Raft(Context& context, Storage& storage);

  void receive(const Address& from, const VoteRequest& request);
  void receive(const Address& from, const VoteReply& reply);
  void receive(const Address& from, Append append);
  void receive(const Address& from, AppendPiece piece);
  void receive(const Address& from, const AppendReply& reply);

  // Does whatever is due. Call it after every input.
  void step();
  Time next_deadline() const;

  // A council that works without this node was heard: neither start nor support another.
  void note_other_leader(const Address& leader);
  // A member of a running cluster was heard: do not found a new one.
  void note_survivor();
  // For a few seconds, this node may found a council.
  void allow_founding();
  // It is at a configured address, and neither it nor any node that it hears knows of a cluster.
  bool awaits_founding() const;
  // For a few seconds, an election needs only the votes of those who answer. It asks all `members`, since any
  // may once have been a voter. A node at no configured address needs most of them, unless the word is of any
  // node.
  void force(std::vector<Address> members, Word word);
  // The candidate has an operator's word and an older log, so the word should pass to this node.
  bool should_stand_instead(const VoteRequest& request) const;

  const RaftLog& log() const { return log_; }
  Index commit() const { return commit_; }
  uint64_t resets() const { return resets_; }  // counts the times that a snapshot replaced the log
  void compact(Index index, Bytes state) { log_.compact(index, std::move(state)); }
  void outdate_copies() { log_.outdate_copies(); }
  Term term() const { return term_; }
  bool follows(const Address& leader) const { return role_ == Role::Follower && leader_ == leader; }

  // Why the last election failed, in words.
  const std::string& obstacle() const { return obstacle_; }

  // Whether that was lately, and no voter had a newer log. Only the newest names the machines that are
  // needed.
  bool knows_obstacle() const { return !obstacle_.empty() && context_.now() < knows_obstacle_until_; }

  // Leads, and has committed an entry of its own term. The rest of the interface requires this.
  bool leads() const { return role_ == Role::Leader && commit_ >= opening_; }

  // Everything in the log is committed.
  bool idle() const { return commit_ == log_.last(); }
  void propose(Bytes change);

  // A commit has lately waited so long for a connection that its entries went by datagram.
  bool lacks_connections() const { return context_.now() < lacks_connections_until_; }

  // Once confirmed_round() has reached what next_round() returned, this node still led after that call.
  uint64_t next_round() const { return round_ + 1; }
  uint64_t confirmed_round() const;

  // One node at a time may be sent the log ahead of becoming a voter.
  void set_learner(const std::optional<Voter>& learner);
  bool caught_up(NodeId node) const;
  Duration silence(NodeId node) const;

  // These require idle().
  void add_voter(const Voter& voter);
  void remove_voter(NodeId node);
  void swap_voter(NodeId leaving, const Voter& joining);

  void abdicate();
  // Abdicates, and for a while gives the other voters a head start in every election.
  void stand_aside();
  bool has_stood_aside() const { return context_.now() < aside_until_; }

 private:
  enum class Role : uint8_t { Follower, Candidate, Leader };

  struct Election {
    uint64_t ballot = 0;
    bool trial = true;
    Word word = Word::None;
    absl::btree_map<Address, std::optional<VoteReply>> replies;
  };

  struct Peer {
    Address address;
    Index matched = 0;
    Index durable = 0;
    Index sent = 0;    // the last entry in flight
    Index resume = 0;  // the next entries follow this one
    bool needs_snapshot = false;
    Time resend_at;
    int frames_unanswered = 0;
    std::optional<OutParcel> parcel;  // once a commit is overdue
    uint64_t round = 0;
    uint64_t first_round = 0;  // the first to begin after it took up this log
    Time heard_at;
  };

  template <class Value, class Read>
  Value reached_by_quorum(Value own, Read read) const;

  const std::vector<Address>& needed_in_quorum() const;

  void follow(Term term);
  void restart_election_timer();
  void on_election_timeout();
  void canvass(bool trial);
  void count_votes(bool time_is_up);
  std::optional<Mandate> mandate(bool time_is_up) const;
  bool was_refused() const;
  std::string describe_obstacle() const;
  bool is_outsider() const { return log_.blank() && !context_.is_configured(context_.self.address); }
  bool is_forced() const { return election_.word != Word::None; }
  bool may_found() const { return context_.self.first_start || context_.now() < founding_until_; }
  bool may_be_cut_off() const;
  bool logs_suffice() const;
  bool may_lead(const Position& candidate, bool forced) const;
  void take_office(Mandate mandate);

  bool accepts_leader(const Address& from, const Append& append) const;
  AppendReply::Result store(Append& append);
  void acknowledge(AppendReply::Result result);

  void lead();
  void finish_swap();
  void update_peers();
  void replicate(NodeId node, Peer& peer);
  void send_pieces(NodeId node, Peer& peer);
  Append all_missing(NodeId node, const Peer& peer) const;
  Append append_after(NodeId node, Index previous) const;

  Context& context_;
  RaftLog log_;
  Role role_ = Role::Follower;
  Term term_ = 0;
  NodeId voted_for_ = kNoNode;
  Index commit_ = 0;
  uint64_t resets_ = 0;

  Time election_at_;
  Address other_leader_;
  Time other_leader_until_ = kLongAgo;
  Time survivor_until_ = kLongAgo;
  Time rival_until_ = kLongAgo;
  Time founding_until_ = kLongAgo;
  Time forced_until_ = kLongAgo;
  std::vector<Address> members_;  // as of the last force()
  Word word_ = Word::None;        // likewise
  Time aside_until_ = kLongAgo;
  Election election_;
  std::string obstacle_;
  Time knows_obstacle_until_ = kLongAgo;
  bool heard_only_blanks_ = false;  // in the last election

  // As a follower.
  Address leader_;
  std::pair<NodeId, Term> tenure_;  // a recovery from old logs can use a term again, but not a node's id
  Lineage leader_lineage_;
  Time leader_heard_at_ = kLongAgo;
  uint64_t leader_round_ = 0;
  Index matched_ = 0;       // the log is this leader's up to here
  Index acknowledged_ = 0;  // as durable
  InParcel parcel_;

  // As the leader.
  absl::btree_map<NodeId, Peer> peers_;
  std::optional<Voter> learner_;
  Index opening_ = 0;
  uint64_t round_ = 0;
  Time heartbeat_at_;
  Time delivered_at_;  // when a quorum last had the whole log
  Time lacks_connections_until_ = kLongAgo;
};

}  // namespace keyspan::council
