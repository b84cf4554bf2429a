#include "fuse/device.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <sys/mount.h>
#include <sys/uio.h>

namespace keyspan::fuse {

os::Fd open_device() {
  return os::Fd(os::must(open("/dev/fuse", O_RDWR | O_NONBLOCK | O_CLOEXEC),
                         "cannot open /dev/fuse (run `modprobe fuse`, or give the container that device)"));
}

os::Fd mount_on(int device, bool is_read_only, uint32_t largest_read) {
  constexpr char kFailure[] = "cannot mount a FUSE file system";
  const os::Fd context(os::must(fsopen("fuse", FSOPEN_CLOEXEC), kFailure));
  const std::string number = std::to_string(device);
  const std::string most = std::to_string(largest_read);
  const std::pair<const char*, const char*> options[] = {
      {"source", "keyspan"}, {"subtype", "keyspan"}, {"fd", number.c_str()},    {"rootmode", "40000"},
      {"user_id", "0"},      {"group_id", "0"},      {"max_read", most.c_str()}};
  for (const auto& [key, value] : options)
    os::must(fsconfig(context.get(), FSCONFIG_SET_STRING, key, value, 0), kFailure);
  os::must(fsconfig(context.get(), FSCONFIG_SET_FLAG, "allow_other", nullptr, 0), kFailure);
  if (is_read_only) os::must(fsconfig(context.get(), FSCONFIG_SET_FLAG, "ro", nullptr, 0), kFailure);
  os::must(fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0), kFailure);
  return os::Fd(os::must(
      fsmount(context.get(), FSMOUNT_CLOEXEC, MOUNT_ATTR_NOSUID | MOUNT_ATTR_NODEV | MOUNT_ATTR_NOATIME),
      kFailure));
}

bool send(int device, uint64_t request, int error, std::span<const std::byte> first,
          std::span<const std::byte> second) {
  fuse_out_header header{static_cast<uint32_t>(sizeof(header) + first.size() + second.size()), -error,
                         request};
  const iovec parts[] = {{&header, sizeof(header)},
                         {const_cast<std::byte*>(first.data()), first.size()},
                         {const_cast<std::byte*>(second.data()), second.size()}};
  return writev(device, parts, std::size(parts)) >= 0;
}

}  // namespace keyspan::fuse
