#include "sysv/client/get_coalescer.h"

#include <sys/ipc.h>

#include "base/probe.h"

namespace keyspan::sysv {
namespace {

// Whether a repeat of the call gets the same answer, even if the call creates the object.
bool is_repeatable(const Get& get) {
  if (get.key == IPC_PRIVATE) return false;
  const int32_t denied_to_owner = (get.flags >> 3 | get.flags) & ~(get.flags >> 6) & 07;
  return (get.flags & IPC_CREAT) == 0 || ((get.flags & IPC_EXCL) == 0 && denied_to_owner == 0);
}

}  // namespace

std::optional<Invoke> GetCoalescer::join(Invoke invoke) {
  const auto* get = std::get_if<Get>(&invoke.request);
  if (get == nullptr || !is_repeatable(*get)) return invoke;
  const auto [trip, first] = trips_.try_emplace({*get, invoke.subject.credentials});
  if (first) {
    drivers_[invoke.id] = trip;
    return invoke;
  }
  if (trip->second.next) {
    KS_PROBE("sysv: a get shares another's command");
    trip->second.next_riders.push_back(std::move(invoke));
  } else {
    trip->second.next = std::move(invoke);
  }
  return std::nullopt;
}

GetCoalescer::Arrival GetCoalescer::arrive(CallId call) {
  const auto driver = drivers_.extract(call);
  if (!driver) return {};
  Trip& trip = driver.mapped()->second;
  Arrival arrival{std::exchange(trip.riders, std::exchange(trip.next_riders, {})),
                  std::exchange(trip.next, {})};
  if (arrival.next) {
    drivers_[arrival.next->id] = driver.mapped();
  } else {
    trips_.erase(driver.mapped());
  }
  return arrival;
}

}  // namespace keyspan::sysv
