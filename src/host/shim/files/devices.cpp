#include "shim/files/devices.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <cstring>
#include <tuple>

#include "abi/forwarded_files.h"
#include "shim/files/ftok.h"
#include "shim/ipc/exchange.h"
#include "shim/proc/absence.h"
#include "shim/runtime/descriptors.h"
#include "shim/runtime/kernel.h"
#include "shim/runtime/node_state.h"
#include "shim/runtime/numbered_path.h"
#include "shim/runtime/own_area.h"
#include "shim/signals/signals_blocked.h"

namespace keyspan::shim {
namespace {

using devices::Name;
using devices::Place;
using devices::Table;

constexpr int kLookupFlags = AT_EMPTY_PATH | AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT;
constexpr int kTries = 4;  // others may push an entry out before it is read

KS_OF_NODE constinit std::atomic<const Table*> the_table = nullptr;
constinit std::atomic<uint32_t> user = 0;  // as the agent last saw it
constinit std::atomic<long> refused_at = 0;

// Provisional numbers that this program has been given, each below its device. It keeps them, since it may
// compare a later number with one.
KS_OF_NODE constinit std::array<std::atomic<uint64_t>, 32> stopgaps{};

std::optional<uint32_t> stopgap_of(uint32_t device) {
  for (const std::atomic<uint64_t>& entry : stopgaps) {
    const uint64_t pair = entry.load();
    if (pair == 0) break;
    if (pair >> 32 == device) return static_cast<uint32_t>(pair);
  }
  return std::nullopt;
}

void keep_stopgap(uint32_t device, uint32_t number) {
  for (std::atomic<uint64_t>& entry : stopgaps) {
    uint64_t none = 0;
    if (entry.compare_exchange_strong(none, uint64_t{device} << 32 | number)) return;
  }
}

const Table* table() {
  const Table* known = the_table.load(std::memory_order_acquire);
  if (known != nullptr) return known;
  char path[64];
  stpcpy(stpcpy(stpcpy(path, warden::kNodeDirectory), "/"), devices::kTableName);
  const SignalsBlocked blocked;
  const DescriptorsBorrowed borrowed;
  const long file = raw(SYS_open, path, O_RDONLY | O_CLOEXEC);
  if (failed(file)) return nullptr;
  const long start = map_own(sizeof(Table), PROT_READ, MAP_SHARED, file);
  raw(SYS_close, file);
  if (failed(start)) return nullptr;
  user = raw(SYS_geteuid);
  if (!the_table.compare_exchange_strong(known, reinterpret_cast<const Table*>(start)))
    raw(SYS_munmap, start, sizeof(Table));
  return the_table.load();
}

long look(const FileName& name, unsigned mask, struct statx& file) {
  const int flags = (name.flags & kLookupFlags) | AT_NO_AUTOMOUNT | AT_STATX_DONT_SYNC;
  return marked(SYS_statx, name.folder, name.path, flags, mask, &file);
}

// The kernel's own form of a device number, which has 32 bits.
uint32_t pack(uint32_t major, uint32_t minor) { return (minor & 0xff) | major << 8 | (minor & ~0xffU) << 12; }
uint32_t major_of(dev_t device) { return device >> 8 & 0xfff; }
uint32_t minor_of(dev_t device) { return (device & 0xff) | (device >> 12 & 0xfff00); }

// A process that the agent will not serve, as in a nested namespace, asks at most once a second.
[[gnu::noinline]] std::optional<Place> ask_agent(const Table& table, const FileName& name, Name wanted) {
  timespec now{};
  raw(SYS_clock_gettime, CLOCK_MONOTONIC, &now);
  if (refused_at == now.tv_sec) return std::nullopt;
  struct statx file{};
  const bool is_there =
      wanted.mount != 0 && look(name, STATX_MNT_ID, file) == 0 && device_of(file) == wanted.device;
  for (int tries = 0; tries < kTries; ++tries) {
    const long asker = tell_agent({.op = programs::Op::Device,
                                   .flags = static_cast<int32_t>(wanted.device),
                                   .value = static_cast<int64_t>(is_there ? wanted.mount : 0),
                                   .size = is_there ? file.stx_mnt_id : 0});
    if (asker < 0) break;
    user = static_cast<uint32_t>(asker);
    if (const std::optional<Place> place = table.find({is_there ? wanted.mount : 0, wanted.device, user}))
      return place;
  }
  refused_at = now.tv_sec;
  return std::nullopt;
}

}  // namespace

uint32_t device_of(const struct statx& file) { return pack(file.stx_dev_major, file.stx_dev_minor); }

Place place_of(const FileName& name, const struct statx& file) {
  const Table* known = table();
  const Name wanted{file.stx_mnt_id, device_of(file), user};
  std::optional<Place> place = known != nullptr ? known->find(wanted) : std::nullopt;
  const std::optional<uint32_t> stopgap = stopgap_of(wanted.device);
  if ((!place || (place->provisional && !stopgap)) && known != nullptr)
    place = ask_agent(*known, name, wanted);
  if (!place && known != nullptr) place = known->find({0, wanted.device, user});
  if (place && stopgap) {
    place->number = *stopgap;
    place->doubtful = true;
  } else if (place && place->provisional) {
    keep_stopgap(wanted.device, place->number);
  }
  return place.value_or(Place{.number = wanted.device, .doubtful = true});
}

namespace {

// The program's own call goes first, since another preloaded library may stand in for it. This second look
// finds the mount.
dev_t cluster_device(const FileName& name, dev_t device) {
  struct statx file{};
  if (look(name, kMountAndTimes, file) == 0) {
    const Place place = place_of(name, file);
    // The tracer may have corrected it already.
    if (device == device_of(file) || device == place.number) {
      note_stat(name, file, place);
      return place.number;
    }
  }
  if (device > UINT32_MAX) return device;
  file = {.stx_dev_major = major_of(device), .stx_dev_minor = minor_of(device)};
  return place_of(name, file).number;  // it has gone since
}

// Of the real file, if this is a spread worker's forwarded one.
template <class Value>
std::optional<Value> attribute_behind(const FileName& name, uint64_t inode, const char* attribute) {
  if (!spread::may_be_forwarded(inode)) return std::nullopt;
  const SignalsBlocked blocked;
  const DescriptorsBorrowed borrowed;
  const bool has_path = name.path != nullptr && *name.path != '\0';
  const long file = has_path ? marked(SYS_openat, name.folder, name.path, O_PATH | O_CLOEXEC) : name.folder;
  if (failed(file)) return std::nullopt;
  Value real{};
  const long size =
      marked(SYS_getxattr, NumberedPath("/proc/thread-self/fd/", file).text, attribute, &real, sizeof real);
  if (has_path) raw(SYS_close, file);
  return size == sizeof real ? std::optional(real) : std::nullopt;
}

std::optional<spread::FileIdentity> identity_behind(const FileName& name, uint64_t inode) {
  return attribute_behind<spread::FileIdentity>(name, inode, spread::kIdentityAttribute);
}

}  // namespace

std::optional<int64_t> key_behind(const char* path, uint64_t inode) {
  return attribute_behind<int64_t>({AT_FDCWD, path, 0}, inode, spread::kKeyAttribute);
}

bool user_has_doubts() {
  const Table* known = table();
  return known != nullptr && known->has_doubts(user);
}

void correct(const FileName& name, struct stat& file) {
  const std::optional<spread::FileIdentity> real = identity_behind(name, file.st_ino);
  file.st_dev = real ? real->device : cluster_device(name, file.st_dev);
  if (real) file.st_ino = real->inode;
  if (real && !S_ISREG(real->mode))
    std::tie(file.st_mode, file.st_rdev, file.st_size) = std::tuple(real->mode, real->special_device, 0);
}

void correct(const FileName& name, struct statx& file) {
  const std::optional<spread::FileIdentity> real = identity_behind(name, file.stx_ino);
  const dev_t number = real ? real->device : cluster_device(name, device_of(file));
  if (real) file.stx_ino = real->inode;
  if (real && !S_ISREG(real->mode)) {
    std::tie(file.stx_mode, file.stx_rdev_major, file.stx_rdev_minor, file.stx_size) =
        std::tuple(real->mode, major_of(real->special_device), minor_of(real->special_device), 0);
  }
  file.stx_dev_major = major_of(number);
  file.stx_dev_minor = minor_of(number);
}

std::optional<long> stat_call(const programs::SystemCall& call) {
  const auto& [a, b, c, d, e, f] = call.arguments;
  const auto text = [](long word) { return word != 0 ? reinterpret_cast<const char*>(word) : ""; };
  const auto make = [&](const FileName& name, long buffer) {
    const long result = marked(call.number, a, b, c, d, e);
    if (result == 0 && call.number == SYS_statx) correct(name, *reinterpret_cast<struct statx*>(buffer));
    if (result == 0 && call.number != SYS_statx) correct(name, *reinterpret_cast<struct stat*>(buffer));
    return call.number == SYS_fstat ? result : review_look(call, result);
  };
  switch (call.number) {
    case SYS_stat:
      return make({AT_FDCWD, text(a), 0}, b);
    case SYS_lstat:
      return make({AT_FDCWD, text(a), AT_SYMLINK_NOFOLLOW}, b);
    case SYS_fstat:
      return make({static_cast<int>(a), "", AT_EMPTY_PATH}, b);
    case SYS_newfstatat:
      return make({static_cast<int>(a), text(b), static_cast<int>(d)}, c);
    case SYS_statx:
      return make({static_cast<int>(a), text(b), static_cast<int>(c)}, e);
    default:
      return std::nullopt;
  }
}

}  // namespace keyspan::shim
