#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "transport/cluster_key.h"
#include "transport/gcm_key.h"

namespace keyspan::transport {

// One direction of an established connection: the records of RFC 8446, section 5, with
// TLS_AES_128_GCM_SHA256. OpenSSL would copy each byte twice at each end, and this ciphers straight from and
// to the caller's memory. See journal/decisions/cost-of-a-byte.md.
class TlsRecords {
 public:
  static constexpr size_t kHeader = 5;
  static constexpr size_t kMostText = size_t{1} << 14;
  static constexpr size_t kOverhead = kHeader + 1 + 16;  // with the text's type, and the tag

  // RFC 8446, 5.5, allows 2^24.5. A new key is cheap, so it comes often enough for every busy run to try it.
  static constexpr uint64_t kRecordsPerKey = 1 << 14;

  explicit TlsRecords(const Secret& traffic_secret);
  ~TlsRecords();

  // The room that seal() needs for so much text.
  static constexpr size_t room_for(size_t text) { return text + (text / kMostText + 1) * 3 * kOverhead; }

  // Seals the first `size` bytes of `text`, and returns where their records end.
  char* seal(const Bytes& text, size_t size, char* out);

  // Of the whole record that has this header. Empty if no record may.
  static std::optional<size_t> size_of(std::string_view header);

  // Takes one whole record, and returns the size of its text. `out` needs room for one byte more, and holds
  // rubbish if the result is empty: the record was forged, or ends the connection.
  std::optional<size_t> open(std::string_view record, char* out);

 private:
  using Nonce = std::array<uint8_t, 12>;

  void expand_key();
  void update_key();
  Nonce next_nonce();
  char* seal_one(uint8_t type, size_t size, absl::FunctionRef<std::string_view(size_t)> next, char* out);

  ClusterKey secret_;
  GcmKey key_ = allocate_gcm_key();
  Nonce iv_{};
  uint64_t sequence_ = 0;
};

}  // namespace keyspan::transport
