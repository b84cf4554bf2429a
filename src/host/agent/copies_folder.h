#pragma once

#include <absl/container/btree_map.h>
#include <linux/fuse.h>

#include <set>

#include "agent/proc_mirror.h"
#include "programs/server.h"

namespace keyspan::agent {

// Serves the FUSE file system with the copies of other nodes' /proc/PID, to which the shim turns when the
// kernel has no such folder. A name is found in the mirror's last snapshot, which the shim has just asked
// for. A read from a file's start asks the process's node again, and the open file keeps that text, just as
// in /proc.
//
// The loop's thread must look at these files only with AT_STATX_DONT_SYNC, or it would wait for itself.
class CopiesFolder final : private os::Task {
 public:
  // Throws std::system_error.
  CopiesFolder(os::EventLoop& loop, const ProcMirror& mirror, programs::SignalRouter ask);
  ~CopiesFolder() override { loop_.remove(*this); }

  int device() const { return device_.get(); }  // for each `keyspan run` to mount

  // Fails every request, so that killed readers can end.
  void let_readers_go();

 private:
  // It is the kernel's id for the node, so nothing is kept for one.
  struct Node {
    uint64_t entry : 8;
    uint64_t pid : 24;
    uint64_t birth : 32;
  };

  struct Read {
    pid_t thread = 0;
    Node node{};
    fuse_read_in range{};
  };

  bool poll() override;
  Time prepare_to_sleep() override { return signalled_.empty() ? kNever : next_check_; }

  void serve();
  void take(const fuse_in_header& header, std::span<const std::byte> body);
  void look_up(const fuse_in_header& header, std::string_view name);
  void answer_status(const fuse_in_header& header, const fuse_getattr_in& query);
  void list(uint64_t request, Node folder, uint64_t first);
  void begin_read(uint64_t request, const Read& read);
  void end_read(uint64_t request, int error);
  void forget_text(uint64_t handle);
  const ProcessSnapshot* process_of(Node node) const;
  fuse_attr status_of(Node node) const;
  void send(uint64_t request, int error, std::string_view first = {}, std::string_view second = {});

  template <class Body>
  void answer(uint64_t request, const Body& body, std::string_view more = {}) {
    send(request, 0, {reinterpret_cast<const char*>(&body), sizeof(body)}, more);
  }

  os::EventLoop& loop_;
  const ProcMirror& mirror_;
  const programs::SignalRouter ask_;
  os::Fd root_;
  os::Fd device_;
  os::EventLoop::Watch watch_;
  uint64_t last_handle_ = 0;
  absl::btree_map<uint64_t, std::string> texts_;  // by open file
  size_t kept_bytes_ = 0;
  absl::btree_map<uint64_t, Read> reads_;  // that wait for another node
  std::set<uint64_t> signalled_;           // of those
  Time next_check_;
  const std::shared_ptr<bool> alive_ = std::make_shared<bool>();
};

}  // namespace keyspan::agent
