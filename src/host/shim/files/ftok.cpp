#include "shim/files/ftok.h"

#include <fcntl.h>
#include <sys/ipc.h>

#include <algorithm>
#include <climits>
#include <cstring>

#include "abi/path_hash.h"
#include "shim/ipc/exchange.h"
#include "shim/memory/foreign_code.h"
#include "shim/runtime/agent.h"
#include "shim/runtime/descriptors.h"
#include "shim/runtime/kernel.h"

namespace keyspan::shim {
namespace {

using devices::PathHash;
using sysv::Sighting;

// One of the last files that the program passed to stat. Threads may spoil each other's, which costs at most
// a warning.
struct Clue {
  Sighting sighting;  // without its paths
  int folder;
  char path[252];  // empty if it was too long
};

constinit Clue clues[4] = {};
constinit Clue doubtful_clue = {};  // kept however many follow
constinit std::atomic<uint32_t> clues_noted = 0;
constinit std::atomic<uint32_t> last_from_ftok = 0;  // without the project
constinit std::atomic<bool> has_warned = false;

// Many files have the same whole second.
uint64_t instant(const statx_timestamp& time) {
  return time.tv_nsec == 0 ? 0 : time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

Sighting glimpse(const struct statx& file, const devices::Place& place) {
  return {.inode = file.stx_ino,
          .number = place.number,
          .reach = place.reach,
          .doubtful = place.doubtful,
          .device = uint64_t{place.machine} << 32 | device_of(file),
          .born = (file.stx_mask & STATX_BTIME) != 0 ? instant(file.stx_btime) : 0,
          .changed = instant(file.stx_ctime)};
}

// The path without links. Without /proc, as after chroot, the one that was given.
std::string_view real_path(int descriptor, const char* given, char (&buffer)[PATH_MAX]) {
  char digits[12] = {};
  char* first = std::end(digits) - 1;
  for (; descriptor != 0 || *first == '\0'; descriptor /= 10)
    *--first = static_cast<char>('0' + descriptor % 10);
  char link[48];
  stpcpy(stpcpy(link, "/proc/thread-self/fd/"), first);
  const long size = raw(SYS_readlink, link, buffer, sizeof(buffer));
  return failed(size) ? std::string_view(given) : std::string_view(buffer, size);
}

long sight(int descriptor, const char* given, Sighting& sighting) {
  // A network file system's client must not answer from its cache: another may have seen a later change.
  struct statx file{};
  if (const long error =
          marked(SYS_statx, descriptor, "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, kMountAndTimes, &file))
    return error;
  const devices::Place place = place_of({descriptor, "", AT_EMPTY_PATH}, file);
  char buffer[PATH_MAX];
  std::string_view real = real_path(descriptor, given, buffer);
  sighting = glimpse(file, place);
  sighting.leaf = PathHash().add(real).leaf();
  sighting.path = std::max<uint64_t>(PathHash().add(real).whole(), 1);
  if (place.reach == Sighting::Reach::Named || place.reach == Sighting::Reach::Unnamed) {
    real.remove_prefix(std::min<size_t>(place.point_length, real.size()));
    const PathHash there = PathHash(place.path_on_server).add(real);
    sighting.leaf = there.leaf();
    if (place.has_folder) sighting.path_on_server = there.whole();
  }
  return 0;
}

long sight_by_name(int folder, const char* path, Sighting& sighting) {
  const SignalsBlocked blocked;
  const DescriptorsBorrowed borrowed;
  const long descriptor = raw(SYS_openat, folder, path, O_PATH | O_CLOEXEC);
  if (failed(descriptor)) return descriptor;
  const long error = sight(descriptor, path, sighting);
  raw(SYS_close, descriptor);
  return error;
}

long ask_cluster(const Sighting& sighting, SignalHold& signals) {
  Seat* seat = take_seat(Need::Essential);
  if (seat == nullptr) return -ENOMEM;
  seat->slot->frame = {.op = programs::Op::Ftok, .length = sizeof(sighting)};
  std::memcpy(seat->slot->data(), &sighting, sizeof(sighting));
  Exchange(*seat, signals).run();
  return seat->slot->frame.result;
}

// Whether the low 16 bits of the inode number show in the key, as in libc's formula and most others.
bool shows_inode(uint32_t key, const Sighting& file) {
  const auto holds = [&](uint32_t word) { return static_cast<uint16_t>(word ^ file.inode) == 0; };
  return holds(key) || holds(key >> 8) || holds(key >> 16) || holds(key ^ file.number) ||
         holds(key - file.number);
}

// True if ftok would have had to depart from its formula for this file.
[[gnu::noinline]] bool is_contested(const Clue& clue, SignalHold& signals) {
  Sighting whole;
  const long error =
      clue.path[0] != '\0' ? sight_by_name(clue.folder, clue.path, whole) : sight(clue.folder, "", whole);
  const bool is_still_there =
      error == 0 && whole.inode == clue.sighting.inode && whole.device == clue.sighting.device;
  return ask_cluster(is_still_there ? whole : clue.sighting, signals) != (clue.sighting.number & 0xff);
}

// Without the project.
uint32_t key_of(const struct stat& file) { return (file.st_ino & 0xffff) | (file.st_dev & 0xff) << 16; }

constinit thread_local key_t exempt_key = IPC_PRIVATE;

bool may_be_own(key_t key) {
  return key != IPC_PRIVATE && key != exempt_key && (key & 0xffffff) != last_from_ftok;
}

void warn_once(const char* path) {
  if (has_warned.exchange(true)) return;
  warn(
      "if this key is made from stat, it may be wrong: another machine may have other numbers for the file, "
      "or "
      "the same for another. Use ftok, or a file system that all machines mount from one source. The file: ",
      path[0] != '\0' ? path : "one that was open");
}

}  // namespace

void note_stat(const FileName& name, const struct statx& file, const devices::Place& place) {
  if (place.point_length == 0 && !place.doubtful) return;  // such as a pipe
  Clue& clue = place.doubtful ? doubtful_clue : clues[clues_noted++ % std::size(clues)];
  clue.sighting = glimpse(file, place);
  clue.folder = name.folder;
  const size_t length = std::strlen(name.path);
  clue.path[0] = '\0';
  if (length < sizeof(clue.path)) std::memcpy(clue.path, name.path, length + 1);
}

void exempt_from_review(key_t key) { exempt_key = key; }

void review_key(key_t key, SignalHold& signals) {
  if (!may_be_own(key)) return;
  const size_t count = std::min<size_t>(clues_noted.exchange(0), std::size(clues));
  for (size_t i = 0; i < count && !has_warned; ++i) {
    if (shows_inode(key, clues[i].sighting) && is_contested(Clue(clues[i]), signals))
      warn_once(clues[i].path);
  }
}

void review_unknown_key(key_t key, bool is_inline) {
  if (!may_be_own(key)) return;
  if (doubtful_clue.sighting.doubtful != 0) warn_once(doubtful_clue.path);
  if (user_has_doubts())
    warn_once("any on a file system that the agent's log names");  // a script may have made it
  // Code that makes this call by itself, as Go's does, takes the number of any call from a variable.
  if (!has_warned && may_have_unseen_stats(is_inline ? Sought::PossibleStats : Sought::Stats))
    warn_once("any that a library has passed to the kernel without libc");
}

long stat_for_ftok(const char* path, struct stat& file) {
  Sighting sighting;
  if (const long error = marked(SYS_stat, path, &file)) return error;
  if (const long error = enroll()) return error;
  if (const long error = sight_by_name(AT_FDCWD, path, sighting)) return error;
  SignalHold signals;
  const long bits = ask_cluster(sighting, signals);
  if (bits == -ENOTUNIQ) {
    warn(
        "ftok cannot tell whether this is the file with the same name and inode number that another node has "
        "used. Mount a shared file system at one path on all machines, or use another file: ",
        path);
  } else if (bits == -ENOSPC) {
    warn(
        "ftok has no room to remember another file, and needs to for this one. Use a file system that all "
        "machines mount from one source: ",
        path);
  }
  if (bits < 0) return bits;
  if (bits >= Sighting::kRecordLost)
    warn("the cluster has lost a shard, so ftok's key may differ from one that it gave before for ", path);
  file.st_ino = sighting.inode;
  file.st_dev = (sighting.number & ~0xffU) | bits % Sighting::kRecordLost;
  last_from_ftok = key_of(file);
  return 0;
}

KS_EXPORT key_t ftok(const char* path, int project) noexcept {
  struct stat file{};
  if (const long error = stat_for_ftok(path, file)) return to_libc(error);
  return static_cast<key_t>(key_of(file) | (project & 0xffU) << 24);
}

}  // namespace keyspan::shim
