#include "council/map/ledger.h"

#include <variant>

#include "base/check.h"
#include "base/codec.h"

namespace keyspan::council {
namespace {

using Change = std::variant<Delta, State>;

constexpr size_t kMaxDeparted = 2048;
constexpr size_t kMaxRecent = 256;
constexpr size_t kMaxRecentBytes = size_t{1} << 20;

template <class T>
T decode_committed(const Bytes& bytes) {
  std::optional<T> value = decode<T>(bytes);
  KS_CHECK(value);
  return std::move(*value);
}

}  // namespace

Bytes as_change(const Delta& delta) { return encode(Change(delta)); }
Bytes as_change(const State& state) { return encode(Change(state)); }

bool Ledger::catch_up(Raft& raft, Time now) {
  const RaftLog& log = raft.log();
  if (log.inherited()) return false;
  const bool was_reset = std::exchange(resets_, raft.resets()) != raft.resets();
  if (was_reset) {
    applied_ = log.first();
    replace(applied_ == 0 ? State() : decode_committed<State>(log.snapshot().state));
  }
  if (applied_ == raft.commit()) return was_reset;
  const Incarnation last_admitted = map().last_incarnation;
  while (applied_ < raft.commit()) apply_entry(log.at(++applied_), now);
  // A recovery waits only for the members that its log names.
  if (map().last_incarnation != last_admitted) raft.outdate_copies();
  if (log.is_long()) raft.compact(applied_, encode(state_));
  return true;
}

void Ledger::apply_entry(const Entry& entry, Time now) {
  state_.recovery = std::max(state_.recovery, entry.mandate);
  if (entry.change.empty()) return;
  auto change = decode_committed<Change>(entry.change);
  if (auto* state = std::get_if<State>(&change)) return replace(std::move(*state));

  const Delta& delta = std::get<Delta>(change);
  apply(delta, state_.map);
  for (const auto& [node, member] : delta.members) {
    if (!member) state_.departed.push_back(node);
    if (state_.departed.size() > kMaxDeparted) state_.departed.pop_front();
  }
  encoded_map_.Clear();
  recent_.push_back({encode(delta), now});
  recent_bytes_ += recent_.back().delta.size();
  while (recent_.size() > kMaxRecent || recent_bytes_ > kMaxRecentBytes) {
    recent_bytes_ -= recent_.front().delta.size();
    recent_.pop_front();
  }
}

void Ledger::replace(State state) {
  state_ = std::move(state);
  encoded_map_.Clear();
  recent_.clear();
  recent_bytes_ = 0;
}

const Bytes& Ledger::encoded_map() {
  if (encoded_map_.empty()) encoded_map_ = encode(state_.map);
  return encoded_map_;
}

std::optional<std::vector<Ledger::Recent>> Ledger::since(MapVersion version) const {
  if (version > map().version || map().version - version > recent_.size()) return std::nullopt;
  return std::vector<Recent>(recent_.end() - static_cast<ptrdiff_t>(map().version - version), recent_.end());
}

}  // namespace keyspan::council
