#pragma once

// Packets on a Unix socket, with descriptors. No function blocks.

#include <cstddef>
#include <span>

#include "os/fd.h"

namespace keyspan::os {

inline constexpr size_t kMaxPacketDescriptors = 5;

bool send_packet(int socket, const void* data, size_t size, std::span<const int> descriptors = {});

// Returns the packet's whole size, 0 at the end, or -errno. Descriptors past `descriptors` are discarded.
long receive_packet(int socket, void* data, size_t size, std::span<Fd> descriptors = {});

// Removes what MSG_PEEK has shown.
void take_peeked(int socket, void* data, size_t size);

}  // namespace keyspan::os
