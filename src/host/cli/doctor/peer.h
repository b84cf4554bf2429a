#pragma once

#include "base/time.h"
#include "model/ids.h"
#include "transport/tls.h"

namespace keyspan::doctor {

inline constexpr auto kPatience = 3s;

// Tests the peer's agent, and the path to it and back with small and large packets. Throws what it finds.
void probe(const transport::ClusterKey& key, const transport::TlsContext& tls, uint32_t own_ip,
           const Address& peer);

}  // namespace keyspan::doctor
