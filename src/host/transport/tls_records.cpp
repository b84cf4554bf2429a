#include "transport/tls_records.h"

#include <intel-ipsec-mb.h>
#include <openssl/crypto.h>

#include <algorithm>

namespace keyspan::transport {
namespace {

using namespace std::string_view_literals;
using Tag = std::array<uint8_t, 16>;

constexpr uint8_t kHandshake = 22;
constexpr uint8_t kApplicationData = 23;
constexpr std::string_view kHeaderStart = "\x17\x03\x03";
constexpr std::string_view kKeyUpdate = "\x18\x00\x00\x01\x00"sv;  // that asks for none in return
constexpr char kSessionTicket = 4;                                 // which any server may send
constexpr char kKeySize = 16;

// HKDF-Expand-Label with no context, which takes one HMAC for up to 32 bytes.
Secret expand_label(const ClusterKey& secret, const std::string& label, char size) {
  const std::string name = "tls13 " + label;
  return secret.derive(std::string{0, size, static_cast<char>(name.size())} + name + std::string{0, 1});
}

const uint8_t* octets(std::string_view text) { return reinterpret_cast<const uint8_t*>(text.data()); }

}  // namespace

TlsRecords::TlsRecords(const Secret& traffic_secret) : secret_(traffic_secret) { expand_key(); }

TlsRecords::~TlsRecords() { OPENSSL_cleanse(&secret_, sizeof(secret_)); }

void TlsRecords::expand_key() {
  IMB_AES128_GCM_PRE(cipher_routines(), expand_label(secret_, "key", kKeySize).data(), key_.get());
  std::copy_n(expand_label(secret_, "iv", sizeof(iv_)).begin(), iv_.size(), iv_.begin());
  sequence_ = 0;
}

void TlsRecords::update_key() {
  secret_ = ClusterKey(expand_label(secret_, "traffic upd", sizeof(Secret)));
  expand_key();
}

TlsRecords::Nonce TlsRecords::next_nonce() {
  Nonce nonce = iv_;
  for (size_t i = 0; i < sizeof(sequence_); ++i) nonce[nonce.size() - 1 - i] ^= sequence_ >> 8 * i;
  ++sequence_;
  return nonce;
}

char* TlsRecords::seal(const Bytes& text, size_t size, char* out) {
  Bytes::ChunkIterator chunks = text.chunk_begin();
  std::string_view chunk;
  const auto next = [&](size_t most) {
    if (chunk.empty()) {
      chunk = {chunks->data(), chunks->size()};
      ++chunks;
    }
    const std::string_view part = chunk.substr(0, most);
    chunk.remove_prefix(part.size());
    return part;
  };
  for (size_t done = 0; done < size; done += kMostText) {
    if (sequence_ == kRecordsPerKey) {
      out = seal_one(kHandshake, kKeyUpdate.size(), [](size_t) { return kKeyUpdate; }, out);
      update_key();
    }
    out = seal_one(kApplicationData, std::min(size - done, kMostText), next, out);
  }
  return out;
}

// `next` gives the text in parts, each of at most the size that it is told.
char* TlsRecords::seal_one(uint8_t type, size_t size, absl::FunctionRef<std::string_view(size_t)> next,
                           char* out) {
  const size_t length = size + kOverhead - kHeader;
  char* const length_field = out + kHeaderStart.copy(out, kHeader);
  length_field[0] = static_cast<char>(length >> 8);
  length_field[1] = static_cast<char>(length);
  uint8_t* body = reinterpret_cast<uint8_t*>(out) + kHeader;
  IMB_MGR* routines = cipher_routines();
  gcm_context_data state;
  IMB_AES128_GCM_INIT(routines, key_.get(), &state, next_nonce().data(), body - kHeader, kHeader);
  for (const uint8_t* const end = body + size; body < end;) {
    const std::string_view part = next(end - body);
    IMB_AES128_GCM_ENC_UPDATE(routines, key_.get(), &state, body, octets(part), part.size());
    body += part.size();
  }
  IMB_AES128_GCM_ENC_UPDATE(routines, key_.get(), &state, body, &type, 1);
  IMB_AES128_GCM_ENC_FINALIZE(routines, key_.get(), &state, body + 1, sizeof(Tag));
  return out + kHeader + length;
}

std::optional<size_t> TlsRecords::size_of(std::string_view header) {
  const size_t size = kHeader + (octets(header)[3] << 8 | octets(header)[4]);
  if (!header.starts_with(kHeaderStart) || size < kOverhead || size > kOverhead + kMostText)
    return std::nullopt;
  return size;
}

// No agent pads its records, so the type is the last byte.
std::optional<size_t> TlsRecords::open(std::string_view record, char* out) {
  const size_t size = record.size() - kOverhead;
  gcm_context_data state;
  Tag tag{};
  IMB_AES128_GCM_DEC(cipher_routines(), key_.get(), &state, reinterpret_cast<uint8_t*>(out),
                     octets(record) + kHeader, size + 1, next_nonce().data(), octets(record), kHeader,
                     tag.data(), tag.size());
  if (CRYPTO_memcmp(tag.data(), octets(record) + record.size() - tag.size(), tag.size()) != 0)
    return std::nullopt;
  if (out[size] == kApplicationData) return size;
  if (out[size] == kHandshake && out[0] == kSessionTicket) return 0;
  if (out[size] != kHandshake || std::string_view(out, size) != kKeyUpdate) return std::nullopt;
  update_key();
  return 0;
}

}  // namespace keyspan::transport
