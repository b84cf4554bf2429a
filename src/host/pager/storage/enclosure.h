#pragma once

#include "bpf/object.h"

struct EnclosureCall;

namespace keyspan::pager {

// Some file systems, such as FUSE, wait for their server at every close, so a file of theirs must never get
// into the agent's table. No system call shows a passed file without putting it there.
class Enclosures {
 public:
  // Throws, with a remedy, if the BPF program cannot be loaded.
  Enclosures();

  // Whether the socket's next packet, which must have come, brings one file, and none of that kind.
  bool is_harmless(int socket) const;

 private:
  bpf::Object object_;
  int program_;
  EnclosureCall* call_;
};

}  // namespace keyspan::pager
