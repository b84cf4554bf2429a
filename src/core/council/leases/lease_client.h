#pragma once

#include <absl/container/btree_set.h>

#include <optional>
#include <string>

#include "council/context.h"
#include "council/leases/hailer.h"
#include "council/map/map_copy.h"
#include "council/membership/outsiders.h"

namespace keyspan::council {

// The part of every node that deals with the leader: it joins, holds a lease, follows the map, watches its
// ward and presses its requests.
class LeaseClient {
 public:
  LeaseClient(Context& context, Listener& listener);

  void receive(const Address& from, const Answer& answer);
  void receive(const RelayedAnswer& receipt);
  void receive(const Redirect& redirect);
  void receive(const Beat& beat);
  void receive(const Address& from, const Hail& hail);
  void receive(const MapNews& news);

  void beat_now() { beat_at_ = context_.now(); }
  void step();
  Time next_deadline() const;

  void request(const Request& request);
  void withdraw(const Request& request);
  void programs_gone(bool has_unsaved_pages);
  void leave(const std::string& reason);  // calls the listener
  void renew_soon();
  void note_call() { called_at_ = context_.now(); }
  bool is_cut_off() const { return hailer_.is_cut_off(); }
  void note_shard_answer() { witness_ = true; }
  void note_stop() { stopping_ = true; }
  bool runs_on() const { return !stopping_ && !removed_; }
  const std::string& refusal() const { return refusal_; }
  Outsiders& outsiders() { return outsiders_; }
  void when_map_is_current(std::function<void()> done);

  const ClusterMap& map() const { return copy_.map(); }
  std::optional<Address> leader() const;  // if it was heard lately
  const Voters& voters() const { return voters_; }
  NodeId ward() const { return ward_; }
  NodeId watcher() const { return watcher_; }
  bool is_in_crowd() const { return nodes_ > kCrowd; }
  // The addresses at which a council may be found.
  std::vector<Address> council_addresses() const;
  // Empty once admitted.
  std::string obstacle() const;

 private:
  struct Doubt {
    Time since;
    std::optional<MapVersion> needed;
    std::function<void()> done;
  };

  Duration renewal() const { return renewal_interval(context_.settings.lease); }
  Duration retry() const;
  Duration relay_patience() const;
  bool accept(const Address& from, const Answer& answer);
  bool adopt_leader(const Address& from, const Answer& answer);
  void take_grant(const Grant& grant, MapVersion version);
  void settle_doubts();
  void follow_own_record();
  Incarnation lease_wanted() const;
  bool is_content() const;
  bool has_lease_relay() const;
  void hurry();
  bool ward_is_silent() const;
  void send_relayed();
  void say_hello();
  std::vector<Address> go_betweens();
  void watch();
  void keep_contact();
  bool is_settled(const Request& request) const;
  void send_requests();

  Context& context_;
  Listener& listener_;
  MapCopy copy_;
  Outsiders outsiders_{context_, copy_.map()};
  Time started_;
  Hailer hailer_{context_};
  Time called_at_ = kLongAgo;

  std::optional<Address> leader_;
  std::optional<Address> suggested_;  // as a go-between
  Term leader_term_ = 0;
  LeaderStamp stamp_;
  ClusterId rival_ = 0;  // the last that was reported
  MapVersion leader_version_ = 0;
  size_t nodes_ = 0;  // as the leader counts them
  size_t detours_tried_ = 0;
  NodeId tried_member_ = kNoNode;  // as a go-between; they take turns
  Voters voters_;
  Time answered_at_ = kLongAgo;
  Time hello_sent_at_ = kLongAgo;
  Time hello_at_;
  std::optional<Time> unanswered_since_;  // the first Hello that has had no answer
  bool hurried_ = false;                  // the next Hello has news, or was asked for
  Time direct_at_ = kLongAgo;             // a Hello is due then, though its lease relay serves it well
  Time relayed_at_;
  Time receipt_at_ = kLongAgo;

  Incarnation running_ = kNoIncarnation;  // announced, and its programs are not known to be gone
  Incarnation ended_ = kNoIncarnation;
  bool expelled_ = false;       // running_ is over
  MapVersion expelled_by_ = 0;  // a map that shows so, if only an answer has told of it
  Time deadline_;
  bool retired_ = false;
  bool removed_ = false;
  bool witness_ = false;
  bool stopping_ = false;
  std::string refusal_;

  NodeId watcher_ = kNoNode;
  NodeId ward_ = kNoNode;
  Time ward_heard_at_;
  Time ward_reported_at_ = kLongAgo;
  Time beat_at_;
  uint64_t beats_ = 0;

  std::deque<Doubt> doubts_;
  absl::btree_set<Request> requests_;
  std::vector<Request> unsent_;
  Time resend_at_;
  Time stranded_at_ = kLongAgo;
};

}  // namespace keyspan::council
