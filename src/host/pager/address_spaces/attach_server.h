#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <filesystem>
#include <set>

#include "os/foreign.h"
#include "pager/address_spaces/spaces.h"
#include "pager/storage/enclosure.h"

namespace keyspan::pager {

// Answers the requests of abi/pager_protocol.h. Nothing that a program sends is trusted.
class AttachServer final : private sysv::Waiter {
 public:
  AttachServer(Wiring& wiring, Segments& segments, Spaces& spaces, const std::filesystem::path& run_dir);

  // The space has died, perhaps in the middle of shmat.
  void on_gone(AddressSpaceId space);

  // Takes connections again, after running out of descriptors.
  void sweep() { listening_.set_events(EPOLLIN); }

  // A programs::PagerCall, for Zero, Proceed and Unmapped.
  void handle_call(uint32_t uid, const Request& request, const std::function<void(int error)>& done);

  void end();

 private:
  using ConnectionId = uint64_t;

  static constexpr size_t kMaxFanoutsPerUser = 4;

  // A mapping that the home has counted, and the program has yet to make.
  struct Promise {
    int32_t shmid = 0;
    sysv::CallId call = 0;
    Mapping mapping;  // at address 0
  };

  struct Call {
    ConnectionId connection = 0;
    sysv::Subject subject;
    pid_t host_tid = 0;
    int32_t shmid = 0;
    int32_t flags = 0;
    std::function<void(int error)> let_go = [](int) {};
  };

  struct Connection {
    os::ForeignFd socket;
    os::EventLoop::Watch watch;
    uint32_t uid = 0;
    AddressSpaceId space{};
    bool busy = false;             // a request is unanswered
    std::optional<Call> prepared;  // until its Proceed
    std::optional<Promise> promise;
  };

  void accept_one();
  void receive(ConnectionId id);
  void handle(ConnectionId id, const Request& request, os::Fd& descriptor);
  std::optional<programs::Identity> identify(ConnectionId id, const Request& request);
  void attach(ConnectionId id, const Request& request);
  void proceed(Call call);
  void answer_attach(sysv::CallId call_id, const Call& call, const sysv::Result& result);
  void zero(uint32_t uid, const Request& request, const std::function<void(int error)>& done);
  void mapped(ConnectionId id, Space& space, const Request& request);
  void recover(ConnectionId id, Space& space, const Request& request);
  bool begin_fanout(uint32_t uid, pages::SegmentId segment);
  bool end_fanout(uint32_t uid, pages::SegmentId segment);
  void send_report(ConnectionId id, const pages::Report& report);
  void wake(ConnectionId id, Space& space, const Request& request);
  void break_promise(Connection& connection);
  void reply(ConnectionId id, int64_t value, int descriptor = -1, std::string_view reason = {});
  void close(ConnectionId id);

  void on_result(sysv::CallId call, sysv::Result result) override;
  bool can_claim(sysv::CallId) override { return true; }

  Wiring& wiring_;
  Segments& segments_;
  Spaces& spaces_;
  Enclosures enclosures_;
  os::Fd device_;
  os::ForeignFd listener_;
  os::EventLoop::Watch listening_;
  size_t max_connections_;
  ConnectionId last_connection_ = 0;
  absl::node_hash_map<ConnectionId, Connection> connections_;
  absl::flat_hash_map<uint32_t, size_t> per_user_;
  absl::flat_hash_map<sysv::CallId, Call> calls_;
  absl::flat_hash_map<sysv::CallId, std::pair<ConnectionId, Wake>> wakes_;  // until the sharers are known
  std::multiset<uint32_t> fanouts_;                                         // the user of each Zero under way
};

}  // namespace keyspan::pager
