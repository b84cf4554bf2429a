#include "shim/files/sightings.h"

#include <fcntl.h>

#include <algorithm>
#include <climits>
#include <cstring>

#include "abi/path_hash.h"
#include "shim/ipc/exchange.h"
#include "shim/runtime/descriptors.h"
#include "shim/runtime/kernel.h"

namespace keyspan::shim {
namespace {

using devices::PathHash;
using sysv::Sighting;

// Many files have the same whole second.
uint64_t instant(const statx_timestamp& time) {
  return time.tv_nsec == 0 ? 0 : time.tv_sec * 1'000'000'000 + time.tv_nsec;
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

template <class Request>
long ask(const Request& request) {
  return tell_agent({.op = programs::Op::Ftok, .length = sizeof(request)}, &request, Need::Essential);
}

}  // namespace

Sighting glimpse(const struct statx& file, const devices::Place& place) {
  return {.inode = file.stx_ino,
          .number = place.number,
          .reach = place.reach,
          .doubtful = place.doubtful,
          .exported = place.exported,
          .device = uint64_t{place.machine} << 32 | device_of(file),
          .born = (file.stx_mask & STATX_BTIME) != 0 ? instant(file.stx_btime) : 0,
          .changed = instant(file.stx_ctime)};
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
  } else {
    sighting.bound_from = place.path_on_server;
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

long ask_cluster(const Sighting& sighting) { return ask(sighting); }

long ask_cluster(const sysv::Memo& memo) { return ask(memo); }

}  // namespace keyspan::shim
