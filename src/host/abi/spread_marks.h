#pragma once

// How the shim learns of spread workers; see journal/decisions/spreading-workers.md. Needs no C++ runtime.

#include <linux/limits.h>

#include <cstdint>

namespace keyspan::spread {

// A folder of the node's run directory, which exists once the node has started or taken a spread worker. It
// has a file, named by the pid, for each that runs here with another node's pid. The seconds of its time of
// change are the pid of the worker's parent.
inline constexpr char kGuestMarks[] = "guests";
inline constexpr char kGuestMarksPath[] = "/run/keyspan/guests/";

// A file there whose name ends so says that the origin knows all members of the group that this pid leads.
inline constexpr char kGroupMark[] = ".group";

// Of a stand-in's child, which is no child of the worker's.
inline constexpr char kWitnessName[] = "keyspan-witness";

// As the value of a kill, this aims it at the process group of the target's stand-in.
inline constexpr int64_t kStandInsGroup = 1;

// With this value it sends nothing, but waits until the workers have what was sent to their stand-ins.
inline constexpr int64_t kFlushStandIns = 2;

// With this value it passes the stand-in by. That is for SIGKILL, so that the stand-in can still write its
// worker's last output, and for a process group that the worker has made since it started. Anything else
// gives ESRCH.
inline constexpr int64_t kWorkerOnly = 3;

// A forwarded regular file has one of these inode numbers, which fit a 32-bit program. This attribute of it
// holds what stat gives for the real file, on every node.
inline constexpr uint64_t kFirstForwardedInode = 0x6b73'7000;
inline constexpr uint64_t kMostFiles = 64;  // open in one worker as it starts
inline constexpr char kIdentityAttribute[] = "user.keyspan.identity";

// And this one what ftok gives for it without a project, or -errno, in 64 bits.
inline constexpr char kKeyAttribute[] = "user.keyspan.key";

struct FileIdentity {
  uint64_t device = 0;
  uint64_t inode = 0;
};

// A file has this one only if the real file is on a disk of the worker's own machine.
inline constexpr char kPlaceAttribute[] = "user.keyspan.place";

struct FilePlace {
  FileIdentity identity;  // as the kernel gives it
  char path[PATH_MAX] = {};
};

}  // namespace keyspan::spread
