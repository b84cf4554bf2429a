#pragma once

#include <atomic>
#include <deque>
#include <filesystem>
#include <optional>

#include "agent/broadcast.h"
#include "os/detached_pool.h"

namespace keyspan::agent {

// Reaches other machines' local files: finds one for ftok, or removes a named semaphore's links.
class FileSearch {
 public:
  FileSearch(os::EventLoop& loop, node::Node& node, Broadcast& broadcast,
             const std::filesystem::path& run_dir);

  // Asks the node that has `pid`, or for 0 all others, and waits while one is silent. `done` gets 0 or
  // ENOENT.
  void ask(const sysv::Credentials& who, int32_t pid, const std::string& real_path,
           const std::function<void(int error)>& done);

  // See Op::Unlist. A silent node is not waited for long, and may keep its link.
  void unlist(uint32_t user, int32_t id, const std::string& name, const std::function<void(int error)>& done);

  // This node's answer to either.
  void answer(const Broadcast::Json& question, const Broadcast::Reply& reply);

 private:
  static constexpr int kUnfinished = -1;

  struct Look {
    sysv::Credentials who;
    std::string path;
    std::optional<int32_t> unlinked;  // the id of a semaphore, whose name `path` then is
    Broadcast::Reply reply;
    std::shared_ptr<std::atomic<int>> error;  // null until it has begun
  };

  void begin(Look& look);
  void advance();

  node::Node& node_;
  Broadcast& broadcast_;
  const std::filesystem::path own_shm_;
  std::map<uint32_t, std::deque<Look>> looks_;  // one at a time for each user, since a path can hang
  os::DetachedPool threads_;
  const std::shared_ptr<const os::Fd> bell_;
  os::EventLoop::Watch watch_;
};

}  // namespace keyspan::agent
