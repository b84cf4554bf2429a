// Every message between agents. Whatever decodes must survive a second trip unchanged.

#include "council/messages.h"

#include <absl/strings/cord_buffer.h>

#include "base/codec.h"
#include "council/map/delta.h"
#include "input.h"
#include "pages/protocol.h"
#include "replication/messages.h"
#include "sysv/protocol.h"

namespace keyspan::fuzz {
namespace {

template <class T, Format Layout = Format::Fixed>
void round_trip(const Bytes& bytes) {
  const auto first = decode<T>(bytes, Layout);
  if (!first) return;
  const Bytes encoded = encode(*first, Layout);
  const auto second = decode<T>(encoded, Layout);
  KS_CHECK(second && encode(*second, Layout) == encoded);
}

template <class T, auto Validate>
void validated(const Bytes& bytes) {
  Validate(bytes);
  round_trip<T>(bytes);
}

constexpr std::array kDecoders{
    round_trip<council::Message>,
    round_trip<council::Delta>,
    round_trip<ClusterMap>,
    round_trip<replication::Message, Format::Compact>,
    round_trip<sysv::Command, Format::Compact>,
    round_trip<sysv::Notice, Format::Compact>,
    validated<pages::Command, pages::decode_command>,
    validated<pages::Notice, pages::decode_notice>,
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
