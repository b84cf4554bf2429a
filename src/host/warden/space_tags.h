#pragma once

#include <absl/status/statusor.h>
#include <sys/types.h>

#include <map>
#include <memory>
#include <string>

#include "os/fd.h"
#include "sysv/keyspaces/space.h"

namespace keyspan::warden {

struct KeySpace {
  sysv::KeySpaceId id = sysv::kDefaultSpace;
  std::string name;                 // empty for the default
  std::shared_ptr<const void> use;  // the cluster counts the space as in use here while this is held
};

// Lets the kernel remember which key space a process is in. Each named space has a time namespace on this
// node, with the machine's own clocks. Children inherit it, and only root can join one. Whoever makes another
// is in no space at all. See journal/decisions/key-spaces.md for why it is this kind of namespace.
class SpaceTags {
 public:
  struct Tag {
    KeySpace space;
    os::Fd time_namespace;
    bool has_other_clocks = false;
  };

  // Hold it while any process may be in that namespace. Null for the default space. Throws if the kernel
  // cannot make one.
  std::shared_ptr<const Tag> tag_for(const KeySpace& space);

  // The same for a spread worker. If its runner has made a namespace with the origin's clocks, that becomes
  // one more tag of the space.
  std::shared_ptr<const Tag> tag_for_guest(const KeySpace& space, pid_t runner);

  // NotFound if the thread has ended. Any other error's message is for its user.
  absl::StatusOr<KeySpace> space_of(pid_t thread) const;

  // The same, for a process as the /proc with this descriptor numbers it.
  absl::StatusOr<KeySpace> space_of(int proc, pid_t process) const;

  // Empty if no process of this node is in it.
  std::string name_of(sysv::KeySpaceId space) const;

 private:
  std::shared_ptr<const Tag> add(Tag made);
  absl::StatusOr<KeySpace> space_with(ino_t inode) const;

  std::map<ino_t, std::weak_ptr<const Tag>> tags_;  // empty until the first is made, and never again
};

}  // namespace keyspan::warden
