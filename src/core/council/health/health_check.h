#pragma once

#include <optional>
#include <vector>

#include "council/context.h"

namespace keyspan::council {

// A node's part in a panel: it times the others, all alike, and measures how hard it works meanwhile.
class HealthCheck {
 public:
  HealthCheck(Context& context, const ClusterMap& map, Listener& listener)
      : context_(context), map_(map), listener_(listener) {}

  void receive(const Address& leader, const CheckOrder& order);
  void receive(const Echo& answer);

  void step();
  Time next_deadline() const { return step_at_; }

 private:
  // The echoes that left together.
  struct Volley {
    size_t round = 0;
    std::array<std::optional<Duration>, kPanelSize> round_trips;
  };

  Timings summarise(size_t place, size_t round) const;
  void finish();

  Context& context_;
  const ClusterMap& map_;
  Listener& listener_;

  Address leader_;
  CheckOrder order_;
  Time began_;   // on the real clock, so that a stall does not stretch the check
  Time due_at_;  // likewise, so that it shows
  Vitals before_;
  Duration lateness_{};
  std::vector<Volley> volleys_;
  std::optional<CheckReport> report_;
  Time step_at_ = kNever;
};

}  // namespace keyspan::council
