#include "agent/remote_kill.h"

#include "abi/entry_protocol.h"
#include "abi/state_file.h"
#include "agent/peer_messages.h"
#include "base/codec.h"
#include "spread/agent/spreader.h"

namespace keyspan::agent {
namespace {

struct KillQuestion {
  uint64_t number = 0;
  Incarnation incarnation = kNoIncarnation;  // a later one may give the pid to another process
  Incarnation sender = kNoIncarnation;       // that of the node that asks
  programs::Signal signal;

  KS_FIELDS(number, incarnation, sender, signal)
};

struct KillAnswer {
  uint64_t number = 0;
  int32_t error = 0;
  std::optional<ProcessSnapshot> process;
  bool is_unserved = false;  // the incarnation that was asked is not there
  std::optional<std::vector<int32_t>> children;
  std::optional<Origin> host;  // to ask for them in its place, if the target is a spread worker

  KS_FIELDS(number, error, process, is_unserved, children, host)
};

using KillMessage = std::variant<KillQuestion, KillAnswer>;

bool asks_for_children(const programs::Signal& signal) {
  return signal.mirror && signal.value == warden::kOnlyChildren;
}

}  // namespace

// A pid in nobody's range may be that of a node which this one has not heard of yet.
void RemoteKill::send(const programs::Signal& signal, std::function<void(int)> done) {
  if (unanswered_.size() >= kMaxUnanswered) return done(EAGAIN);
  if (const Member* self = node_.map().find(node_.id());
      asks_for_children(signal) && self != nullptr && self->pids.contains(signal.leader())) {
    const std::optional<Origin> host = spreader_ ? spreader_->host_of(signal.target) : std::nullopt;
    return host ? ask_for_children(*host, signal.target, done) : done(ESRCH);
  }
  if (ask_owner(signal, done)) return;
  node_.council().when_map_is_current([this, signal, done = std::move(done)] {
    if (!server_ || !ask_owner(signal, done)) say_gone(signal.target, done);
  });
}

void RemoteKill::say_gone(int32_t target, std::function<void(int)> done) {
  done(programs::kSignalMissed);  // the sender may be one of the orphans, so its end must not wait for this
  orphans_.when_gone(target, [done = std::move(done)] { done(ESRCH); });
}

void RemoteKill::ask(const Origin& node, const programs::Signal& signal,
                     const std::function<void(int)>& done) {
  unanswered_[++last_number_] = {node, signal.target, done};
  send_peer_message(
      node_, node.node, Subject::Kill,
      encode(KillMessage(KillQuestion{last_number_, node.incarnation, own_incarnation(), signal})));
}

// ESRCH says that the asker's own listing lacks none.
void RemoteKill::ask_for_children(const Origin& host, int32_t worker, const std::function<void(int)>& done) {
  const ClusterMap& map = node_.map();
  if (!map.knows(host)) return done(EAGAIN);
  if (host.node == node_.id() || map.standing(host) == Standing::Expelled) return done(ESRCH);
  ask(host, {.target = worker, .value = warden::kOnlyChildren, .mirror = true}, done);
}

bool RemoteKill::ask_owner(const programs::Signal& signal, const std::function<void(int)>& done) {
  for (const auto& [id, member] : node_.map().members) {
    if (member.incarnation == kNoIncarnation || !member.pids.contains(signal.leader())) continue;
    ask({member.incarnation, id}, signal, done);
    return true;
  }
  return false;
}

void RemoteKill::on_peer_message(NodeId from, const Bytes& peer_message) {
  const std::optional<KillMessage> decoded = decode<KillMessage>(peer_message);
  if (!decoded) return;
  if (const auto* answer = std::get_if<KillAnswer>(&*decoded)) {
    auto entry = unanswered_.extract(answer->number);
    if (!entry) return;
    auto& [target, pid, done] = entry.mapped();
    if (answer->is_unserved)
      return node_.council().when_map_is_current(std::bind_front(&RemoteKill::say_gone, this, pid, done));
    if (answer->host) return ask_for_children(*answer->host, pid, done);
    if (answer->children)
      return mirror_.show_pids(pid, warden::kChildrenEnding, *answer->children, std::move(done));
    return answer->process ? mirror_.show(pid, *answer->process, done) : done(answer->error);
  }
  const auto& question = std::get<KillQuestion>(*decoded);
  auto reply = [this, from, number = question.number](int error,
                                                      std::optional<ProcessSnapshot> process = {}) {
    send_peer_message(node_, from, Subject::Kill,
                      encode(KillMessage(KillAnswer{number, error, std::move(process)})));
  };
  if (!serves(question.incarnation)) {
    return send_peer_message(node_, from, Subject::Kill,
                             encode(KillMessage(KillAnswer{.number = question.number, .is_unserved = true})));
  }
  if (question.signal.finds_node) return reply(0);
  if (!question.signal.mirror)
    return deliver({question.sender, from}, question.incarnation, question.signal, reply);
  if (asks_for_children(question.signal)) {
    const auto tell = [this, from](const KillAnswer& answer) {
      send_peer_message(node_, from, Subject::Kill, encode(KillMessage(answer)));
    };
    if (const std::optional<Origin> host = spreader_->host_of(question.signal.target))
      return tell({.number = question.number, .host = host});
    return mirror_.take_children(
        warden_->node_proc(), question.signal.target,
        [=, this, number = question.number](int error, const std::vector<int32_t>& children) {
          if (!server_ || error != 0) return reply(server_ ? error : ESRCH);
          server_->when_settled([=] { tell({.number = number, .children = children}); });
        });
  }
  mirror_.take(warden_->node_proc(), question.signal.target,
               [this, reply](int error, ProcessSnapshot process) {
                 if (!server_) return reply(ESRCH);
                 if (error != 0) return server_->when_settled([reply, error] { reply(error); });
                 // The answer may be news of a death, so its undo goes first.
                 review_states(std::move(process), [this, reply](ProcessSnapshot reviewed) {
                   server_->when_settled([reply, process = std::move(reviewed)] { reply(0, process); });
                 });
               });
}

Incarnation RemoteKill::own_incarnation() const {
  const Member* self = node_.map().find(node_.id());
  return self != nullptr ? self->incarnation : kNoIncarnation;
}

bool RemoteKill::serves(Incarnation incarnation) const { return server_ && own_incarnation() == incarnation; }

// A link outlives an expulsion, so the sender may long have been declared dead.
void RemoteKill::deliver(const Origin& sender, Incarnation receiver, const programs::Signal& signal,
                         const std::function<void(int)>& done) {
  if (sender.incarnation == kNoIncarnation) return done(ESRCH);
  const programs::SignalRouter route = std::bind_front(&RemoteKill::send, this);
  if (node_.map().standing(sender) == Standing::Trusted) return spreader_->deliver(signal, route, done);
  node_.council().when_map_is_current([=, this] {
    if (!serves(receiver) || node_.map().standing(sender) == Standing::Expelled) return done(ESRCH);
    spreader_->deliver(signal, route, done);
  });
}

void RemoteKill::review_states(ProcessSnapshot process, const std::function<void(ProcessSnapshot)>& done) {
  std::vector<std::pair<size_t, programs::ShownAsleep>> sleeps;
  for (size_t i = 0; i < process.files.size(); ++i) {
    const auto shown = programs::ShownAsleep::find(process.files[i]);
    if (shown && std::string_view(warden::kMirroredFiles[i]).starts_with("stat"))
      sleeps.emplace_back(i, *shown);
  }
  if (sleeps.empty()) return done(std::move(process));
  server_->check_sleep(sleeps.front().second.tid, [=](bool asleep) mutable {
    for (const auto& [file, shown] : sleeps) {
      if (!asleep) shown.show_running(process.files[file]);
    }
    done(std::move(process));
  });
}

void RemoteKill::on_map_changed() {
  const ClusterMap& map = node_.map();
  std::vector<uint64_t> ended;
  for (const auto& [number, signal] : unanswered_) {
    if (map.standing(signal.target) == Standing::Expelled) ended.push_back(number);
  }
  for (const uint64_t number : ended) {
    const Unanswered signal = std::move(unanswered_.extract(number).mapped());
    say_gone(signal.pid, signal.done);
  }
}

}  // namespace keyspan::agent
