#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>

#include "fuse/mount.h"
#include "listings/walk.h"
#include "programs/server.h"

namespace keyspan::listings {

// One file of /proc/sysvipc. A read from its start lists the reader's key space afresh, and later reads of
// that open file go on in the same text. Readers of one space who wait together share a walk.
class ListingFile final : public fuse::File {
 public:
  ListingFile(fuse::Mount& mount, std::string name, sysv::Kind kind, sysv::Caller& caller,
              programs::SpaceFinder space_of);

  void on_read(fuse::Request request, uint64_t offset, uint32_t size) override;
  void on_release(fuse::Handle handle) override;
  void on_interrupt(fuse::RequestId request) override;

  // The kernel reports only a read's first signal, so this is due at intervals while any has had one.
  void let_killed_readers_go();
  bool has_signalled_readers() const { return !signalled_.empty(); }

 private:
  // Beyond this the texts of the oldest open files go, and those end in ENOMEM unless they are rewound.
  static constexpr size_t kMaxKeptBytes = 64 << 20;

  struct Read {
    fuse::Request request;
    uint64_t offset = 0;
    uint32_t size = 0;
    sysv::KeySpaceId space = sysv::kDefaultSpace;
    ino_t user_namespace = 0;
  };

  struct Text {
    std::string lines;
    int error = 0;  // given before the file's end

    bool operator==(const Text&) const = default;
  };

  struct OpenFile {
    std::shared_ptr<const Text> text;
    bool has_failed = false;
  };

  bool claim(fuse::RequestId request);  // false if it has had its answer
  void start_walk();
  Text write_out(const Walk::Findings& findings, const Read& read) const;
  std::shared_ptr<const Text> keep(Text text);
  void answer(const Read& read, OpenFile& file);

  const sysv::Kind kind_;
  const programs::SpaceFinder space_of_;
  Walk walk_;
  std::deque<Read> waiting_;  // for a walk that has yet to start; at most one for each thread
  size_t kept_bytes_ = 0;     // each text counts once, for as long as it lasts
  std::weak_ptr<const Text> latest_;
  std::map<fuse::Handle, OpenFile> files_;
  std::map<fuse::RequestId, pid_t> unanswered_;
  std::set<fuse::RequestId> signalled_;  // among those
};

}  // namespace keyspan::listings
