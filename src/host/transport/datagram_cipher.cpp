#include "transport/datagram_cipher.h"

#include <cstring>

#include "base/check.h"
#include "transport/sockets.h"

namespace keyspan::transport {
namespace {

// In all but a data packet, the sender's public key follows.
struct [[gnu::packed]] Header {
  Topic topic;
  uint64_t counter;
  RollingKey::Tag tag;
};
static_assert(kMaxDataPacket + sizeof(Header) == DatagramCipher::kLargest);

Header& header_of(std::span<char> sealed) { return *reinterpret_cast<Header*>(sealed.data()); }

// What is authenticated beside the text.
std::array<uint32_t, 6> context_of(const Header& header, const Address& from, const Address& to) {
  return {kProtocolVersion, from.ip, from.port, to.ip, to.port, static_cast<uint32_t>(header.topic)};
}

bool unseal(RollingKey& key, const Header& header, const Address& from, const Address& to,
            std::span<char> text) {
  const auto context = context_of(header, from, to);
  return key.open(header.counter, std::as_bytes(std::span(context)), text, header.tag);
}

}  // namespace

bool DatagramCipher::Window::admits(uint64_t counter) const {
  return counter > highest || (highest - counter < 64 && (seen >> (highest - counter) & 1) == 0);
}

void DatagramCipher::Window::add(uint64_t counter) {
  if (counter > highest) {
    seen = counter - highest < 64 ? seen << (counter - highest) : 0;
    highest = counter;
  }
  seen |= uint64_t{1} << (highest - counter);
}

DatagramCipher::DatagramCipher(const ClusterKey& key, const Address& self)
    : key_(key), self_(self), private_key_(EVP_PKEY_Q_keygen(nullptr, nullptr, "X25519")) {
  size_t size = public_key_.size();
  KS_CHECK(private_key_ && EVP_PKEY_get_raw_public_key(private_key_.get(), public_key_.data(), &size) == 1);
  static_assert(kMaxEcho + sizeof(PublicKey) == kMaxDataPacket);
  sealer_ = make_cipher("datagram", {public_key_});
}

DatagramCipher::Cipher DatagramCipher::make_cipher(std::string_view purpose,
                                                   std::initializer_list<PublicKey> parts) const {
  std::string label(purpose);
  for (const PublicKey& part : parts) label.append(part.begin(), part.end());
  return RollingKey(key_.derive(label));
}

DatagramCipher::Peer* DatagramCipher::data_packet_peer(const Address& address) {
  const auto found = peers_.find(address);
  if (found == peers_.end()) return nullptr;
  Peer& peer = found->second;
  if (peer.data_packet_sealer) return &peer;

  const Key theirs(
      EVP_PKEY_new_raw_public_key(EVP_PKEY_X25519, nullptr, peer.public_key.data(), peer.public_key.size()));
  const std::unique_ptr<EVP_PKEY_CTX, Free> exchange(EVP_PKEY_CTX_new(private_key_.get(), nullptr));
  Secret shared;
  size_t size = shared.size();
  KS_CHECK(EVP_PKEY_derive_init(exchange.get()) == 1 &&
           EVP_PKEY_derive_set_peer_ex(exchange.get(), theirs.get(), 0) == 1 &&
           EVP_PKEY_derive(exchange.get(), shared.data(), &size) == 1);
  peer.data_packet_sealer = make_cipher("parcel", {shared, public_key_, peer.public_key});
  peer.data_packet_opener = make_cipher("parcel", {shared, peer.public_key, public_key_});
  return &peer;
}

size_t DatagramCipher::seal(const Address& to, Topic topic, const Bytes& plaintext,
                            std::span<char, kLargest> out) {
  KS_CHECK(plaintext.size() <= max_size(topic));
  Header& header = header_of(out);
  header.topic = topic;
  RollingKey* key = &*sealer_;
  size_t start = sizeof(Header);
  if (topic == Topic::DataPackets) {
    Peer* peer = data_packet_peer(to);
    if (peer == nullptr) return 0;
    key = &*peer->data_packet_sealer;
    header.counter = ++peer->counters.data_packets_sealed;
  } else {
    header.counter = ++sealed_;
    std::memcpy(out.data() + start, public_key_.data(), public_key_.size());
    start += public_key_.size();
  }
  copy_out(plaintext, out.data() + start);
  const auto context = context_of(header, self_, to);
  header.tag =
      key->seal(header.counter, std::as_bytes(std::span(context)), out.subspan(start, plaintext.size()));
  return start + plaintext.size();
}

std::optional<DatagramCipher::Opened> DatagramCipher::open_data_packet(const Address& from,
                                                                       std::span<char> sealed) {
  Header& header = header_of(sealed);
  const std::span<char> text = sealed.subspan(sizeof(Header));
  Peer* peer = data_packet_peer(from);
  if (peer == nullptr || !peer->counters.data_packets.admits(header.counter) ||
      !unseal(*peer->data_packet_opener, header, from, self_, text)) {
    return std::nullopt;
  }
  peer->counters.data_packets.add(header.counter);
  return Opened{Topic::DataPackets, {text.data(), text.size()}};
}

std::optional<DatagramCipher::Opened> DatagramCipher::open(const Address& from, std::span<char> sealed) {
  if (sealed.size() < sizeof(Header)) return std::nullopt;
  Header& header = header_of(sealed);
  if (header.topic == Topic::DataPackets) return open_data_packet(from, sealed);

  Peer restarted;
  PublicKey& public_key = restarted.public_key;
  if (sealed.size() < sizeof(Header) + public_key.size()) return std::nullopt;
  std::memcpy(public_key.data(), sealed.data() + sizeof(Header), public_key.size());
  const std::span<char> text = sealed.subspan(sizeof(Header) + public_key.size());

  const auto known = peers_.find(from);
  const bool is_known = known != peers_.end() && known->second.public_key == public_key;
  if (!is_known) {
    restarted.opener = make_cipher("datagram", {public_key});
    if (const auto old = displaced_.find(public_key); old != displaced_.end())
      restarted.counters = old->second;
  }
  Peer& peer = is_known ? known->second : restarted;
  if (!peer.counters.others.admits(header.counter) || !unseal(*peer.opener, header, from, self_, text))
    return std::nullopt;
  peer.counters.others.add(header.counter);
  if (!is_known && header.topic != Topic::Echo) {
    if (known != peers_.end()) displaced_[known->second.public_key] = known->second.counters;
    peers_[from] = std::move(restarted);
  }
  return Opened{header.topic, {text.data(), text.size()}};
}

}  // namespace keyspan::transport
