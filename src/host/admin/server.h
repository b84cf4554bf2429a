#pragma once

#include <absl/container/btree_map.h>

#include <filesystem>
#include <functional>
#include <memory>
#include <nlohmann/json.hpp>

#include "os/event_loop.h"
#include "os/foreign.h"

namespace keyspan::admin {

// A socket of the agent's, at which each connection brings one line of JSON and gets one back.
class Server {
 public:
  using Json = nlohmann::json;
  using Reply = std::function<void(const Json&)>;  // call it once, now or later; never after the socket's end

  // What it throws becomes {"error": ...}. The socket tells who asks, and is good until it returns.
  using Handler = std::function<void(const Json& request, int socket, Reply reply)>;

  enum class Access : uint8_t { Root, Anyone };

  // Past these, the user who has the most loses the oldest.
  static constexpr size_t kMaxClients = 64;
  static constexpr size_t kMaxClientsOfAnyone = 1024;
  static constexpr size_t kMaxRequest = 4096;

  Server(os::EventLoop& loop, const std::filesystem::path& path, Access access, Handler handler);

 private:
  struct Client {
    uid_t user = 0;
    os::ForeignFd socket;
    os::EventLoop::Watch watch;
    std::string buffer;  // the request, then what is left of the reply
    size_t sent = 0;
    bool asked = false;
  };

  void accept_one();
  void drop_one();
  void on_ready(uint64_t id, uint32_t events);
  void answer(uint64_t id, const Json& reply);

  os::EventLoop& loop_;
  const Handler handler_;
  const size_t max_clients_;
  os::ForeignFd socket_;
  os::EventLoop::Watch watch_;
  absl::btree_map<uint64_t, std::unique_ptr<Client>> clients_;
  uint64_t last_client_ = 0;
};

}  // namespace keyspan::admin
