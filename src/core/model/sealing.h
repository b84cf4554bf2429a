#pragma once

#include <cstdint>
#include <functional>

namespace keyspan {

// Whether a buffer's pages now stay on the node; see pages::Keep. If not, one has not come in
// time, or had to go to somebody who waited for it. `Wanted` also stands for a shard that has yet to hear of
// the keep.
enum class Sealing : uint8_t { Sealed, Missing, Wanted };

// Seals a keep, which ends with the last copy of this.
using Sealer = std::function<Sealing()>;

}  // namespace keyspan
