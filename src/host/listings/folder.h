#pragma once

#include <array>
#include <filesystem>

#include "listings/listing_file.h"

namespace keyspan::listings {

// Serves the FUSE file system that programs have at /proc/sysvipc. Each `keyspan run` gets the connection
// from a socket in `run_dir`, and mounts it in its own namespace. So it does with `copies_device`, the
// connection for warden::kCopiesPath, which must stay open until let_readers_go().
class Folder final : private os::Task {
 public:
  // Throws std::system_error. The Caller must not deliver a result once this is destroyed.
  Folder(os::EventLoop& loop, sysv::Caller& caller, const std::filesystem::path& run_dir,
         const programs::SpaceFinder& space_of, int copies_device);
  ~Folder() override { loop_.remove(*this); }

  // Fails every read, so that killed readers can end.
  void let_readers_go() { mount_.disconnect(); }

 private:
  static constexpr Duration kSignalCheckInterval = 50ms;

  bool poll() override;
  Time prepare_to_sleep() override;

  os::EventLoop& loop_;
  Time next_check_;
  fuse::Mount mount_;
  ListingFile queues_;
  ListingFile sets_;
  ListingFile segments_;
  const std::array<ListingFile*, 3> files_{&queues_, &sets_, &segments_};
  os::Fd listener_;
  os::EventLoop::Watch watch_;
};

}  // namespace keyspan::listings
