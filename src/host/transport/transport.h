#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>
#include <vector>

#include "model/network.h"
#include "os/event_loop.h"
#include "os/workers.h"
#include "transport/connection.h"
#include "transport/datagrams.h"

namespace keyspan::transport {

// The real network: one TLS connection for each peer and lane in use, and datagrams. A
// connection with much to carry is lent to a worker thread for a while; small frames never change threads.
class Transport final : public Network {
 public:
  // Connections that have not yet proved the key. Past this number the oldest is closed, or the newcomer's
  // own oldest if it has many.
  static constexpr size_t kMaxHandshakes = 1024;
  static constexpr Duration kHandshakeTime = 10s;
  // A connection with more than this waiting is closed, and counts as lost.
  static constexpr size_t kMaxQueued = size_t{64} << 20;

  struct Counters {
    size_t connections = 0;
    uint64_t frames_sent = 0;  // data packets too, here and in the bytes
    uint64_t bytes_sent = 0;
    uint64_t bytes_received = 0;
    uint64_t refused = 0;  // connections and datagrams without the key, or of another protocol version
  };

  // Throws if it cannot listen on `self`. Nothing arrives before set_listener().
  Transport(os::EventLoop& loop, const Address& self, const ClusterKey& key);
  ~Transport() override;
  void set_listener(NetworkListener& listener) { listener_ = &listener; }

  void send(const Address& to, Lane lane, Bytes frame) override;
  void disconnect(const Address& to, Lane lane) override;
  void send_datagram(const Address& to, Topic topic, const Bytes& datagram) override;

  // Writes what send() queued, and reports lost connections. True if there was anything to do.
  bool flush();
  Time next_deadline() const;

  Counters counters() const;

 private:
  using Route = std::pair<Address, Lane>;
  struct Hello;
  struct Wire;

  Wire& add(os::Fd socket, TlsSession::Role role, const Address& remote);
  Wire* connect(const Route& route);
  void accept_all();
  void make_room_for(const Address& source);
  void queue_handshake(Wire& wire);
  void shake_hands();
  void read(Wire& wire);
  void on_ready(Wire& wire, uint32_t events);
  void on_frame(Wire& wire, Bytes frame);
  void on_failure(Wire& wire, Connection::Failure failure);
  bool lend(Wire& wire);
  void take_back(Wire& wire);
  void on_hello(Wire& wire, const Bytes& frame);
  void write(Wire& wire);
  void mark_dirty(Wire& wire);
  void close(Wire& wire, bool report);
  void refuse(const Address& from, std::string_view why);

  os::EventLoop& loop_;
  const Address self_;
  TlsContext tls_;
  NetworkListener* listener_ = nullptr;
  os::Fd tcp_;
  Datagrams datagrams_;  // after `tcp_`, whose address no second agent can share
  os::EventLoop::Watch tcp_watch_;

  uint64_t last_wire_ = 0;
  absl::flat_hash_map<uint64_t, std::shared_ptr<Wire>> wires_;
  absl::flat_hash_map<Route, Wire*> routes_;    // the wire that each route sends on
  absl::btree_map<uint64_t, Time> handshakes_;  // deadlines, oldest first
  std::deque<uint64_t> shaking_;                // wires whose handshake waits for processor time
  std::vector<uint64_t> dirty_;
  std::vector<std::shared_ptr<Wire>> closed_;  // kept until the handlers that may be using them have returned
  std::vector<Route> lost_;
  Counters counters_;
  Time warned_at_;
  os::Workers workers_;  // last, so that it stops first
};

}  // namespace keyspan::transport
