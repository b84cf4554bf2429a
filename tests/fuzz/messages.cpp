// Every message between agents. Whatever decodes must survive a second trip unchanged.

#include "council/messages.h"

#include <absl/strings/cord_buffer.h>

#include "base/codec.h"
#include "council/delta.h"
#include "input.h"
#include "pages/protocol.h"
#include "replication/messages.h"
#include "sysv/protocol.h"

namespace keyspan::fuzz {
namespace {

template <auto Decode>
void round_trip(const Bytes& bytes) {
  const auto first = Decode(bytes);
  if (!first) return;
  const Bytes encoded = encode(*first);
  const auto second = Decode(encoded);
  KS_CHECK(second && encode(*second) == encoded);
}

constexpr std::array kDecoders{
    round_trip<decode<council::Message>>, round_trip<decode<council::Delta>>,
    round_trip<decode<ClusterMap>>,       round_trip<decode<replication::Message>>,
    round_trip<sysv::decode_command>,     round_trip<sysv::decode_notice>,
    round_trip<pages::decode_command>,    round_trip<pages::decode_notice>,
};

// As from the network, where a message may lie in several buffers.
Bytes in_chunks(std::string_view text, size_t chunk) {
  Bytes bytes;
  for (size_t at = 0; at < text.size(); at += chunk) {
    const std::string_view part = text.substr(at, chunk);
    absl::CordBuffer buffer = absl::CordBuffer::CreateWithDefaultLimit(chunk + 16);
    part.copy(buffer.data(), part.size());
    buffer.SetLength(part.size());
    bytes.Append(std::move(buffer));
  }
  return bytes;
}

}  // namespace

void run(Input input) {
  const auto check = kDecoders.at(input.value<uint8_t>() % kDecoders.size());
  const size_t chunk = 1 + 8 * input.value<uint8_t>();
  check(in_chunks(input.rest(), chunk));
}

}  // namespace keyspan::fuzz
