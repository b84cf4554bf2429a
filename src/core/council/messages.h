#pragma once

// Everything that participants say to each other. Any message may be lost, repeated or late.

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "council/health/messages.h"
#include "council/raft/raft_messages.h"
#include "model/cluster_map.h"
#include "model/network.h"

namespace keyspan::council {

// A moment in one leader's tenure. A node that echoes it proves that it hears the leader, and that it was
// alive after that moment.
struct LeaderStamp {
  uint64_t tenure = 0;
  Time at;

  KS_FIELDS(tenure, at)
};

struct Application {
  std::string name;
  std::string domain;
  Settings settings;
  NodeId shut_down_as = kNoNode;  // see Identity

  KS_FIELDS(name, domain, settings, shut_down_as)
};

// From every node to the leader, a few times a second. It states all that the node wants.
struct Hello {
  NodeId node = kNoNode;
  ClusterId cluster = 0;  // 0 until it has a map
  MapVersion version = 0;
  Time sent;  // on the node's clock
  LeaderStamp echo;
  Incarnation renew = kNoIncarnation;
  Incarnation ended = kNoIncarnation;  // the last one whose programs are all gone
  bool vacant = false;                 // it runs no programs, and wants an incarnation
  bool retired = false;                // it has drained, and wants no other
  bool stranded = false;  // its leader does not answer: whoever hears the leader may pass this on
  bool witness = false;   // it has held a shard, or had an answer from one
  bool stopping = false;  // its agent stays only to hand over what it holds
  NodeId silent_ward = kNoNode;
  std::optional<Application> application;  // until it has a map

  KS_FIELDS(node, cluster, version, sent, echo, renew, ended, vacant, retired, stranded, witness, stopping,
            silent_ward, application)
};

struct Grant {
  Incarnation incarnation = kNoIncarnation;
  Time from;  // Hello::sent

  KS_FIELDS(incarnation, from)
};

// From the leader: the reply to a Hello, or a call for one.
struct Answer {
  enum class Kind : uint8_t { Plain, Probe, SendMap, Refused, Removed, Expelled };

  Kind kind = Kind::Plain;
  NodeId to = kNoNode;  // none: whoever is at the address
  Term term = 0;
  LeaderStamp stamp;
  ClusterId cluster = 0;
  MapVersion version = 0;
  uint32_t nodes = 0;  // members and applicants
  Voters voters;
  std::optional<Grant> grant;
  std::string reason;

  KS_FIELDS(kind, to, term, stamp, cluster, version, nodes, voters, grant, reason)
};

// What is left of a Hello when its sender wants only to keep its lease.
struct Renewal {
  NodeId node = kNoNode;
  MapVersion version = 0;
  Time echo;  // LeaderStamp::at
  Grant wanted;
  bool witness = false;

  KS_FIELDS(node, version, echo, wanted, witness)
};

// From a node to its lease relay, in place of a Hello.
struct RelayedRenewal {
  Address leader;
  ClusterId cluster = 0;
  uint64_t tenure = 0;
  Renewal renewal;

  KS_FIELDS(leader, cluster, tenure, renewal)
};

// From a lease relay to the leader.
struct Renewals {
  ClusterId cluster = 0;
  uint64_t tenure = 0;
  std::vector<Renewal> renewals;

  KS_FIELDS(cluster, tenure, renewals)
};
inline constexpr size_t kRenewalsPerDatagram = 30;

// From the leader to a lease relay. A renewal that is not granted is answered directly.
struct Grants {
  Answer answer;
  std::vector<std::pair<NodeId, Grant>> grants;

  KS_FIELDS(answer, grants)
};

// From a lease relay to one of its group.
struct RelayedAnswer {
  Address leader;
  Answer answer;
  Duration next_in{};  // when the whole group renews again

  KS_FIELDS(leader, answer, next_in)
};

// The reply to a Hello from a node that does not lead.
struct Redirect {
  Address leader;
  std::optional<Address> via;  // whom to ask instead, if this node has no direct path to the leader

  KS_FIELDS(leader, via)
};

// From a ward to its watcher.
struct Beat {
  NodeId node = kNoNode;
  uint64_t number = 0;
  Time sent;

  KS_FIELDS(node, number, sent)
};

struct ShardEpoch {
  ShardId shard = 0;
  Epoch epoch = 0;

  auto operator<=>(const ShardEpoch&) const = default;
  KS_FIELDS(shard, epoch)
};

// One wish of a node or its operator. The map shows when it is settled.
struct Request {
  enum class Kind : uint8_t {
    Activate,
    AcceptLoss,
    Drain,
    Forget,
    Unreachable,
    NoRoom,
    Head,
    Stop,
    CancelDrain,
    Relieve,
    CancelRelief
  };

  Kind kind = Kind::Activate;
  ShardEpoch shard;
  NodeId node = kNoNode;
  ShardId spare = 0;  // to give in exchange for a head; `shard` itself if there is none

  auto operator<=>(const Request&) const = default;
  KS_FIELDS(kind, shard, node, spare)
};

struct Requests {
  ClusterId cluster = 0;
  NodeId from = kNoNode;
  std::vector<Request> requests;

  KS_FIELDS(cluster, from, requests)
};

// Committed changes to the map, on their way down a tree of members.
struct MapNews {
  ClusterId cluster = 0;
  Bytes whole;                // a ClusterMap, or empty
  std::vector<Bytes> deltas;  // each a Delta
  std::vector<Address> pass_on;
  std::vector<Address> welcome;  // newcomers, who need the recipient's whole map

  KS_FIELDS(cluster, whole, deltas, pass_on, welcome)
};

// A survivor's map, for a recovered council whose log is older.
struct SurvivingMap {
  ClusterMap map;

  KS_FIELDS(map)
};

struct Force {
  Word word = Word::OfTheCouncil;

  KS_FIELDS(word)
};

// An operator's word, passed to the configured addresses, that the cluster is new.
struct Found {
  KS_NO_FIELDS
};

// The reply to a Hello from a node that waits for that word.
struct Unfounded {
  KS_NO_FIELDS
};

// Why there is no leader, in words. The candidate with the newest log tells those that it has canvassed, and
// they tell whoever sends a Hello. It goes no further, so it cannot circle.
struct Obstacle {
  std::string words;
  bool is_first_hand = false;

  KS_FIELDS(words, is_first_hand)
};

// From the leader to a party to a link dispute, over and over: count the members that you connect to.
struct Sounding {
  uint64_t id = 0;

  KS_FIELDS(id)
};

// From that party to a member and back, each way on a new direct connection.
struct Knock {
  uint64_t id = 0;
  bool is_answer = false;
  Bytes padding = path_padding();

  KS_FIELDS(id, is_answer, padding)
};

// The reply to a Sounding: the count so far.
struct Reach {
  uint64_t id = 0;
  NodeId node = kNoNode;
  uint32_t members = 0;

  KS_FIELDS(id, node, members)
};

// From an agent that is stopping, to wherever another may run.
struct RollCall {
  KS_NO_FIELDS
};

// The reply of an agent that is not stopping.
struct Present {
  NodeId node = kNoNode;
  std::string refusal;  // why the council does not admit it, if it has said

  KS_FIELDS(node, refusal)
};

// From the node on which an operator shuts the cluster down, to a member that has not confirmed that. It
// names one agent process, so a late copy cannot end the next at that address.
struct ShutdownOrder {
  NodeId to = kNoNode;
  bool is_saved = false;

  KS_FIELDS(to, is_saved)
};

// From a node to each voter, and back: see Hailer.
struct Hail {
  bool is_answer = false;

  KS_FIELDS(is_answer)
};

// A message between two nodes that have no direct path, on its way through a third.
struct Relayed {
  Address from;
  Address to;
  bool hears_directly = false;  // the sender has lately had a direct message from the recipient
  Bytes message;

  KS_FIELDS(from, to, hears_directly, message)
};

using Message =
    std::variant<VoteRequest, VoteReply, Append, AppendReply, Hello, Answer, Redirect, Beat, Requests,
                 MapNews, SurvivingMap, Force, Relayed, RelayedRenewal, Renewals, Grants, RelayedAnswer,
                 Sounding, Knock, Reach, Found, Unfounded, RollCall, Present, Obstacle, Hail, AppendPiece,
                 ShutdownOrder, Complaint, CheckOrder, Echo, CheckReport>;

}  // namespace keyspan::council
