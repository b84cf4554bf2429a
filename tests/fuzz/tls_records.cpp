// The records of an established connection, after somebody on the network has changed and cut them.

#include "input.h"
#include "transport/tls.h"

namespace keyspan::fuzz {

using transport::TlsSession;

void run(Input input) {
  static const transport::TlsContext tls(transport::ClusterKey(transport::Secret{1}));
  TlsSession sender(tls, TlsSession::Role::Client);
  TlsSession reader(tls, TlsSession::Role::Server);
  std::string sealed;
  std::string reply;
  while (!reader.established()) {
    KS_CHECK(sender.decrypt(std::exchange(reply, {}), sealed, [](std::string_view) {}));
    KS_CHECK(reader.decrypt(std::exchange(sealed, {}), reply, [](std::string_view) {}));
  }

  std::string sent;
  for (int left = input.value<uint8_t>() % 4; left >= 0; --left) {
    const std::string text(input.value<uint16_t>(), static_cast<char>(left));
    sender.encrypt(text, sealed);
    sent += text;
  }
  std::string arriving = sealed;
  for (int left = input.value<uint8_t>() % 4; left > 0; --left) {
    const size_t place = input.value<uint32_t>() % (arriving.size() + 1);
    const size_t length = input.value<uint8_t>();
    arriving.replace(place, length, input.piece());
  }

  std::string received;
  bool is_open = true;
  for (Input wire(arriving); is_open && !wire.empty();) {
    std::vector<char> room(input.value<uint16_t>());
    const std::string_view part = input.empty() ? wire.rest() : wire.take(1 + input.value<uint16_t>());
    is_open = reader.decrypt(
        part, reply, [&] { return std::span(room); }, [&](std::string_view text) { received += text; });
  }
  KS_CHECK(sent.starts_with(received) && reply.empty());
  if (arriving == sealed) KS_CHECK(is_open && received == sent);
  if (!arriving.starts_with(sealed)) KS_CHECK(received != sent);
}

}  // namespace keyspan::fuzz
