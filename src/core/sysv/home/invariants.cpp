// What holds for a shard's objects and their waiting calls between steps.

#include "base/check.h"
#include "sysv/home/object_table.h"

namespace keyspan::sysv {

template <class Object>
void ObjectTable<Object>::check_invariants(const StepContext& context) const {
  absl::btree_set<std::pair<Origin, CallId>> waiting;
  const auto waits_in_one_place = [&](const Call& call) {
    KS_CHECK(waiting.emplace(call.from, call.id).second);
  };
  recount_.check_invariants(context);

  for (const auto& each : entries_) {
    const Entry& entry = each.second;
    const Header& header = entry.object.header;
    KS_CHECK(!entry.removed && header.id == each.first &&
             slots_.occupant(slots_.slot(header.id)) == header.id);
    if (header.key != IPC_PRIVATE && !closed_.contains(header.space))
      KS_CHECK(registries_.at(header.space).id_of(header.key) == header.id);
    entry.object.check_invariants(context);
    if constexpr (!kIsSegment) entry.object.visit_calls(waits_in_one_place);

    size_t place = 0;
    for (const Task& task : entry.backlog) {
      KS_CHECK(std::holds_alternative<Undo>(task) == (place++ < entry.undos_waiting));
      if (const auto* call = std::get_if<Call>(&task)) waits_in_one_place(*call);
    }
    // Some node's word will move the backlog on.
    bool awaits_word = entry.object.has_offers() || !context.suspects.empty() ||
                       context.spaces.is_still(header.space) ||
                       (entry.undos_waiting > 0 && std::get<Undo>(entry.backlog.front()).deferred);
    if constexpr (kIsSet) awaits_word |= entry.object.doubts() > 0;
    KS_CHECK(entry.backlog.empty() || awaits_word);
  }
}

template void ObjectTable<SemaphoreSet>::check_invariants(const StepContext&) const;
template void ObjectTable<MessageQueue>::check_invariants(const StepContext&) const;
template void ObjectTable<Segment>::check_invariants(const StepContext&) const;

}  // namespace keyspan::sysv
