#pragma once

// A node's part in the council: it holds a lease, follows the map, watches its chain partners, and votes
// or leads when its turn comes. Every node runs one.

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "council/raft/storage.h"
#include "model/cluster_map.h"
#include "model/network.h"

namespace keyspan::council {

struct Identity {
  NodeId node = kNoNode;
  Address address;
  std::string name;
  std::string domain;               // empty: the node is a failure domain of its own
  bool first_start = false;         // no cluster has had this council before, so it needs no found()
  NodeId shut_down_as = kNoNode;    // the last agent of this machine that `keyspan shutdown` ended
  bool relieves_slow_nodes = true;  // while it leads
};

// What tells a node that is sick from one that is busy.
struct Vitals {
  Duration work{};      // the agent's processor time so far
  uint64_t bytes = 0;   // sent and received so far
  double fullness = 0;  // of the memory that programs' objects may have
};

struct Voter {
  NodeId node = kNoNode;
  Address address;

  bool operator==(const Voter&) const = default;
  KS_FIELDS(node, address)
};

// Called from within tick(), on_frame() and on_datagram(). It may call the Participant's requests.
class Listener {
 public:
  virtual ~Listener() = default;

  // map() has moved on. Comes before the admission or expulsion that the new map shows.
  virtual void on_map_changed(const MapChange& change) = 0;

  // Programs may run until `deadline`, on this node's clock. It may already have passed.
  virtual void on_admitted(const Origin& origin, PidRange pids, Time deadline) = 0;
  virtual void on_lease_extended(Time deadline) = 0;

  // The incarnation is over. Kill its programs, then call programs_gone().
  virtual void on_expelled(const std::string& reason) = 0;

  // The council will not admit this node for now. It keeps asking. Called once for each new reason.
  virtual void on_refused(const std::string& reason) = 0;

  // The node is out of the map for good: it drained, or was forgotten or replaced, or its cluster was
  // founded anew. Its shard copies are void, and only a new agent (a new NodeId) can join.
  virtual void on_removed(const std::string& reason, bool drained) = 0;

  virtual Vitals vitals() { return {}; }

  // From another node's Participant::order_shutdown.
  virtual void on_shutdown_ordered(bool /*is_saved*/) {}
};

inline constexpr char kUnfounded[] =
    "the cluster waits to be founded; if it is new, and not just out of reach, run `keyspan init`";

struct Status {
  std::optional<Address> leader;  // if it was heard from lately
  std::vector<Voter> voters;
  std::string waiting_for;  // in words, why the node is not admitted or has no council; else empty
  bool awaits_founding = false;
};

class Participant {
 public:
  // `council` is the configured addresses, the same on every node. The references must outlive this.
  Participant(const Identity& identity, std::vector<Address> council, const Settings& settings,
              const Clock& clock, Network& network, Storage& storage, Listener& listener, uint64_t seed);
  ~Participant();
  Participant(const Participant&) = delete;
  Participant& operator=(const Participant&) = delete;

  // A name in the list has a new address, which must not be in the list yet.
  void move_listed_address(const Address& from, const Address& to);

  // Frames of the council's lanes and datagrams of Topic::Council. Malformed ones are dropped.
  void on_frame(const Address& from, const Bytes& frame);
  void on_datagram(const Address& from, const Bytes& datagram);

  // Ask again after every call into the Participant, and after each Storage completion. Cheap.
  Time next_deadline() const;
  void tick();

  // The reference stays valid, and its contents change only just before on_map_changed().
  const ClusterMap& map() const;
  Status status() const;

  // Calls `done`, later, once map() holds all that the council had decided by now, or the incarnation is
  // over.
  void when_map_is_current(std::function<void()> done);

  // The requests below never call the listener, and are repeated until the council has answered.

  // Every member of the shard's move of this epoch has its state: make that chain the active one.
  void activate(ShardId shard, Epoch epoch);

  // This node has no memory for the copy that the move would bring: choose another, if one may have.
  void refuse_copy(ShardId shard, Epoch epoch);

  // Make this node the shard's head, in exchange for `spare`, which it heads. Sent once, and may be refused.
  void ask_for_head(ShardId shard, Epoch epoch, std::optional<ShardId> spare);

  // The programs of the last incarnation that on_admitted() named are all dead. The council expels it, if
  // it has not already, and admits the node again. No on_expelled() follows for it.
  void programs_gone(bool has_unsaved_pages = false);

  // Renew the lease before it is due. Sent once, and not at all if that could add to a leader's strain.
  void renew_soon();

  // Whether most voters have stopped answering. A node that notes its calls finds that out sooner.
  bool is_cut_off() const;
  void note_call();

  // A shard has answered this node, so the loss of all of them can no longer pass for a reboot.
  void note_shard_answer();

  // The agent has been told to stop, and will start no program again.
  void note_stop();

  // The agents that are outside the map, are not stopping, and have lately answered call_roll(). Call that
  // about once a second. It reaches the listed addresses, and those of every member or applicant so far.
  void call_roll();
  std::vector<Address> outsiders() const;

  // No path, direct or relayed, reaches `peer`. The council expels one of the two and moves its shards.
  // Call it again, about once a second, for as long as that lasts.
  void report_unreachable(NodeId peer);

  // An operator's words.

  // A draining node loses its shards. It is removed once its agent has seen Member::draining, let the
  // programs end, saved their pages, and called programs_gone(). If it is expelled first, or has pages
  // left, it is admitted again. The council puts off a drain that would leave too few nodes.
  void drain(NodeId node);
  void drain_in_turn(NodeId node);  // for a stop: once no node of another domain is giving up shards
  void stop_asking_to_drain(NodeId node);
  void cancel_drain(NodeId node);      // too late once the node has left the map
  void forget(NodeId node);            // its memory is gone for good: remove it once it is expelled
  std::vector<ShardId> accept_loss();  // start the lost shards again, empty; returns them

  // Takes a node's shards until further notice, or ends any relief of it. Sent once, and may be refused: see
  // Reliefs.
  void set_relieved(NodeId node, bool is_relieved);

  // The cluster is new. For a few seconds, the configured machines may found it if all their logs are blank.
  // Sent once.
  void found();

  // Sent once, to a member. Unlike a peer message, it needs no answer to an earlier datagram to get there.
  void order_shutdown(NodeId node, bool is_saved);

  // The voters and members that do not answer are gone: go on without them. A node that is no voter takes it
  // that it is itself cut off if half of the unlisted members are silent, unless told `even_in_a_minority`.
  void force_recovery(bool even_in_a_minority = false);

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace keyspan::council
