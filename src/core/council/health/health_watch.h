#pragma once

#include <array>
#include <optional>

#include "council/leases/lease_client.h"

namespace keyspan::council {

// Every node's watch on the path from its ward. Beats that are lost or late show a fault at either end, and
// an echo each second shows a long path. It only complains, so it may err.
class HealthWatch {
 public:
  HealthWatch(Context& context, const LeaseClient& lease_client, Listener& listener)
      : context_(context), lease_client_(lease_client), listener_(listener) {}

  void receive(const Beat& beat);
  void receive(const Echo& answer);

  // Call it at least once a beat.
  void step();

 private:
  enum Place : uint8_t { Ward, Watcher };

  void send_echo(Place place, NodeId node);
  void add_mark();
  bool is_relieved(NodeId node) const;

  Context& context_;
  const LeaseClient& lease_client_;
  Listener& listener_;

  std::optional<Beat> last_beat_;
  Duration least_transit_{};  // from the ward's clock to this node's
  std::array<Duration, 2> round_trips_{};
  Time step_at_ = context_.now() + 1s;
  Time marked_at_ = kLongAgo;
  Time forgiven_at_ = kLongAgo;  // each mark puts this further off
  Time complained_at_ = kLongAgo;
  Duration pause_{};  // after that complaint
};

}  // namespace keyspan::council
