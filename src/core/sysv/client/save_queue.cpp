#include "sysv/client/save_queue.h"

#include <algorithm>

#include "sysv/rules.h"

namespace keyspan::sysv {
namespace {

SaveQueue::ObjectName object_of(const Invoke& invoke) {
  const Target target = target_of(invoke.request);
  return {target.kind, target.id};
}

}  // namespace

absl::flat_hash_set<CallId> SaveQueue::calls() const {
  absl::flat_hash_set<CallId> all;
  for (const auto& [object, line] : lines_) {
    for (const Parked& parked : line) all.insert(parked.invoke.id);
  }
  for (const auto& [call, held] : held_) {
    if (held.give) all.insert(call);
  }
  return all;
}

bool SaveQueue::is_in_the_way_of(const Invoke& invoke) const {
  return lines_.contains(object_of(invoke)) && !std::holds_alternative<Get>(invoke.request);
}

SaveQueue::Place SaveQueue::place_of(const Invoke& invoke) { return {object_of(invoke), invoke.id}; }

void SaveQueue::park(Invoke invoke, bool awaits_save) {
  std::deque<Parked>& line = lines_[object_of(invoke)];
  line.push_back({std::move(invoke), !awaits_save});
}

void SaveQueue::remove(CallId call) {
  for (auto& [object, line] : lines_)
    std::erase_if(line, [&](const Parked& parked) { return parked.invoke.id == call; });
}

std::function<void()> SaveQueue::take_result(CallId call) {
  auto held = held_.extract(call);
  return held ? std::move(held.mapped().give) : nullptr;
}

std::vector<std::function<void()>> SaveQueue::take_results_of(UndoList list) {
  std::vector<std::function<void()>> results;
  std::erase_if(held_, [&](const auto& entry) {
    if (entry.second.list == list && entry.second.give) results.push_back(entry.second.give);
    return entry.second.list == list;
  });
  return results;
}

std::vector<Invoke> SaveQueue::on_saved(Place place) {
  std::vector<Invoke> ready;
  const auto found = lines_.find(place.object);
  if (found == lines_.end()) return ready;
  std::deque<Parked>& line = found->second;
  const auto own = std::ranges::find(line, place.call, [](const Parked& parked) { return parked.invoke.id; });
  if (own != line.end()) own->ready = true;
  for (; !line.empty() && line.front().ready; line.pop_front())
    ready.push_back(std::move(line.front().invoke));
  if (line.empty()) lines_.erase(found);
  return ready;
}

// The emptied lines go when their saves are done.
std::vector<Invoke> SaveQueue::take_calls_of(UndoList list) {
  std::vector<Invoke> taken;
  for (auto& [object, line] : lines_) {
    for (Parked& parked : std::exchange(line, {})) {
      if (parked.invoke.subject.undo == list) {
        taken.push_back(std::move(parked.invoke));
      } else {
        line.push_back(std::move(parked));
      }
    }
  }
  return taken;
}

}  // namespace keyspan::sysv
