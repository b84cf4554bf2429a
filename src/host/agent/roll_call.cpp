#include "agent/roll_call.h"

#include "agent/notes.h"
#include "base/codec.h"

namespace keyspan::agent {
namespace {

struct Note {
  uint64_t number = 0;
  std::optional<std::string> answer;  // none in the question

  KS_FIELDS(number, answer)
};

}  // namespace

void RollCall::ask(Duration patience, std::function<void(const Json&)> done) {
  Round& round = open_[++last_number_];
  round.deadline = clock_.now() + patience;
  round.done = std::move(done);
  for (const auto& [id, member] : node_.map().members) {
    if (member.suspected) continue;
    round.awaited.insert(id);
    send_note(node_, id, Subject::RollCall, encode(Note{last_number_}));
  }
}

void RollCall::on_note(NodeId from, const Bytes& bytes) {
  const std::optional<Note> note = decode<Note>(bytes);
  if (!note) return;
  if (!note->answer)
    return send_note(node_, from, Subject::RollCall, encode(Note{note->number, own_().dump()}));
  const auto round = open_.find(note->number);
  const Member* member = node_.map().find(from);
  if (round == open_.end() || member == nullptr) return;
  Json answer = Json::parse(*note->answer, nullptr, false);
  if (answer.is_object()) round->second.answers[member->name] = std::move(answer);
  round->second.awaited.erase(from);
  if (round->second.awaited.empty()) finish(note->number);
}

Time RollCall::next_deadline() const {
  Time next = kNever;
  for (const auto& [number, round] : open_) next = std::min(next, round.deadline);
  return next;
}

void RollCall::tick() {
  const auto is_late = [&](const auto& entry) { return entry.second.deadline <= clock_.now(); };
  for (auto late = open_.begin(); (late = std::ranges::find_if(open_, is_late)) != open_.end();)
    finish(late->first);
}

void RollCall::finish(uint64_t number) {
  const Round round = std::move(open_.extract(number).mapped());
  round.done(round.answers);
}

}  // namespace keyspan::agent
