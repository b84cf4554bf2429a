#include "cli/snapshot_link.h"

#include <fmt/format.h>
#include <poll.h>
#include <sys/socket.h>

#include <csignal>

#include "base/blocks.h"
#include "base/codec.h"
#include "os/unix_socket.h"
#include "os/write_bytes.h"

namespace keyspan::cli {
namespace {

constexpr char kHungUp[] =
    "the agent hung up: its node stopped serving, or you have too many snapshots under way; see `keyspan "
    "status`";

}  // namespace

SnapshotLink::SnapshotLink(const std::filesystem::path& run_dir)
    : socket_(os::connect_unix(run_dir / admin::kSnapshotsSocket, SOCK_STREAM)) {
  if (!socket_)
    throw std::runtime_error(
        fmt::format("no agent is serving at {:?}; see `keyspan status`", run_dir.string()));
  std::signal(SIGPIPE, SIG_IGN);
}

void SnapshotLink::send(const admin::SnapshotRequest& request, Take take) {
  if (awaited_.size() == admin::kSnapshotWindow) take_one();
  Bytes message = encode(request);
  message.Prepend(encode(static_cast<uint32_t>(message.size())));
  while (!message.empty()) {
    if (!os::write_some(socket_.get(), message)) throw std::runtime_error(kHungUp);
  }
  awaited_.push_back(std::move(take));
}

void SnapshotLink::finish(const std::function<void()>& meanwhile) {
  constexpr int kPauseMs = 500;
  for (pollfd reply{socket_.get(), POLLIN}; !awaited_.empty();)
    poll(&reply, 1, kPauseMs) > 0 ? take_one() : meanwhile();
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
      const ssize_t count = recv(socket_.get(), static_cast<char*>(data) + done, size - done, MSG_WAITALL);
      if (count <= 0) throw std::runtime_error(kHungUp);
      done += count;
    }
  };
  uint32_t size = 0;
  receive(&size, sizeof size);
  Block block = allocate_block(size);
  receive(block.get(), size);
  return decode<admin::SnapshotReply>(share(std::move(block), size)).value();
}

}  // namespace keyspan::cli
