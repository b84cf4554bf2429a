#pragma once

#include <optional>
#include <vector>

#include "base/bytes.h"
#include "council/participant.h"

namespace keyspan::council {

using Term = uint64_t;
using Index = uint64_t;
using Voters = std::vector<Voter>;

// Names one unbroken history of the log. Founding starts one, and so does a forced recovery, which may
// drop committed entries. Terms and indexes of different lineages cannot be compared.
struct Lineage {
  uint32_t count = 0;  // 0: a blank log
  uint64_t random = 0;

  auto operator<=>(const Lineage&) const = default;
  KS_FIELDS(count, random)
};

struct Position {
  Lineage lineage;
  Term term = 0;
  Index index = 0;

  auto operator<=>(const Position&) const = default;
  KS_FIELDS(lineage, term, index)
};

// How a leader won its term.
enum class Mandate : uint8_t {
  Majority,   // of the voters
  Unanimous,  // of whoever now runs at the voters' addresses: founding, or recovery after restarts
  Forced,     // by an operator
};

struct Entry {
  Term term = 0;
  Mandate mandate = Mandate::Majority;  // of a term's first entry
  std::optional<Voters> voters;
  Bytes change;  // empty in the entries that Raft makes for itself

  KS_FIELDS(term, mandate, voters, change)
};

struct Snapshot {
  Position at;
  Voters voters;
  Bytes state;  // empty at index 0

  KS_FIELDS(at, voters, state)
};

// An operator's word that whoever does not answer is gone.
enum class Word : uint8_t {
  None,
  OfTheCouncil,  // most of the other members must answer, or it may be this side that is cut off
  OfAnyNode,
};

struct VoteRequest {
  uint64_t ballot = 0;
  bool trial = false;  // a pre-vote, which changes nothing
  Word word = Word::None;
  Term term = 0;
  NodeId candidate = kNoNode;
  Position last;

  KS_FIELDS(ballot, trial, word, term, candidate, last)
};

struct VoteReply {
  uint64_t ballot = 0;
  Term term = 0;
  NodeId voter = kNoNode;
  bool granted = false;
  Lineage lineage;       // of the voter's log
  bool is_copy = false;  // likewise

  bool blank() const { return lineage.count == 0; }
  KS_FIELDS(ballot, term, voter, granted, lineage, is_copy)
};

// Without entries, a heartbeat.
struct Append {
  Term term = 0;
  NodeId leader = kNoNode;
  NodeId to = kNoNode;
  uint64_t round = 0;
  Position previous;
  std::optional<Snapshot> snapshot;  // at `previous`
  std::vector<Entry> entries;
  Index commit = 0;
  bool to_learner = false;

  KS_FIELDS(term, leader, to, round, previous, snapshot, entries, commit, to_learner)
};

// See parcel.h.
struct AppendPiece {
  uint64_t parcel = 0;
  uint32_t number = 0;
  uint32_t count = 0;
  Bytes bytes;

  KS_FIELDS(parcel, number, count, bytes)
};

struct AppendReply {
  enum class Result : uint8_t { Matched, Mismatched, NeedsSnapshot };

  Lineage lineage;  // the leader's
  Term term = 0;
  NodeId from = kNoNode;
  uint64_t round = 0;
  Result result = Result::Matched;
  Index matched = 0;  // after a mismatch, the follower's commit index
  Index durable = 0;

  KS_FIELDS(lineage, term, from, round, result, matched, durable)
};

}  // namespace keyspan::council
