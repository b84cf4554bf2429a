#include "shim/files/sightings.h"

#include <fcntl.h>

#include <algorithm>
#include <climits>
#include <cstring>

#include "abi/path_hash.h"
#include "shim/files/long_paths.h"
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

// A network file system's client must not answer from its cache: another may have seen a later change.
long look_afresh(int folder, const char* path, struct statx& file) {
  return marked(SYS_statx, folder, path, AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, kMountAndTimes, &file);
}

// The path without links. There may be no /proc, as after chroot.
std::string_view real_path(int descriptor, const char* given, char (&buffer)[PATH_MAX]) {
  char digits[12] = {};
  char* first = std::end(digits) - 1;
  for (; descriptor != 0 || *first == '\0'; descriptor /= 10)
    *--first = static_cast<char>('0' + descriptor % 10);
  char link[48];
  stpcpy(stpcpy(link, "/proc/thread-self/fd/"), first);
  const long size = raw(SYS_readlink, link, buffer, sizeof(buffer));
  return failed(size) ? follow_path(given, buffer) : std::string_view(buffer, size);
}

template <class Request>
long ask(const Request& request, int32_t flags = 0) {
  return tell_agent({.op = programs::Op::Ftok, .flags = flags, .length = sizeof(request)}, &request,
                    Need::Essential);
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

// The buffer starts with the part that has been followed, up to `end`, and ends with the `rest`.
std::string_view follow_path(const char* path, char (&buffer)[PATH_MAX]) {
  constexpr int kMostLinks = 40;
  const size_t size = std::strlen(path) + 1;
  if (size == 1 || size > sizeof(buffer)) return {};
  char* rest = static_cast<char*>(std::memcpy(std::end(buffer) - size, path, size));
  char* end = buffer;
  if (struct statx folder{}; *path != '/') {
    look_afresh(AT_FDCWD, "", folder);
    if (failed(raw(SYS_getcwd, buffer, rest - buffer)) || *buffer != '/') return {};
    if (buffer[1] != '\0') end += std::strlen(buffer);
  }
  for (int links = 0; *rest != '\0';) {
    while (*rest == '/') ++rest;
    const char* const start = rest;
    while (*rest != '/' && *rest != '\0') ++rest;
    const std::string_view name(start, rest);
    if (start - end < 2) return {};
    if (name == "..") {
      if (end != buffer) end = buffer + std::string_view(buffer, end).rfind('/');
    } else if (!name.empty() && name != ".") {
      char* const parent = end;
      struct statx folder{};
      *end = '\0';
      look_afresh(AT_FDCWD, end == buffer ? "/" : buffer, folder);
      *end++ = '/';
      end = std::ranges::copy(name, end).out;
      *end = '\0';
      char* const target = end + 1;
      const long length = marked(SYS_readlink, buffer, target, rest - target);
      if (length <= 0) continue;
      if (length == rest - target || ++links > kMostLinks) return {};
      end = *target == '/' ? buffer : parent;
      rest = static_cast<char*>(std::memmove(rest - length, target, length));
    }
  }
  return end == buffer ? std::string_view("/") : std::string_view(buffer, end);
}

uint64_t path_substitute(const Sighting& file) { return sysv::digest(file.device, file.inode) | 1; }

long sight(int descriptor, const char* given, Sighting& sighting) {
  struct statx file{};
  if (const long error = look_afresh(descriptor, "", file)) return error;
  const devices::Place place = place_of({descriptor, "", AT_EMPTY_PATH}, file);
  char buffer[PATH_MAX];
  std::string_view real = real_path(descriptor, given, buffer);
  sighting = glimpse(file, place);
  if (real.empty() && *given != '\0') {
    const std::optional<PathHash> whole =
        place.reach == Sighting::Reach::Local ? hash_long_path(given, buffer) : std::nullopt;
    sighting.path = whole ? whole->whole() : path_substitute(sighting);
    if (whole) sighting.bound_from = place.path_on_server;
    return 0;
  }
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
  const long error = sight(descriptor, folder == AT_FDCWD || *path == '/' ? path : "", sighting);
  raw(SYS_close, descriptor);
  return error;
}

long ask_cluster(const Sighting& sighting) { return ask(sighting); }

long ask_cluster(const sysv::Memo& memo) { return ask(memo); }

long ask_in_any_space(const sysv::Memo& memo) { return ask(memo, 1); }

bool is_on_node(std::string_view real_path, int32_t pid) {
  const programs::Frame frame{.op = programs::Op::FindFile, .id = pid, .length = real_path.size()};
  return real_path.size() > 1 && tell_agent(frame, real_path.data(), Need::Essential) == 0;
}

}  // namespace keyspan::shim
