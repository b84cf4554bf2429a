#pragma once

// What the shim and the tracer know of a spread worker's forwarded files. Each is a stream of its runner's
// FUSE mount; see journal/decisions/spread-streams.md. Needs no C++ runtime.

#include <fcntl.h>
#include <linux/ioctl.h>
#include <linux/limits.h>

#include <cstdint>

namespace keyspan::spread {

inline constexpr uint64_t kMostFiles = 8192;           // open in one worker as it starts
inline constexpr char kForwardedPath[] = "/keyspan-";  // and a number, as /proc shows it

// Each has one of these inode numbers, which is odd unless the real file is regular. Others' files may too,
// but have none of the attributes below, and refuse the ioctl.
inline constexpr uint64_t kFirstForwardedInode = 0x6b73'0000;
constexpr bool may_be_forwarded(uint64_t inode) { return inode - kFirstForwardedInode < 2 * kMostFiles; }
constexpr bool may_be_forwarded_pipe(uint64_t inode) { return may_be_forwarded(inode) && inode % 2 != 0; }

// Among the flags of an inherited file, whose others are the real file's. No file that is opened again
// through /proc can have it. Such a file's flags are its own.
inline constexpr int kInheritedMark = O_NOFOLLOW;

// What stat gives for the real file, on every node.
inline constexpr char kIdentityAttribute[] = "user.keyspan.identity";

struct FileIdentity {
  uint64_t device = 0;
  uint64_t inode = 0;
  uint64_t special_device = 0;
  uint32_t mode = 0;
  uint32_t user = 0;
  uint32_t group = 0;
  uint32_t unused = 0;
};

// What ftok gives for it without a project, or -errno, in 64 bits.
inline constexpr char kKeyAttribute[] = "user.keyspan.key";

// A file has this only if the worker's machine has the real file's file system.
inline constexpr char kPlaceAttribute[] = "user.keyspan.place";

struct FilePlace {
  uint64_t device = 0;  // these two are as that machine's kernel gives them
  uint64_t inode = 0;
  uint64_t is_on_network = 0;
  char path[PATH_MAX] = {};
};

// The calls of which the kernel tells a FUSE server nothing.
enum class Control : int32_t {
  Seek,
  GetFlags,
  SetFlags,
  SetNonblocking,
  CountUnread,
  GetPipeSize,
  SetPipeSize,
  SyncAll,  // of its file system
  CatchUp   // returns once each epoll has had the edges of every pipe so far
};

struct ControlCall {
  Control control{};
  int32_t whence = 0;
  int64_t value = 0;  // the argument, and then the result or -errno
};

inline constexpr uint32_t kControlRequest = _IOWR('k', 0xf5, ControlCall);

// A stream refuses pread and pwrite. In their place comes a marked readv or writev, with the offset as its
// fourth argument. Its fifth has this, and the flags of preadv2. The runner finds them in /proc/TID/syscall.
inline constexpr uint64_t kAtOffset = uint64_t{0x6b73'6174} << 32;

}  // namespace keyspan::spread
