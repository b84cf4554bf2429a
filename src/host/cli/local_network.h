#pragma once

// A local cluster's network namespace, and the faults that can be put in it. Packets are dropped as they
// arrive, so that the sender sees silence and not an error.

#include <sys/types.h>

#include <string>
#include <vector>

#include "cli/weather.h"

namespace keyspan::cli {

// Moves the caller into a new network namespace with loopback up. Returns an idle process that keeps it.
pid_t make_network();

// The rest act on the caller's network namespace, and take IP addresses.

// Starts a process that gives the network that weather for as long as it lives, and returns its pid.
pid_t make_weather(const Weather& weather);

// No packet reaches or leaves the address. heal_cuts() does not undo it.
void set_unplugged(const std::string& address, bool unplugged);

// Drops what any of `senders` sends to any of `receivers` but itself.
void cut(const std::vector<std::string>& senders, const std::vector<std::string>& receivers, bool both_ways);

void heal_cuts();

}  // namespace keyspan::cli
