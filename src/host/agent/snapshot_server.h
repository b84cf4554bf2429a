#pragma once

#include <deque>

#include "agent/broadcast.h"
#include "agent/restoration.h"
#include "base/blocks.h"
#include "node/space_copy.h"

namespace keyspan::agent {

// Serves admin::kSnapshotsSocket for one incarnation.
class SnapshotServer {
 public:
  SnapshotServer(os::EventLoop& loop, node::Node& node, KeySpaces& spaces, Broadcast& broadcast,
                 std::filesystem::path run_dir);
  ~SnapshotServer() { self_.reset(); }

  // Another node's admin::Delegate.
  void write_part(const Broadcast::Json& question, const Broadcast::Reply& reply);

  // Keeps the holds of the connection whose last copy this is, until the incarnation ends. False if they are
  // gone.
  bool keep_holds(SnapshotId last_copy);
  bool keeps_holds() const { return !kept_.empty(); }
  bool saves_for_shutdown() const;

  Time next_deadline() const;
  void tick();

 private:
  using Reply = Restoration::Reply;
  using Copies = std::vector<std::unique_ptr<node::SpaceCopy>>;

  // It is answered when the last node has, if not before.
  struct Delegation {
    ~Delegation() { answer(); }
    void answer() {
      if (reply) std::exchange(reply, nullptr)({.writers = writers});
    }

    Reply reply;
    std::vector<NodeId> writers;
  };

  struct Client {
    sysv::Credentials who;
    pid_t pid = 0;
    Duration stopped_for{};  // counted only while it has a freeze
    Turns::Turn turn;
    os::ForeignFd socket;
    os::EventLoop::Watch watch;
    uint32_t size = 0;  // of the request that is coming
    Block request;      // null while its size is
    size_t received = 0;
    uint64_t answered = 0;                     // requests whose replies have left
    std::deque<std::optional<Bytes>> replies;  // to the others
    Copies copies;
    SnapshotId last_copy = 0;
    uint64_t part_seed = 0;
    std::weak_ptr<Delegation> delegation;
    std::shared_ptr<void> freeze;
    std::shared_ptr<Restoration> restoration;
  };

  struct Writer {
    Turns::Turn turn;
    os::Fd pidfd;
    os::EventLoop::Watch watch;
  };

  bool must_evict() const { return !is_evicting_ && node_.budget().must_evict_snapshots(); }

  void accept_one();
  void drop_halted_clients();
  void on_ready(uint64_t id, uint32_t events);
  bool receive(uint64_t id, Client& client);
  static bool send(Client& client);
  static void watch(Client& client);
  Reply reply_to_next(uint64_t id, Client& client);

  void serve(uint64_t id, const admin::CopySpace& request, const Reply& reply);
  void serve(uint64_t id, const admin::ReadPiece& request, const Reply& reply);
  void serve(uint64_t id, const admin::Delegate& request, const Reply& reply);
  void serve(uint64_t id, const admin::Restore& request, const Reply& reply);
  void serve(uint64_t id, const admin::Commit& request, const Reply& reply);
  void serve(uint64_t id, const admin::Recall& request, const Reply& reply);
  void serve(uint64_t id, const admin::FreezeSpaces& request, const Reply& reply);
  void copy(Client& client, const admin::CopySpace& request, const sysv::SpaceRecord& space,
            const Reply& reply);
  Restoration& restoration_of(uint64_t id);

  os::EventLoop& loop_;
  node::Node& node_;
  KeySpaces& spaces_;
  Broadcast& broadcast_;
  const std::filesystem::path run_dir_;
  std::shared_ptr<SnapshotServer*> self_ = std::make_shared<SnapshotServer*>(this);
  os::ForeignFd socket_;
  os::EventLoop::Watch watch_;
  Turns connections_{16};
  Turns parts_{8};
  std::map<uint64_t, Client> clients_;
  std::vector<std::pair<Copies, std::shared_ptr<void>>> kept_;
  uint64_t last_client_ = 0;
  Time check_clients_at_;
  std::map<pid_t, Writer> writers_;
  bool is_evicting_ = false;
};

}  // namespace keyspan::agent
