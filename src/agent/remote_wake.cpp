#include "agent/remote_wake.h"

#include "agent/notes.h"
#include "base/codec.h"

namespace keyspan::agent {
namespace {

// With a count of 0, it only asks whether there is a sleeper.
struct Question {
  uint64_t number = 0;
  pager::Wake wake;

  KS_FIELDS(number, wake)
};

struct Answer {
  uint64_t number = 0;
  int64_t count = 0;

  KS_FIELDS(number, count)
};

using Note = std::variant<Question, Answer>;

}  // namespace

void RemoteWake::send(const pager::Wake& wake, const std::vector<Origin>& nodes,
                      std::function<void(int64_t)> done) {
  if (errands_.size() >= kMaxErrands) return done(-EAGAIN);
  Question question{++last_number_, wake};
  question.wake.count = 0;
  Errand& errand = errands_[question.number] = {wake, std::move(done)};
  for (const Origin& other : nodes) {
    if (other.node == node_.id() || node_.map().standing(other) == Standing::Expelled) continue;
    errand.unanswered[other.node] = other;
    send_note(node_, other.node, Subject::Wake, encode(Note(question)));
  }
  advance(question.number);
}

void RemoteWake::on_note(NodeId from, const Bytes& note) {
  const std::optional<Note> decoded = decode<Note>(note);
  if (!decoded) return;
  if (const auto* answer = std::get_if<Answer>(&*decoded))
    return on_answer(answer->number, from, answer->count);
  const auto& question = std::get<Question>(*decoded);
  pager_.wake(question.wake, [this, from, number = question.number](int64_t count) {
    send_note(node_, from, Subject::Wake, encode(Note(Answer{number, count})));
  });
}

void RemoteWake::on_answer(uint64_t number, NodeId from, int64_t count) {
  const auto found = errands_.find(number);
  if (found == errands_.end()) return;
  Errand& errand = found->second;
  if (const auto asked = errand.unanswered.extract(from)) {
    if (count > 0) errand.with_sleepers.push_back(asked.mapped());
  } else if (errand.waking && errand.waking->node == from) {
    errand.waking.reset();
    errand.woken += count;
    errand.wake.count -= static_cast<int32_t>(count);
  }
  advance(number);
}

void RemoteWake::advance(uint64_t number) {
  Errand& errand = errands_.at(number);
  if (errand.waking) return;
  std::erase_if(errand.with_sleepers,
                [&](const Origin& other) { return node_.map().standing(other) == Standing::Expelled; });
  if (errand.wake.count > 0 && !errand.with_sleepers.empty()) {
    errand.waking = errand.with_sleepers.front();
    errand.with_sleepers.erase(errand.with_sleepers.begin());
    send_note(node_, errand.waking->node, Subject::Wake, encode(Note(Question{number, errand.wake})));
  } else if (errand.wake.count <= 0 || errand.unanswered.empty()) {
    const auto finished = errands_.extract(number);
    finished.mapped().done(finished.mapped().woken);
  }
}

void RemoteWake::on_map_changed() {
  const ClusterMap& map = node_.map();
  std::vector<std::pair<uint64_t, NodeId>> ended;
  for (const auto& [number, errand] : errands_) {
    for (const auto& [node, other] : errand.unanswered) {
      if (map.standing(other) == Standing::Expelled) ended.emplace_back(number, node);
    }
    if (errand.waking && map.standing(*errand.waking) == Standing::Expelled)
      ended.emplace_back(number, errand.waking->node);
  }
  for (const auto& [number, node] : ended) on_answer(number, node, 0);
}

}  // namespace keyspan::agent
