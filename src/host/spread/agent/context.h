#pragma once

#include "node/node.h"
#include "os/foreign.h"
#include "programs/server.h"
#include "spread/agent/setting.h"
#include "spread/channel.h"
#include "spread/eagerness.h"
#include "warden/warden.h"

namespace keyspan::agent {

// What one agent tells another about a worker.
struct WorkerMessage {
  Incarnation sender = kNoIncarnation;
  Incarnation receiver = kNoIncarnation;
  bool is_from_origin = false;
  uint64_t worker = 0;  // as its origin numbers them
  Bytes body;           // a spread::Message

  KS_FIELDS(sender, receiver, is_from_origin, worker, body)

  // Of the origin's credit; see spread::Taken.
  uint64_t cost() const { return body.size() + 64; }
};

// What the parts of spreading have in common, for one incarnation.
struct SpreadContext {
  os::EventLoop& loop;
  node::Node& node;
  programs::Server& server;
  const warden::Warden& warden;
  std::filesystem::path run_dir;
  bool is_local_cluster;
  Spreading setting;
  Origin self;
  const Time& lease_end;

  // Returns the message's cost.
  uint64_t post(const Origin& to, bool is_from_origin, uint64_t worker, const spread::Message& message);

  // From now on, the node's shims look out for stand-ins and guests.
  void show_to_shims();

  bool shown = false;
  spread::Eagerness eagerness;
};

// Something is done when the last copy of this goes.
using Pending = std::shared_ptr<void>;

// Nothing is done once `owner` has gone.
Pending afterwards(const std::shared_ptr<void>& owner, std::function<void()> done);

// A channel on the event loop. Its handler is called until receive() has nothing more.
class WatchedChannel {
 public:
  static constexpr int kMessagesPerTurn = 64;

  WatchedChannel(os::EventLoop& loop, os::Fd socket, const std::function<void()>& handler);

  void send(const spread::Message& message);
  std::optional<spread::Message> receive();
  bool is_broken() const { return channel_.is_broken(); }
  int socket() const { return socket_.get(); }

  // For a handler that stops before receive() has nothing more.
  void come_back() { set_events(EPOLLIN | EPOLLOUT); }

 private:
  void set_events(uint32_t events);

  os::ForeignFd socket_;
  spread::Channel channel_{socket_.get()};
  uint32_t events_ = EPOLLIN;
  os::EventLoop::Watch watch_;
};

}  // namespace keyspan::agent
