#include "agent/broadcast.h"

#include "agent/peer_messages.h"
#include "base/codec.h"

namespace keyspan::agent {
namespace {

struct PeerMessage {
  uint64_t number = 0;
  bool is_answer = false;
  std::string json;

  KS_FIELDS(number, is_answer, json)
};

}  // namespace

void Broadcast::ask(const Json& question, Duration patience, Reply done, NodeId only) {
  ask_those([](const Member& member) { return !member.suspected; }, question, patience, std::move(done),
            only);
}

void Broadcast::ask_suspects_too(const Json& question, Duration patience, Reply done, NodeId only) {
  ask_those([](const Member& member) { return member.incarnation != kNoIncarnation; }, question, patience,
            std::move(done), only);
}

void Broadcast::ask_those(bool (*is_asked)(const Member&), const Json& question, Duration patience,
                          Reply done, NodeId only) {
  Round& round = open_[++last_number_];
  round.deadline = clock_.now() + patience;
  round.done = std::move(done);
  for (const auto& [id, member] : node_.map().members) {
    if (!is_asked(member) || (only != kNoNode && id != only)) continue;
    round.awaited.emplace(id, member.incarnation);
    send_peer_message(node_, id, Subject::Broadcast,
                      encode(PeerMessage{last_number_, false, question.dump()}));
  }
}

void Broadcast::on_peer_message(NodeId from, const Bytes& bytes) {
  const std::optional<PeerMessage> peer_message = decode<PeerMessage>(bytes);
  if (!peer_message) return;
  if (!peer_message->is_answer) return answer(from, peer_message->number, peer_message->json);
  const auto round = open_.find(peer_message->number);
  const Member* member = node_.map().find(from);
  if (round == open_.end() || member == nullptr) return;
  Json answer = Json::parse(peer_message->json, nullptr, false);
  Json& answers = round->second.answers;
  if (answer.is_object())
    answers[answers.contains(member->name) ? to_string(member->address) : member->name] = std::move(answer);
  round->second.awaited.erase(from);
  if (round->second.awaited.empty()) finish(peer_message->number);
}

void Broadcast::answer(NodeId asker, uint64_t number, const std::string& question) {
  const auto reply = [this, asker, number](const Json& answer) {
    const PeerMessage peer_message{number, true, answer.dump(-1, ' ', false, Json::error_handler_t::replace)};
    send_peer_message(node_, asker, Subject::Broadcast, encode(peer_message));
  };
  try {
    own_(Json::parse(question), reply);
  } catch (const Json::exception&) {
    reply(nullptr);
  }
}

void Broadcast::on_map_changed() {
  for (auto& [number, round] : open_) {
    absl::erase_if(round.awaited, [&](const auto& asked) {
      const Member* member = node_.map().find(asked.first);
      return member == nullptr || member->incarnation == kNoIncarnation ||
             member->incarnation != asked.second;
    });
    if (round.awaited.empty()) round.deadline = clock_.now();
  }
}

Time Broadcast::next_deadline() const {
  Time next = kNever;
  for (const auto& [number, round] : open_) next = std::min(next, round.deadline);
  return next;
}

void Broadcast::tick() {
  const auto is_late = [&](const auto& entry) { return entry.second.deadline <= clock_.now(); };
  for (auto late = open_.begin(); (late = std::ranges::find_if(open_, is_late)) != open_.end();)
    finish(late->first);
}

void Broadcast::finish(uint64_t number) {
  const Round round = std::move(open_.extract(number).mapped());
  round.done(round.answers);
}

}  // namespace keyspan::agent
