#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "os/event_loop.h"
#include "warden/groups.h"

namespace keyspan::warden {

// Serves entry.sock: lets each `keyspan run` in, and tells it how its program's end was settled.
class EntryServer {
 public:
  using Settle = std::function<void(std::function<void()> done)>;

  EntryServer(os::EventLoop& loop, const std::filesystem::path& run_dir, Control& control, Groups& groups,
              Settle settle);
  ~EntryServer();

  // Call after a thaw.
  void welcome_waiting();

  void refuse_new(std::string why) { refusal_ = std::move(why); }

  // Tells every runner why its program is being killed, and takes no more.
  void close(std::string_view why);

 private:
  struct Runner {
    os::Fd socket;
    os::EventLoop::Watch watch;
    Groups::Hold group;
    os::Fd lifeline;  // until it is sent
    uint32_t strays_before = 0;
    bool welcomed = false;
    bool ended = false;
  };

  void accept_runner();
  void welcome(Runner& runner);
  void on_readable(const std::shared_ptr<Runner>& runner);
  void drop(const Runner& runner);

  os::EventLoop& loop_;
  Control& control_;
  Groups& groups_;
  Settle settle_;
  std::filesystem::path socket_path_;
  std::string shim_;
  std::optional<std::string> refusal_;
  os::Fd listener_;
  os::EventLoop::Watch listener_watch_;
  std::map<int, std::shared_ptr<Runner>> runners_;  // by socket
};

}  // namespace keyspan::warden
