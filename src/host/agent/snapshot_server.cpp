#include "agent/snapshot_server.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include "admin/part_order.h"
#include "base/codec.h"
#include "os/pidfd.h"
#include "os/unix_socket.h"
#include "os/write_bytes.h"
#include "programs/proc.h"
#include "warden/warden.h"

namespace keyspan::agent {
namespace {

constexpr Duration kClientCheck = 500ms;
constexpr Duration kPidPatience = 10s;  // a silent node is expelled sooner
constexpr Duration kLongestStop = 30s;

}  // namespace

SnapshotServer::SnapshotServer(os::EventLoop& loop, node::Node& node, KeySpaces& spaces, Broadcast& broadcast,
                               std::filesystem::path run_dir)
    : loop_(loop),
      node_(node),
      spaces_(spaces),
      broadcast_(broadcast),
      run_dir_(std::move(run_dir)),
      socket_(os::listen_unix(run_dir_ / admin::kSnapshotsSocket, SOCK_STREAM, 0666)),
      watch_(loop.watch(socket_.get(), EPOLLIN | EPOLLET, [this](uint32_t) { accept_one(); })) {}

Time SnapshotServer::next_deadline() const {
  Time next = must_evict() ? Time::min() : clients_.empty() ? kNever : check_clients_at_;
  for (const auto& [id, client] : clients_) {
    for (const auto& copy : client.copies) next = std::min(next, copy->next_deadline());
  }
  return next;
}

void SnapshotServer::tick() {
  if (!clients_.empty() && loop_.clock().now() >= check_clients_at_) drop_halted_clients();
  if (must_evict()) {
    is_evicting_ = true;
    node::SpaceCopy::evict(node_, [this, alive = std::weak_ptr(self_)] {
      if (!alive.expired()) is_evicting_ = false;
    });
  }
  for (const auto& [id, client] : clients_) {
    for (const auto& copy : client.copies) copy->tick();
  }
}

// ---- Connections ----

void SnapshotServer::accept_one() {
  os::ForeignFd socket(os::Fd(accept4(socket_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC)));
  if (!socket) return;
  watch_.set_events(EPOLLIN | EPOLLET);
  const std::optional<programs::Peer> peer = programs::peer_of(socket.get());
  Turns::Turn turn = peer ? connections_.take(peer->ids.uid) : nullptr;
  if (!turn) return;
  const int on = 1;  // or reading would drop urgent data, with any descriptors that came along
  setsockopt(socket.get(), SOL_SOCKET, SO_OOBINLINE, &on, sizeof on);
  const int room = 1 << 20;  // for a whole piece, which then takes one turn of the loop
  setsockopt(socket.get(), SOL_SOCKET, SO_SNDBUFFORCE, &room, sizeof room);
  const uint64_t id = ++last_client_;
  Client& client = clients_[id];
  client.who = {peer->ids.uid, peer->ids.gid, peer->groups};
  client.pid = peer->ids.pid;
  client.turn = std::move(turn);
  client.socket = std::move(socket);
  client.watch =
      loop_.watch(client.socket.get(), EPOLLIN, std::bind_front(&SnapshotServer::on_ready, this, id));
}

// A hung disk can keep a killed command from closing its socket, and its holds would last as long.
// A saving shutdown that is stopped would keep every job paused. Once it is dropped, keep_holds fails, so it
// stops nothing.
void SnapshotServer::drop_halted_clients() {
  check_clients_at_ = loop_.clock().now() + kClientCheck;
  for (auto& [id, client] : clients_) {
    const auto status = client.freeze ? programs::proc::status(client.pid) : std::nullopt;
    client.stopped_for = status && status->stopped ? client.stopped_for + kClientCheck : Duration();
  }
  std::erase_if(clients_, [](const auto& each) {
    return each.second.stopped_for > kLongestStop || programs::proc::due_signals(each.second.pid).fatal != 0;
  });
}

void SnapshotServer::on_ready(uint64_t id, uint32_t events) {
  Client& client = clients_.at(id);
  const bool lasts = (events & (EPOLLHUP | EPOLLERR)) == 0 && send(client) &&
                     ((events & EPOLLIN) == 0 || receive(id, client));
  lasts ? watch(client) : static_cast<void>(clients_.erase(id));
}

bool SnapshotServer::receive(uint64_t id, Client& client) {
  const std::span<char> wanted = client.request
                                     ? std::span(client.request.get(), client.size)
                                     : std::span(reinterpret_cast<char*>(&client.size), sizeof client.size);
  const long count =
      os::receive_plain(client.socket.get(), &wanted[client.received], wanted.size() - client.received);
  if (count <= 0) return count == -EAGAIN;
  client.received += count;
  if (client.received < wanted.size()) return true;
  client.received = 0;
  if (!client.request) {
    if (client.size == 0 || client.size > admin::kLargestSnapshotMessage) return false;
    client.request = allocate_block(client.size);
    return true;
  }
  const auto request =
      decode<admin::SnapshotRequest>(share(std::exchange(client.request, nullptr), client.size));
  if (request) std::visit([&](const auto& known) { serve(id, known, reply_to_next(id, client)); }, *request);
  return request.has_value();
}

bool SnapshotServer::send(Client& client) {
  while (!client.replies.empty() && client.replies.front()) {
    Bytes& rest = *client.replies.front();
    if (!os::write_some(client.socket.get(), rest)) return errno == EAGAIN;
    if (!rest.empty()) break;
    client.replies.pop_front();
    ++client.answered;
  }
  return true;
}

void SnapshotServer::watch(Client& client) {
  const bool reads = client.replies.size() < admin::kSnapshotWindow;
  const bool writes = !client.replies.empty() && client.replies.front();
  client.watch.set_events((reads ? EPOLLIN : 0U) | (writes ? EPOLLOUT : 0U));
}

// It keeps the turn, so that hanging up gets a user no more requests under way.
SnapshotServer::Reply SnapshotServer::reply_to_next(uint64_t id, Client& client) {
  const uint64_t number = client.answered + client.replies.size();
  client.replies.emplace_back();
  return [self = std::weak_ptr(self_), id, number, turn = client.turn](const admin::SnapshotReply& reply) {
    const auto server = self.lock();
    if (!server || !(*server)->clients_.contains(id)) return;
    Client& asker = (*server)->clients_.at(id);
    Bytes message = encode(reply);
    message.Prepend(encode(static_cast<uint32_t>(message.size())));
    asker.replies.at(number - asker.answered) = std::move(message);
    watch(asker);
  };
}

// ---- Snapshots ----

void SnapshotServer::serve(uint64_t id, const admin::CopySpace& request, const Reply& reply) {
  const sysv::SpaceCall call{sysv::SpaceCall::Verb::Describe, request.name};
  spaces_.ask(clients_.at(id).who, call, [=, this](const sysv::Result& result) {
    if (result.value < 0) return reply({explain(call, result)});
    if (clients_.contains(id))
      copy(clients_.at(id), request, decode<sysv::SpaceRecord>(result.data).value(), reply);
  });
}

void SnapshotServer::copy(Client& client, const admin::CopySpace& request, const sysv::SpaceRecord& space,
                          const Reply& reply) {
  if (client.who.uid != 0 && (request.keeps_still || !client.copies.empty()))
    return reply({"only root may save several spaces at once, or keep one still"});
  for (uint64_t* secret : {&client.last_copy, &client.part_seed})
    os::must(getentropy(secret, sizeof *secret), "cannot get random bytes");
  const auto done = [this, secret = client.last_copy, seed = client.part_seed, name = space.name,
                     reply](const absl::StatusOr<node::SpaceCopy::Outcome>& outcome) {
    if (!outcome.ok())
      return reply(
          {fmt::format("cannot save the space {:?}: {}", name, std::string(outcome.status().message()))});
    admin::SnapshotReply copied{
        .id = secret, .pause_ms = static_cast<uint32_t>(outcome->pause / 1ms), .part_seed = seed};
    const sysv::SpaceRecord& then = outcome->space;
    copied.records.emplace_back(snapshot::Space{then.name, sysv::salt_of(then.id), then.owner,
                                                then.guests.users, then.guests.groups, then.overrides});
    for (const node::SpaceCopy::Share& share : outcome->shares) {
      const Chain& chain = node_.map().shards.at(share.shard).chain;
      copied.shares.push_back({share.shard, chain.empty() ? kNoNode : chain.back(), share.pieces,
                               share.pages * pages::kPageSize});
    }
    const auto add_pids = [copied, reply](const Broadcast::Json& answers) {
      snapshot::LastPids last;
      for (const Broadcast::Json& answer : answers) last.pids.push_back(answer.value("pid", 0U));
      admin::SnapshotReply whole = copied;
      whole.records.emplace_back(std::move(last));
      reply(whole);
    };
    broadcast_.ask_suspects_too({{"command", "last-pid"}, {"user", 0}}, kPidPatience, add_pids);
  };
  sysv::Credentials who = client.who;
  who.space = space.id;
  const auto gate = [this](const std::set<pages::SegmentId>& segments, Duration time,
                           std::function<void()> next) {
    broadcast_.ask({{"command", "close-gate"}, {"user", 0}, {"segments", segments}, {"ms", time / 1ms}},
                   time / 4, [next = std::move(next)](const Broadcast::Json&) { next(); });
  };
  client.copies.push_back(std::make_unique<node::SpaceCopy>(
      node_, loop_.clock(), client.last_copy, who,
      node::SpaceCopy::Options{request.unlocked, request.keeps_still, request.scope, gate},
      request.patience_s * 1s, done));
}

void SnapshotServer::serve(uint64_t /*id*/, const admin::ReadPiece& request, const Reply& reply) {
  if (request.shard >= node_.map().settings.shard_count()) return reply({"there is no such shard"});
  node::SpaceCopy::read(node_, request.id, request.shard, request.piece,
                        [reply](node::SpaceCopy::Records records) {
                          if (records) return reply({.records = std::move(*records)});
                          reply(
                              {"the cluster has dropped its copy of the space: memory ran short and jobs "
                               "come first, a shard was "
                               "lost, or the space was removed"});
                        });
}

void SnapshotServer::serve(uint64_t id, const admin::Delegate& request, const Reply& reply) {
  Client& client = clients_.at(id);
  const sysv::Credentials& who = client.who;
  if (client.copies.empty()) return reply({"no space has been copied"});
  const auto delegation = std::make_shared<Delegation>(reply);
  client.delegation = delegation;
  for (const auto& [node, member] : node_.map().members) {
    if (member.suspected || !request.jobs.contains(node)) continue;
    const std::optional<admin::PartOrder> order = admin::order_for(
        node, request, client.last_copy, client.part_seed, node_.map().settings.shard_count());
    if (!order) continue;
    const auto hear = [delegation, node = node](const Broadcast::Json& answers) {
      if (!answers.empty() && answers.front().value("written", false)) delegation->writers.push_back(node);
    };
    broadcast_.ask({{"command", admin::kWritePartCommand},
                    {"user", who.uid},
                    {"group", who.gid},
                    {"groups", who.groups},
                    {"job", *order}},
                   24h, hear, node);
  }
}

void SnapshotServer::serve(uint64_t id, const admin::Recall& /*request*/, const Reply& reply) {
  if (const auto delegation = clients_.at(id).delegation.lock()) delegation->answer();
  reply({});
}

void SnapshotServer::serve(uint64_t id, const admin::FreezeSpaces& /*request*/, const Reply& reply) {
  Client& client = clients_.at(id);
  if (client.who.uid != 0 || client.freeze) return reply({"only root may freeze the spaces, and only once"});
  client.freeze = spaces_.freeze(
      id, [reply](const sysv::Result& result) { reply({result.value < 0 ? explain({}, result) : ""}); });
}

bool SnapshotServer::keep_holds(SnapshotId last_copy) {
  for (auto& [id, client] : clients_) {
    if (!client.freeze || client.last_copy != last_copy) continue;
    kept_.emplace_back(std::exchange(client.copies, {}), std::exchange(client.freeze, nullptr));
    return true;
  }
  return false;
}

bool SnapshotServer::saves_for_shutdown() const {
  return std::ranges::any_of(clients_, [](const auto& each) { return each.second.freeze != nullptr; });
}

// A process of its own does it, which takes the user's rights, and which a hung disk can hold up harmlessly.
void SnapshotServer::write_part(const Broadcast::Json& question, const Broadcast::Reply& reply) try {
  Turns::Turn turn = parts_.take(question.at("user"));
  if (!turn) return reply(Broadcast::Json::object());
  const os::Fd input(os::must(memfd_create("keyspan-part", MFD_CLOEXEC), "cannot make a file"));
  const std::string text = question.dump();
  os::must(pwrite(input.get(), text.data(), text.size(), 0), "cannot write a file");
  std::array<std::string, 5> words{warden::shim_path().parent_path().parent_path() / "bin/keyspan", "space",
                                   admin::kWritePartCommand, "--run-dir", run_dir_};
  std::array<char*, 6> pointers{};
  std::ranges::transform(words, pointers.begin(), [](std::string& word) { return word.data(); });
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, input.get(), STDIN_FILENO);
  posix_spawn_file_actions_addopen(&actions, STDERR_FILENO, "/dev/null", O_WRONLY, 0);
  pid_t pid = 0;
  const int error = posix_spawn(&pid, pointers[0], &actions, nullptr, pointers.data(), &pointers.back());
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) throw std::system_error(error, std::generic_category(), words[0]);
  Writer writer{std::move(turn), os::Fd(os::must(os::open_pidfd(pid), "cannot open a pidfd"))};
  writer.watch = loop_.watch(writer.pidfd.get(), EPOLLIN, [this, pid, reply](uint32_t) {
    int status = -1;
    waitpid(pid, &status, WNOHANG);
    if (status != 0) os::warn_sparingly("cannot write a part of a snapshot here, so its command will");
    reply({{"written", status == 0}});
    writers_.erase(pid_t{pid});
  });
  writers_[pid] = std::move(writer);
} catch (const std::system_error& error) {
  os::warn_sparingly(fmt::format("cannot write a part of a snapshot: {}", error.what()));
  reply(Broadcast::Json::object());
}

// ---- Restores ----

Restoration& SnapshotServer::restoration_of(uint64_t id) {
  Client& client = clients_.at(id);
  if (!client.restoration)
    client.restoration = std::make_shared<Restoration>(node_, spaces_, client.who, id, self_);
  return *client.restoration;
}

void SnapshotServer::serve(uint64_t id, const admin::Restore& request, const Reply& reply) {
  restoration_of(id).add(request, reply);
}

void SnapshotServer::serve(uint64_t id, const admin::Commit& /*request*/, const Reply& reply) {
  restoration_of(id).commit(reply);
}

}  // namespace keyspan::agent
