#include "shim/files/local_output.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/statfs.h>

#include "shim/files/devices.h"
#include "shim/files/open_files.h"
#include "shim/process/process.h"
#include "shim/runtime/bad_pointers.h"
#include "shim/runtime/latest.h"
#include "shim/runtime/questions.h"

namespace keyspan::shim {
namespace {

constexpr long kZfs = 0x2fc12fc1;
constexpr long kOneMachinesTypes[] = {EXT4_SUPER_MAGIC,
                                      XFS_SUPER_MAGIC,
                                      BTRFS_SUPER_MAGIC,
                                      TMPFS_MAGIC,
                                      F2FS_SUPER_MAGIC,
                                      OVERLAYFS_SUPER_MAGIC,
                                      kZfs};

enum class Interest : uint8_t { Unknown, Some, None };

constinit std::atomic<Interest> runners_interest = Interest::Unknown;
constinit Latest<std::atomic<uint64_t>, 32> written_devices{};

}  // namespace

void review_outputs_afresh() {
  runners_interest = Interest::Unknown;
  written_devices.added = 0;
}

void review_output(int descriptor) {
  if (runners_interest == Interest::None || may_have_own_filter()) return;
  if (runners_interest == Interest::Unknown)
    runners_interest = may_have_spread() ? Interest::Some : Interest::None;
  struct statx file{};
  struct statfs system{};
  if (runners_interest == Interest::None ||
      (marked(SYS_fcntl, descriptor, F_GETFL) & O_ACCMODE) == O_RDONLY || !glance_at(descriptor, file) ||
      !S_ISREG(file.stx_mode) || !written_devices.add(device_of(file)) ||
      raw(SYS_fstatfs, descriptor, &system) != 0 || std::ranges::count(kOneMachinesTypes, system.f_type) == 0)
    return;
  if (ask_tracer(Question::WillWriteFile, descriptor) == 0) runners_interest = Interest::None;
}

}  // namespace keyspan::shim
