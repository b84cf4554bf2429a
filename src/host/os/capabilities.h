#pragma once

#include <linux/capability.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cstdint>

namespace keyspan::os {

// While this lives, the calling thread does without the capabilities in a mask.
class CapabilitiesLowered {
 public:
  static constexpr uint64_t kAll = ~uint64_t{0};

  explicit CapabilitiesLowered(uint64_t mask) {
    if (syscall(SYS_capget, &thread_, held_.data()) != 0) return;
    auto lowered = held_;
    lowered[0].effective &= ~static_cast<uint32_t>(mask);
    lowered[1].effective &= ~static_cast<uint32_t>(mask >> 32);
    has_worked_ = mask == 0 || syscall(SYS_capset, &thread_, lowered.data()) == 0;
  }
  CapabilitiesLowered(const CapabilitiesLowered&) = delete;
  ~CapabilitiesLowered() {
    if (has_worked_) syscall(SYS_capset, &thread_, held_.data());
  }

  explicit operator bool() const { return has_worked_; }

 private:
  __user_cap_header_struct thread_{_LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> held_{};
  bool has_worked_ = false;
};

}  // namespace keyspan::os
