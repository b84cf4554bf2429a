#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <string>

#include "council/context.h"
#include "council/map/ledger.h"

namespace keyspan::council {

// What a leader knows of a member or an applicant beyond the map. The next leader starts afresh.
struct Contact {
  Address address;
  Time known_since;

  std::optional<Hello> hello;  // the newest that echoed a recent stamp
  Time heard_at = kLongAgo;
  std::optional<Time> doubted_since;  // kept while it is silent
  Duration lag{};                     // how long it was last doubted before it answered
  Time lagged_at = kLongAgo;
  const char* doubt = "";  // why, for the log
  Time probe_at = kLongAgo;
  bool silent = false;
  MapVersion suspected_in = 0;  // unless 0, every map from this one on has it in doubt
  Time suspected_at;

  Time served_at = kLongAgo;  // when a Hello of its was last taken up
  Time leased_at;             // no lease that it holds started later
  bool replaced = false;
  bool forgotten = false;
  Time shunned_until = kLongAgo;
  std::string refusal;

  // Its memory counts as lost.
  bool gone() const { return replaced || forgotten; }
  bool has_map(MapVersion version) const { return hello && hello->version >= version; }
  bool responsive() const { return hello && !silent && !gone(); }
};

// The leader's contacts, and its judgement of who is silent. No node is called silent on another's word:
// a report only makes the leader probe it.
class Roster {
 public:
  Roster(Context& context, const Raft& raft, const Ledger& ledger);

  // Null for a Hello that is late and from a silent node, or that does not show that its sender hears this
  // leader.
  Contact* hear(const Address& from, const Hello& hello);
  void take_report(NodeId watcher, NodeId ward);

  // Follows the map's members. Call it when they change.
  void update();
  // Probes, and passes judgement. Call it on each of the leader's ticks.
  void check();

  // The leader of a crowd reads its messages late. It then judges nobody, and sends only what leases need.
  bool is_behind() const { return context_.now() < behind_until_; }

  size_t count_doubted() const;

  Contact* find(NodeId node);
  absl::btree_map<NodeId, Contact>& contacts() { return contacts_; }
  bool has_member_at(const Address& address) const { return member_at_.contains(address); }

  Answer answer(Answer::Kind kind, NodeId to) const;

 private:
  bool hears_leader(const Hello& hello) const;
  void doubt(NodeId node, const char* why);
  Duration measure_strain(size_t doubted) const;
  void check(NodeId node, Contact& contact);
  void call_configured_addresses();

  Context& context_;
  const Raft& raft_;
  const Ledger& ledger_;
  uint64_t tenure_;
  absl::btree_map<NodeId, Contact> contacts_;
  absl::btree_map<Address, NodeId> member_at_;
  size_t most_contacts_ = 0;
  Duration strain_{};  // added to the time that a doubted node gets to answer
  Time behind_until_ = kLongAgo;
  Time call_at_ = kLongAgo;
};

// The ring of watchers runs through the unsuspected members in order of id. kNoNode if there is no other.
NodeId watcher_of(const ClusterMap& map, NodeId node);
NodeId ward_of(const ClusterMap& map, NodeId node);

}  // namespace keyspan::council
