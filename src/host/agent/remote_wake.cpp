#include "agent/remote_wake.h"

#include <ranges>

#include "agent/peer_messages.h"
#include "base/codec.h"

namespace keyspan::agent {
namespace {

// With a count of 0, it only asks whether there is a sleeper.
struct WakeQuestion {
  uint64_t number = 0;
  pager::Wake wake;

  KS_FIELDS(number, wake)
};

struct WakeAnswer {
  uint64_t number = 0;
  int64_t count = 0;

  KS_FIELDS(number, count)
};

using WakeMessage = std::variant<WakeQuestion, WakeAnswer>;

}  // namespace

void RemoteWake::send(const pager::Wake& wake, const std::vector<Origin>& nodes,
                      std::function<void(int64_t)> done) {
  if (searchs_.size() >= kMaxSearchs) return done(-EAGAIN);
  WakeQuestion question{++last_number_, wake};
  question.wake.count = 0;
  Search& search = searchs_[question.number] = {wake, std::move(done)};
  for (const Origin& other : nodes) {
    if (other.node == node_.id() || node_.map().standing(other) == Standing::Expelled) continue;
    search.unanswered[other.node] = other;
    send_peer_message(node_, other.node, Subject::Wake, encode(WakeMessage(question)));
  }
  advance(question.number);
}

void RemoteWake::on_peer_message(NodeId from, const Bytes& peer_message) {
  const std::optional<WakeMessage> decoded = decode<WakeMessage>(peer_message);
  if (!decoded) return;
  if (const auto* answer = std::get_if<WakeAnswer>(&*decoded))
    return on_answer(answer->number, from, answer->count);
  const auto& question = std::get<WakeQuestion>(*decoded);
  pager_.wake(question.wake, [this, from, number = question.number](int64_t count) {
    send_peer_message(node_, from, Subject::Wake, encode(WakeMessage(WakeAnswer{number, count})));
  });
}

void RemoteWake::on_answer(uint64_t number, NodeId from, int64_t count) {
  const auto found = searchs_.find(number);
  if (found == searchs_.end()) return;
  Search& search = found->second;
  if (const auto asked = search.unanswered.extract(from)) {
    if (count > 0) search.with_sleepers.push_back(asked.mapped());
  } else if (search.waking && search.waking->node == from) {
    search.waking.reset();
    search.woken += count;
    search.wake.count -= static_cast<int32_t>(count);
  }
  advance(number);
}

void RemoteWake::advance(uint64_t number) {
  Search& search = searchs_.at(number);
  const auto stands = [&](const Origin& other, Standing standing) {
    return node_.map().standing(other) == standing;
  };
  const auto is_suspected = [&](const Origin& other) { return stands(other, Standing::Suspected); };
  if (search.waking && !is_suspected(*search.waking)) return;
  search.waking.reset();
  std::erase_if(search.with_sleepers, [&](const Origin& other) { return stands(other, Standing::Expelled); });
  if (search.wake.count > 0 && !search.with_sleepers.empty()) {
    search.waking = search.with_sleepers.front();
    search.with_sleepers.erase(search.with_sleepers.begin());
    send_peer_message(node_, search.waking->node, Subject::Wake,
                      encode(WakeMessage(WakeQuestion{number, search.wake})));
    return advance(number);
  }
  if (search.wake.count > 0 && !std::ranges::all_of(search.unanswered | std::views::values, is_suspected))
    return;
  const std::function<void(int64_t)> done = std::exchange(search.done, nullptr);
  const int64_t woken = search.woken;
  if (search.wake.count <= 0 || search.unanswered.empty()) searchs_.erase(number);
  if (done != nullptr) done(woken);
}

void RemoteWake::on_map_changed() {
  const ClusterMap& map = node_.map();
  std::vector<std::pair<uint64_t, NodeId>> ended;
  for (const auto& [number, search] : searchs_) {
    for (const auto& [node, other] : search.unanswered) {
      if (map.standing(other) == Standing::Expelled) ended.emplace_back(number, node);
    }
    if (search.waking && map.standing(*search.waking) == Standing::Expelled)
      ended.emplace_back(number, search.waking->node);
  }
  for (const auto& [number, node] : ended) on_answer(number, node, 0);
  for (auto next = searchs_.begin(); next != searchs_.end();) {
    const uint64_t number = next->first;
    advance(number);
    next = searchs_.upper_bound(number);
  }
}

}  // namespace keyspan::agent
