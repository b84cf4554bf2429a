#pragma once

// What `keyspan run` promises a program, and how it asks the agent to let the program in.
// Needs no C++ runtime, so that the shim can include it.

#include <algorithm>
#include <csignal>
#include <cstdint>
#include <string_view>

namespace keyspan::warden {

// Paths in a program's mount namespace. LD_PRELOAD names kShimPath.
inline constexpr char kNodeDirectory[] = "/run/keyspan";
inline constexpr char kShimPath[] = "/run/keyspan/libkeyspan.so";

// Names the key space to enter. A program has it for the sake of what it starts through ssh or a scheduler.
inline constexpr char kSpaceVariable[] = "KEYSPAN_SPACE";

// The sixth argument with which a call passes the seccomp filter, if `address` follows its instruction. It
// stays in a register, where a later call or a signal's handler finds it, so it must be of no use elsewhere.
constexpr uint64_t mark_of(uint64_t address) { return 0x6b65797300000000 | static_cast<uint32_t>(address); }

// Names in the node's run directory.
inline constexpr char kEntrySocket[] = "entry.sock";
inline constexpr char kLimitsDirectory[] = "limits";       // stand-ins for files of /proc/sys/kernel
inline constexpr char kSpacesLimits[] = "private/limits";  // has such a folder for each named space in use

// Has the files that `keyspan run` mounts in /proc, under the same names, for a program that mounts another.
inline constexpr char kIpcView[] = "ipc";
inline constexpr char kIpcViewPath[] = "/run/keyspan/ipc/";
inline constexpr char kProcListings[] = "sysvipc";
inline constexpr char kProcLimits[] = "sys/kernel";

// Copies of /proc/PID for other nodes' processes; see agent::CopiesFolder.
inline constexpr char kCopiesDirectory[] = "copies";
inline constexpr char kCopiesPath[] = "/run/keyspan/copies/";
inline constexpr char kMirroredFiles[][8] = {"stat",    "statm",  "status", "comm",
                                             "cmdline", "limits", "cgroup"};
inline constexpr char kMirroredLinks[][8] = {"exe", "cwd"};
inline constexpr char kOwnersFolder[] = ".own";  // has the links, which other users may not read

// Lists of other nodes' processes: where the agent writes them, and where programs see a read-only mount of
// that.
inline constexpr char kMirrorSource[] = "private/proc";
inline constexpr char kMirrorDirectory[] = "proc";
inline constexpr char kMirrorPath[] = "/run/keyspan/proc/";

// With this value, a request for a copy gives only the process's children: their pids, in 32 bits each, in a
// file whose name is its pid and this ending.
inline constexpr int64_t kOnlyChildren = 1;
inline constexpr char kChildrenEnding[] = ".children";

// With this value and the caller's own pid, it gives its key space's processes on all nodes, in ascending
// order.
inline constexpr int64_t kWholeKeySpace = 2;
inline constexpr char kKeySpaceEnding[] = ".space";

constexpr bool is_in_mirror(std::string_view path) { return path.starts_with(kCopiesPath); }

constexpr bool is_mirrored_link(std::string_view entry) {
  return std::ranges::any_of(kMirroredLinks, [&](const char* known) { return entry == known; });
}

constexpr bool is_mirrored(std::string_view entry) {
  return is_mirrored_link(entry) ||
         std::ranges::any_of(kMirroredFiles, [&](const char* known) { return entry == known; });
}

// On a node of a local cluster, a tmpfs of this name is mounted here, and is its programs' /dev/shm.
inline constexpr char kOwnShm[] = "keyspan-shm";

// entry.sock carries packets of one of these bytes and then text. Only root may connect.
enum class EntryPacket : char {
  Knock = 'K',  // runner: the name of a key space, or nothing for the one that it is in
  // agent: that name, a blank and the shim's real path, with descriptors of init, a cgroup, a lifeline, the
  // tracers' findings and, in a named space, a time namespace
  Welcome = 'W',
  Trace = 'T',      // runner: a socket, which is to be the standard input of `keyspan-enter kTracerMode`
  Ended = 'E',      // runner: the program has ended; any text is its job's spread::Plan
  Unstarted = 'U',  // agent, before Settled: the programs of that plan which the job has not started
  Settled = 'S',    // agent: its undo and detaches are committed; any text is a likely reason for a SIGKILL
  Refused = 'R',    // agent: why the program may not enter, or was killed
};

// How the text of a refusal begins if the space does not exist, and the runner may not make it.
inline constexpr char kNoSuchSpace[] = "there is no space";

inline constexpr char kTracerMode[] = "tracer";
inline constexpr char kTracerName[] = "keyspan-tracer";

// The warden sends this to a tracer whose threads it has frozen. It stays pending until they are interrupted.
inline constexpr int kFreezeSignal = SIGURG;

inline constexpr int kMaxEntryPacket = 4200;

}  // namespace keyspan::warden
