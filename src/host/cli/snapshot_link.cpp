#include "cli/snapshot_link.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/socket.h>

#include <csignal>

#include "base/blocks.h"
#include "base/codec.h"
#include "cli/admin_client.h"
#include "os/unix_socket.h"
#include "os/write_bytes.h"

namespace keyspan::cli {
namespace {

constexpr char kHungUp[] =
    "the agent hung up: its node stopped serving, or you have too many snapshots under way; see `keyspan "
    "status`";

}  // namespace

SnapshotLink::SnapshotLink(const std::filesystem::path& run_dir, uint32_t patience_s)
    : run_dir_(run_dir),
      patience_(patience_s * 1s),
      socket_(os::connect_unix(run_dir / admin::kSnapshotsSocket, SOCK_STREAM)) {
  if (!socket_)
    throw std::runtime_error(
        fmt::format("no agent is serving at {:?}; see `keyspan status`", run_dir.string()));
  os::must(fcntl(socket_.get(), F_SETFL, O_NONBLOCK), "cannot set up a socket");
  std::signal(SIGPIPE, SIG_IGN);
}

bool SnapshotLink::await(int16_t events) {
  constexpr Duration kPause = 500ms;
  pollfd agent{socket_.get(), events};
  const bool has_come = poll(&agent, 1, kPause / 1ms) > 0;
  silence_ = has_come ? Duration() : silence_ + kPause;
  if (silence_ >= patience_ && ask_as_user(run_dir_, {{"command", "health"}}).at("frozen")) {
    throw std::runtime_error(fmt::format("this node cannot reach the council{}; see `keyspan status`",
                                         has_committed_ ? ", but the restore may still take effect" : ""));
  }
  return has_come;
}

void SnapshotLink::send(const admin::SnapshotRequest& request, Take take) {
  if (awaited_.size() == admin::kSnapshotWindow) take_one();
  Bytes message = encode(request);
  message.Prepend(encode(static_cast<uint32_t>(message.size())));
  while (!message.empty()) {
    if (os::write_some(socket_.get(), message)) continue;
    if (errno != EAGAIN) throw std::runtime_error(kHungUp);
    await(POLLOUT);
  }
  has_committed_ |= std::holds_alternative<admin::Commit>(request);
  awaited_.push_back(std::move(take));
}

void SnapshotLink::finish(const std::function<void()>& meanwhile) {
  while (!awaited_.empty()) await(POLLIN) ? take_one() : meanwhile();
}

admin::SnapshotReply SnapshotLink::ask(const admin::SnapshotRequest& request) {
  admin::SnapshotReply answer;
  finish();
  send(request, [&](admin::SnapshotReply reply) { answer = std::move(reply); });
  finish();
  return answer;
}

void SnapshotLink::take_one() {
  admin::SnapshotReply reply = receive_reply();
  const Take take = std::move(awaited_.front());
  awaited_.erase(awaited_.begin());
  if (!reply.error.empty()) throw std::runtime_error(reply.error);
  take(std::move(reply));
}

admin::SnapshotReply SnapshotLink::receive_reply() {
  const auto receive = [&](void* data, size_t size) {
    for (size_t done = 0; done < size;) {
      const ssize_t count = recv(socket_.get(), static_cast<char*>(data) + done, size - done, 0);
      if (count > 0) {
        done += count;
      } else if (count < 0 && errno == EAGAIN) {
        await(POLLIN);
      } else {
        throw std::runtime_error(kHungUp);
      }
    }
  };
  uint32_t size = 0;
  receive(&size, sizeof size);
  Block block = allocate_block(size);
  receive(block.get(), size);
  return decode<admin::SnapshotReply>(share(std::move(block), size)).value();
}

}  // namespace keyspan::cli
