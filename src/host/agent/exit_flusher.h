#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "os/workers.h"
#include "programs/server.h"

namespace keyspan::agent {

// A process's undo can hand a lock on while its files are still open, since its exit is held. So what it has
// written to network files goes to their servers first. The shim does that for calls, but is not there for a
// kill, nor after libc's last flush.
class ExitFlusher final : private programs::ProcessObserver {
 public:
  ExitFlusher(os::EventLoop& loop, programs::Server& server);
  ~ExitFlusher() override;

 private:
  struct Flush {
    std::shared_ptr<os::Fd> bell;
    os::EventLoop::Watch watch;
    programs::ExitHold saving;
  };

  void on_leaving(programs::ProcessId process, sysv::KeySpaceId, bool releases,
                  const programs::ExitHold&) override;
  void on_lodger_leaving(programs::ProcessId process, pid_t host_pid,
                         const programs::ExitHold& saving) override;
  void on_exec(programs::ProcessId) override {}
  void on_exit(programs::ProcessId) override {}

  std::vector<int> find_files(pid_t host_pid);
  void flush(programs::ProcessId process, pid_t host_pid, std::vector<int> files, programs::ExitHold saving);

  os::EventLoop& loop_;
  programs::Server& server_;
  programs::ProcessId releaser_ = 0;
  absl::flat_hash_map<programs::ProcessId, Flush> flushes_;
  absl::flat_hash_set<uint64_t> local_mounts_;  // the finder's
  os::Workers finder_;
};

}  // namespace keyspan::agent
