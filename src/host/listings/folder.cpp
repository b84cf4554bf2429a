#include "listings/folder.h"

#include <sys/socket.h>
#include <sys/stat.h>

#include <algorithm>

#include "os/unix_socket.h"
#include "warden/entry_packet.h"

namespace keyspan::listings {

Folder::Folder(os::EventLoop& loop, sysv::Caller& caller, const std::filesystem::path& run_dir,
               const programs::SpaceFinder& space_of, int copies_device)
    : loop_(loop),
      mount_(loop, fuse::Purpose::Listings),
      queues_(mount_, "msg", sysv::Kind::Queue, caller, space_of),
      sets_(mount_, "sem", sysv::Kind::Set, caller, space_of),
      segments_(mount_, "shm", sysv::Kind::Segment, caller, space_of),
      listener_(os::listen_unix(run_dir / warden::kListingsSocket, SOCK_SEQPACKET, 0600)) {
  // The kernel keeps this answer, so the agent's look at a program's descriptor never waits for the agent.
  mount_.serve_during([this] {
    struct stat root{};
    fstat(mount_.root(), &root);
  });
  // Edge-triggered, so that running out of descriptors does not make the loop spin.
  watch_ = loop.watch(listener_.get(), EPOLLIN | EPOLLET, [this, copies_device](uint32_t) {
    while (const os::Fd runner{accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC)})
      warden::send_packet(runner.get(), warden::EntryPacket::Welcome, {},
                          std::array{mount_.device(), copies_device});
  });
  loop.add(*this);
}

bool Folder::poll() {
  if (loop_.turn_time() < next_check_) return false;
  next_check_ = loop_.turn_time() + kSignalCheckInterval;
  for (ListingFile* file : files_) file->let_killed_readers_go();
  return false;
}

Time Folder::prepare_to_sleep() {
  return std::ranges::any_of(files_, &ListingFile::has_signalled_readers) ? next_check_ : kNever;
}

}  // namespace keyspan::listings
