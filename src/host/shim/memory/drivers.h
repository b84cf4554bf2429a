#pragma once

// A privileged process's SHM_RDONLY attachment is a private mapping, and a driver that pins a page of it gets
// a copy. If the process can also write that segment, it would read the copy past its own stores; see
// pager/faults/stale_copies.h. So one that has both attachments and a driver's device is ended.

#include <sys/stat.h>

#include <cstdint>

namespace keyspan::shim {

// By Linux's fixed numbers: consoles and serial ports, pseudoterminals, ttyACM, ttyUSB and hvc.
constexpr bool is_terminal_major(uint32_t kind) {
  return kind == 4 || kind == 5 || (kind >= 136 && kind <= 143) || kind == 166 || kind == 188 || kind == 229;
}

// All but /dev/null and its kin, terminals and /dev/fuse.
constexpr bool may_pin_pages(const struct statx& file) {
  const uint32_t kind = file.stx_rdev_major;
  return S_ISCHR(file.stx_mode) && kind != 1 && !is_terminal_major(kind) &&
         (kind != 10 || file.stx_rdev_minor != 229);
}

// Each follows its event, so of two threads' events the later sees both.
void review_attachment(uintptr_t start, bool is_private);
void review_device(int descriptor);

// Call when the process may have got descriptors in another way.
void review_devices();

}  // namespace keyspan::shim
