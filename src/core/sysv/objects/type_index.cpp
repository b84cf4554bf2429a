#include "sysv/objects/type_index.h"

#include <sys/msg.h>

namespace keyspan::sysv {

bool matches(const Receive& receive, int64_t type) {
  if (receive.type <= 0) return receive.type == 0 || -type >= receive.type;
  return (type == receive.type) != ((receive.flags & MSG_EXCEPT) != 0);
}

void TypeIndex::insert(int64_t type, Ticket message) {
  const std::optional<Ticket> oldest = oldest_of(type);
  by_type_.emplace(type, message);
  if (oldest && *oldest < message) return;
  if (oldest) oldest_.erase({*oldest, type});
  oldest_.emplace(message, type);
}

void TypeIndex::erase(int64_t type, Ticket message) {
  by_type_.erase({type, message});
  if (oldest_.erase({message, type}) == 0) return;
  if (const std::optional<Ticket> next = oldest_of(type)) oldest_.emplace(*next, type);
}

std::optional<Ticket> TypeIndex::select(const Receive& receive, Ticket arrival) const {
  if (by_type_.empty()) return std::nullopt;
  if (receive.type > 0 && (receive.flags & MSG_EXCEPT) == 0) return oldest_of(receive.type);
  if (receive.type < 0) {
    const auto [lowest, message] = *by_type_.begin();
    if (!matches(receive, lowest)) return std::nullopt;
    if (message < arrival) return message;
  }

  // Takes at most three steps, except for a negative type that is matched again after a lapse.
  std::optional<std::pair<Ticket, int64_t>> best;
  for (const auto& [message, type] : oldest_) {
    if (best && (receive.type >= 0 || message > arrival)) break;
    if (matches(receive, type) && (!best || type < best->second)) best = {message, type};
  }
  return best ? std::optional(best->first) : std::nullopt;
}

std::optional<Ticket> TypeIndex::oldest_of(int64_t type) const {
  auto first = by_type_.lower_bound({type, 0});
  return first != by_type_.end() && first->first == type ? std::optional(first->second) : std::nullopt;
}

}  // namespace keyspan::sysv
