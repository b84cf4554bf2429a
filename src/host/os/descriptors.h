#pragma once

// The kernel gives out the lowest free descriptor. So if nothing that lasts is taken on once a part of the
// table is full, the rest stays free for what is more urgent, and for files that are only read and closed.

#include <sys/types.h>

#include <cstddef>
#include <cstdint>
#include <optional>
#include <utility>

namespace keyspan::os {

enum class DescriptorUse : uint8_t { Segment, Program };

// While it lives, some descriptors count as a user's. For one thread.
class DescriptorCharge {
 public:
  DescriptorCharge() = default;
  DescriptorCharge(uid_t user, size_t count);
  DescriptorCharge(DescriptorCharge&& other) noexcept { *this = std::move(other); }
  DescriptorCharge& operator=(DescriptorCharge&& other) noexcept;
  ~DescriptorCharge();

 private:
  uid_t user_ = 0;
  size_t count_ = 0;
};

size_t descriptor_limit();

// A user who is charged for an eighth of the table is refused before the others are.
bool has_descriptors_for(DescriptorUse use, std::optional<uid_t> user = {});

}  // namespace keyspan::os
