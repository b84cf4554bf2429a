#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "os/event_loop.h"
#include "warden/cgroups.h"
#include "warden/warden.h"

namespace keyspan::warden {

// Serves entry.sock: lets each `keyspan run` in, and tells it how its program's end was settled.
class EntryServer {
 public:
  using Settle = decltype(Hooks::settle);
  using FindSpace = decltype(Hooks::find_space);
  using RunsGuest = decltype(Hooks::runs_guest);
  using ListUnstarted = decltype(Hooks::list_unstarted);
  using AwaitLimits = decltype(Hooks::await_limits);

  EntryServer(os::EventLoop& loop, const std::filesystem::path& run_dir, Control& control, Cgroups& groups,
              SpaceTags& tags, FindSpace find_space, AwaitLimits await_limits, RunsGuest runs_guest,
              ListUnstarted list_unstarted, Settle settle);
  ~EntryServer();

  // Call after a thaw.
  void welcome_waiting();

  void refuse_new(std::string why) { refusal_ = std::move(why); }
  void accept_new() { refusal_.reset(); }

  // The programs are being killed, so no more may start.
  void close(std::string_view why);

  // Tells every runner why. It then returns, which says that all its program's descendants have ended.
  void dismiss(std::string_view why);

 private:
  struct Runner {
    os::Fd socket;
    os::EventLoop::Watch watch;
    pid_t pid = 0;
    bool knocked = false;
    std::shared_ptr<const SpaceTags::Tag> tag;
    Cgroups::Hold group;
    os::Fd lifeline;  // until it is sent
    uint32_t strays_before = 0;
    bool welcomed = false;
    bool ended = false;
  };

  // A child that starts a tracer, and ends at once.
  struct Starter {
    os::Fd pidfd;
    os::EventLoop::Watch watch;
  };

  void accept_runner();
  void on_knock(const std::shared_ptr<Runner>& runner, const std::string& name);
  void admit(Runner& runner, const KeySpace& space);
  void refuse(const Runner& runner, std::string_view why);
  void welcome(Runner& runner);
  void on_readable(const std::shared_ptr<Runner>& runner);
  void start_tracer(const os::Fd& socket);
  void drop(const Runner& runner);

  os::EventLoop& loop_;
  Control& control_;
  Cgroups& groups_;
  SpaceTags& tags_;
  FindSpace find_space_;
  AwaitLimits await_limits_;
  RunsGuest runs_guest_;
  ListUnstarted list_unstarted_;
  Settle settle_;
  std::filesystem::path socket_path_;
  std::string shim_;
  std::optional<std::string> refusal_;
  os::Fd findings_;  // see tracer::Findings
  os::Fd listener_;
  os::EventLoop::Watch listener_watch_;
  std::map<int, std::shared_ptr<Runner>> runners_;  // by socket
  std::map<pid_t, Starter> starters_;
};

}  // namespace keyspan::warden
