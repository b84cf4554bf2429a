#include <fmt/format.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/probe.h"
#include "council/raft/raft.h"

namespace keyspan::council {
namespace {

// Each outlasts the gap between two of the messages that renew it.
constexpr Duration kLeaderLoyalty = kElectionTimeout - kBeat;
constexpr Duration kOtherLeaderMemory = 800ms;
constexpr Duration kSurvivorMemory = 3s;
constexpr Duration kRivalMemory = 3s;
constexpr Duration kObstacleMemory = 1500ms;

constexpr Duration kWordWindow = 3s;

constexpr Duration kHeadStart = 2 * kElectionTimeout;
constexpr Duration kAsideTime = 60s;

// Two lineages of one count are two clusters, and only an operator may choose between them.
bool are_rivals(const Lineage& one, const Lineage& other) { return one.count == other.count && one != other; }

}  // namespace

void Raft::note_other_leader(const Address& leader) {
  other_leader_ = leader;
  other_leader_until_ = context_.now() + kOtherLeaderMemory;
}

void Raft::note_survivor() { survivor_until_ = context_.now() + kSurvivorMemory; }

void Raft::allow_founding() { founding_until_ = context_.now() + kWordWindow; }

bool Raft::awaits_founding() const {
  return log_.blank() && heard_only_blanks_ && !context_.self.first_start &&
         context_.now() >= std::max(survivor_until_, other_leader_until_);
}

void Raft::force(std::vector<Address> members, Word word) {
  word_ = context_.now() < forced_until_ ? std::max(word_, word) : word;
  forced_until_ = context_.now() + kWordWindow;
  members_ = std::move(members);
}

void Raft::restart_election_timer() {
  const Duration spread = kElectionTimeout / 2;
  election_at_ = context_.now() + kElectionTimeout + Duration(context_.random() % spread.count());
  if (has_stood_aside()) election_at_ += kHeadStart;
}

void Raft::follow(Term term) {
  if (term != term_) {
    voted_for_ = kNoNode;
    matched_ = acknowledged_ = leader_round_ = 0;
  }
  if (role_ == Role::Leader) restart_election_timer();
  term_ = term;
  role_ = Role::Follower;
  peers_.clear();
  learner_.reset();
}

void Raft::abdicate() {
  follow(term_);
  election_at_ += kHeadStart;
}

void Raft::stand_aside() {
  abdicate();
  aside_until_ = context_.now() + kAsideTime;
}

void Raft::on_election_timeout() {
  if (role_ == Role::Candidate) {
    const bool was_trial = election_.trial;
    count_votes(true);
    if (role_ == Role::Leader || election_.trial != was_trial) return;
    heard_only_blanks_ = std::ranges::all_of(
        election_.replies, [](const auto& each) { return !each.second || each.second->blank(); });
    obstacle_ = describe_obstacle();
    const bool knows = !was_refused() || context_.now() < rival_until_;
    knows_obstacle_until_ = knows && !awaits_founding() ? context_.now() + kObstacleMemory : kLongAgo;
  }
  role_ = Role::Follower;
  restart_election_timer();
  if (context_.now() < other_leader_until_) return;
  election_.word = context_.now() < forced_until_ ? word_ : Word::None;
  if (!is_outsider() || (is_forced() && !members_.empty())) canvass(true);
}

void Raft::canvass(bool trial) {
  if (!trial) {
    follow(term_ + 1);
    voted_for_ = context_.self.node;
    restart_election_timer();
  }
  role_ = Role::Candidate;
  election_.ballot = context_.random();
  election_.trial = trial;
  election_.replies.clear();
  for (const Voter& voter : log_.voters()) election_.replies[voter.address];
  for (const Address& address : context_.configured) election_.replies[address];
  if (is_forced()) {
    for (const Address& address : members_) election_.replies[address];
  }

  const Position last = log_.position(log_.last());
  const VoteRequest request{election_.ballot,   trial, election_.word, term_ + (trial ? 1 : 0),
                            context_.self.node, last};
  election_.replies[context_.self.address] =
      VoteReply{election_.ballot, term_,         context_.self.node, may_lead(last, is_forced()),
                log_.lineage(),   log_.is_copy()};
  for (const auto& [address, reply] : election_.replies) {
    if (!reply) context_.post.send(address, request);
  }
  count_votes(false);
}

bool Raft::may_lead(const Position& candidate, bool forced) const {
  if (log_.blank()) return candidate.lineage.count > 0 || forced || context_.now() >= survivor_until_;
  return candidate >= log_.position(log_.last()) &&
         (!are_rivals(candidate.lineage, log_.lineage()) || forced);
}

bool Raft::should_stand_instead(const VoteRequest& request) const {
  return request.word != Word::None && !may_lead(request.last, true);
}

void Raft::receive(const Address& from, const VoteRequest& request) {
  const Time now = context_.now();
  if (are_rivals(request.last.lineage, log_.lineage())) rival_until_ = now + kRivalMemory;
  const bool led =
      role_ == Role::Leader || now < leader_heard_at_ + kLeaderLoyalty || now < other_leader_until_;
  const bool free_to_vote =
      request.term > term_ || (request.term == term_ && voted_for_ == request.candidate);
  const bool granted = !led && free_to_vote && may_lead(request.last, request.word != Word::None);
  if (granted && !request.trial) {
    follow(request.term);
    voted_for_ = request.candidate;
    restart_election_timer();
  }
  context_.post.send(
      from, VoteReply{request.ballot, term_, context_.self.node, granted, log_.lineage(), log_.is_copy()});
}

void Raft::receive(const Address& from, const VoteReply& reply) {
  if (role_ != Role::Candidate || reply.ballot != election_.ballot) return;
  const auto asked = election_.replies.find(from);
  if (asked == election_.replies.end()) return;
  if (!reply.granted && reply.term > term_) return follow(reply.term);
  asked->second = reply;
  count_votes(false);
}

// A committed entry is on most of the voters' disks, so it survives while fewer than half are blank or
// copies. No running member can vouch for copies, since it may have been cut off while they were replaced.
// A copy will do only for a lone voter that a blank log would let found a council.
//
// But those are the log's own voters, and an inherited one may be another cluster's, such as a trial's.
// Only the list of addresses ties it to this cluster, so a listed machine must have one of the same lineage.
bool Raft::logs_suffice() const {
  const bool takes_copy = context_.self.first_start && election_.replies.size() == 1;
  int balance = 0;
  bool is_vouched_for = !log_.inherited();
  for (const auto& [address, reply] : election_.replies) {
    is_vouched_for |= context_.is_configured(address) && reply && reply->lineage == log_.lineage();
    if (std::ranges::count(log_.voters(), address, &Voter::address) > 0)
      balance += reply && (reply->blank() || (reply->is_copy && !takes_copy)) ? -1 : 1;
  }
  return balance > 0 && is_vouched_for;
}

// The listed machines are the ones that it is told are gone, so it counts only the others.
bool Raft::may_be_cut_off() const {
  if (election_.word != Word::OfTheCouncil || members_.empty() ||
      context_.is_configured(context_.self.address))
    return false;
  const size_t granted = std::ranges::count_if(
      election_.replies, [](const auto& each) { return each.second && each.second->granted; });
  return 2 * granted <= election_.replies.size() - context_.configured.size();
}

std::optional<Mandate> Raft::mandate(bool time_is_up) const {
  size_t granted = 0;
  size_t refused = 0;
  for (const auto& [address, reply] : election_.replies) {
    if (reply) ++(reply->granted ? granted : refused);
  }
  const auto has_granted = [&](const Voter& voter) {
    const auto reply = election_.replies.find(voter.address);
    return reply != election_.replies.end() && reply->second && reply->second->granted &&
           reply->second->voter == voter.node;
  };
  const bool is_voter = !log_.inherited() && has_voter(log_.voters(), context_.self.node);
  if (is_voter && log_.electorate().reached_by_quorum<bool>(has_granted, needed_in_quorum()))
    return Mandate::Majority;

  const bool unanimous = granted == election_.replies.size();
  const bool nothing_lost = log_.blank() ? may_found() && !is_forced() : logs_suffice();
  if (unanimous && nothing_lost) return Mandate::Unanimous;
  if (is_forced() && !may_be_cut_off() && refused == 0 && (unanimous || time_is_up)) return Mandate::Forced;
  return std::nullopt;
}

void Raft::count_votes(bool time_is_up) {
  const std::optional<Mandate> won = mandate(time_is_up);
  if (!won) return;
  if (election_.trial) return canvass(false);
  take_office(*won);
}

void Raft::take_office(Mandate mandate) {
  Entry opening{.term = term_, .mandate = mandate};
  if (mandate != Mandate::Majority) {
    opening.voters.emplace();
    for (const auto& [address, reply] : election_.replies) {
      const bool seated = address == context_.self.address || context_.is_configured(address) ||
                          std::ranges::count(log_.voters(), address, &Voter::address) > 0;
      if (reply && seated) opening.voters->push_back({reply->voter, address});
    }
  }
  if (mandate == Mandate::Forced) KS_PROBE("council: forced recovery");
  if (mandate == Mandate::Unanimous && !log_.blank()) KS_PROBE("council: recovered from the newest log");
  spdlog::info("council: {} leads term {}{}", context_.self.name, term_,
               mandate == Mandate::Majority ? ""
               : mandate == Mandate::Forced ? ", on an operator's word"
               : log_.blank()               ? ", founding the council"
                                            : ", recovering the council from the newest log");
  if (log_.blank() || mandate == Mandate::Forced) {
    log_.start_lineage({log_.lineage().count + 1, context_.random()});
  }
  log_.claim();
  log_.append(std::move(opening));
  role_ = Role::Leader;
  opening_ = log_.last();
  heartbeat_at_ = delivered_at_ = context_.now();
  forced_until_ = kLongAgo;
  obstacle_.clear();
  update_peers();
}

bool Raft::was_refused() const {
  return std::ranges::any_of(election_.replies,
                             [](const auto& each) { return each.second && !each.second->granted; });
}

std::string Raft::describe_obstacle() const {
  std::vector<std::string> silent;
  size_t blank = 0;
  for (const auto& [address, reply] : election_.replies) {
    if (!reply) silent.push_back(to_string(address));
    if (reply && reply->blank()) ++blank;
  }
  if (awaits_founding()) {
    if (silent.empty()) return kUnfounded;
    return fmt::format("{}, but first start the agents at {}", kUnfounded, fmt::join(silent, ", "));
  }
  if (!silent.empty()) {
    return fmt::format(
        "the council waits for {}; start the agents there, or force a recovery if they are gone",
        fmt::join(silent, ", "));
  }
  if (log_.blank() ? blank == election_.replies.size() && context_.now() < survivor_until_
                   : !was_refused() && !logs_suffice()) {
    return "half or more of the council's voters have lost their logs, or have only copies; force a recovery "
           "if no other council runs";
  }
  if (context_.now() < rival_until_) {
    return "the voters' logs are of different clusters, such as two trials; force a recovery if no other "
           "node "
           "runs";
  }
  return "the council is electing a leader";
}

}  // namespace keyspan::council
