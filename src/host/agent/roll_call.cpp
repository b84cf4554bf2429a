#include "agent/roll_call.h"

#include "agent/notes.h"
#include "base/codec.h"

namespace keyspan::agent {
namespace {

struct Note {
  uint64_t number = 0;
  bool is_answer = false;
  std::string json;

  KS_FIELDS(number, is_answer, json)
};

}  // namespace

void RollCall::ask(const Json& question, Duration patience, Reply done, NodeId only) {
  Round& round = open_[++last_number_];
  round.deadline = clock_.now() + patience;
  round.done = std::move(done);
  for (const auto& [id, member] : node_.map().members) {
    if (member.suspected || (only != kNoNode && id != only)) continue;
    round.awaited.insert(id);
    send_note(node_, id, Subject::RollCall, encode(Note{last_number_, false, question.dump()}));
  }
}

void RollCall::on_note(NodeId from, const Bytes& bytes) {
  const std::optional<Note> note = decode<Note>(bytes);
  if (!note) return;
  if (!note->is_answer) return answer(from, note->number, note->json);
  const auto round = open_.find(note->number);
  const Member* member = node_.map().find(from);
  if (round == open_.end() || member == nullptr) return;
  Json answer = Json::parse(note->json, nullptr, false);
  Json& answers = round->second.answers;
  if (answer.is_object())
    answers[answers.contains(member->name) ? to_string(member->address) : member->name] = std::move(answer);
  round->second.awaited.erase(from);
  if (round->second.awaited.empty()) finish(note->number);
}

void RollCall::answer(NodeId asker, uint64_t number, const std::string& question) {
  const auto reply = [this, asker, number](const Json& answer) {
    const Note note{number, true, answer.dump(-1, ' ', false, Json::error_handler_t::replace)};
    send_note(node_, asker, Subject::RollCall, encode(note));
  };
  try {
    own_(Json::parse(question), reply);
  } catch (const Json::exception&) {
    reply(nullptr);
  }
}

void RollCall::on_map_changed() {
  for (auto& [number, round] : open_) {
    absl::erase_if(round.awaited, [&](NodeId node) {
      const Member* member = node_.map().find(node);
      return member == nullptr || member->incarnation == kNoIncarnation;
    });
    if (round.awaited.empty()) round.deadline = clock_.now();
  }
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
