#pragma once

// The kernel gives out the lowest free descriptor. So if nothing that lasts is taken on once a part of the
// table is full, the rest stays free for what is more urgent, and for files that are only read and closed.

#include <cstddef>
#include <cstdint>

namespace keyspan::os {

// How many eighths of the table each may fill.
enum class DescriptorUse : uint8_t { Segment = 6, Program = 7 };

size_t descriptor_limit();
bool has_descriptors_for(DescriptorUse use);

}  // namespace keyspan::os
