#pragma once

#include <absl/container/btree_map.h>

#include <filesystem>
#include <functional>
#include <memory>
#include <nlohmann/json.hpp>

#include "os/event_loop.h"

namespace keyspan::admin {

// admin.sock: each connection brings one line of JSON and gets one back. Only root may connect.
class Server {
 public:
  using Json = nlohmann::json;
  using Reply = std::function<void(const Json&)>;  // call it once, now or later; never after the socket's end

  // What it throws becomes {"error": ...}.
  using Handler = std::function<void(const Json& request, Reply reply)>;

  static constexpr size_t kMaxClients = 64;  // past it, the oldest is dropped
  static constexpr size_t kMaxRequest = 4096;

  Server(os::EventLoop& loop, const std::filesystem::path& path, Handler handler);

 private:
  struct Client {
    os::Fd socket;
    os::EventLoop::Watch watch;
    std::string buffer;  // the request, then what is left of the reply
    size_t sent = 0;
    bool asked = false;
  };

  void accept_one();
  void on_ready(uint64_t id, uint32_t events);
  void answer(uint64_t id, const Json& reply);

  os::EventLoop& loop_;
  const Handler handler_;
  os::Fd socket_;
  os::EventLoop::Watch watch_;
  absl::btree_map<uint64_t, std::unique_ptr<Client>> clients_;
  uint64_t last_client_ = 0;
};

}  // namespace keyspan::admin
