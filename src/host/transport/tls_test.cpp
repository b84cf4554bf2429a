#include "transport/tls.h"

#include <gtest/gtest.h>

#include <cstring>
#include <random>

namespace keyspan::transport {
namespace {

const ClusterKey kKey(Secret{1});

// A TlsSession whose peer is plain OpenSSL.
class Pair {
 public:
  explicit Pair(TlsSession::Role role) : ours_(context_, role) {
    SSL_CTX_set_ciphersuites(plain_.get(), "TLS_AES_128_GCM_SHA256");
    SSL_CTX_set_psk_server_callback(plain_.get(), give_key);
    SSL_CTX_set_psk_client_callback(plain_.get(), [](SSL* ssl, const char*, char* name, unsigned size,
                                                     unsigned char* out, unsigned room) {
      OPENSSL_strlcpy(name, "keyspan", size);
      return give_key(ssl, name, out, room);
    });
    theirs_.reset(SSL_new(plain_.get()));
    SSL_set_bio(theirs(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    role == TlsSession::Role::Client ? SSL_set_accept_state(theirs()) : SSL_set_connect_state(theirs());
    for (int flight = 0; flight < 3; ++flight) {
      SSL_do_handshake(theirs());
      EXPECT_EQ(we_read(their_output()), "");
    }
  }

  SSL* theirs() { return theirs_.get(); }

  std::string their_output() {
    std::string bytes(BIO_pending(SSL_get_wbio(theirs())), 0);
    BIO_read(SSL_get_wbio(theirs()), bytes.data(), bytes.size());
    return bytes;
  }

  std::string they_write(const std::string& text) {
    SSL_write(theirs(), text.data(), text.size());
    return their_output();
  }

  std::optional<std::string> we_read(std::string_view bytes) {
    std::string text;
    std::string reply;
    if (!ours_.decrypt(bytes, reply, [&](std::string_view part) { text += part; })) return std::nullopt;
    BIO_write(SSL_get_rbio(theirs()), reply.data(), reply.size());
    return text;
  }

  // Returns what they read.
  std::string we_write(const std::string& text) {
    std::string bytes;
    ours_.encrypt(text, bytes);
    BIO_write(SSL_get_rbio(theirs()), bytes.data(), bytes.size());
    size_t done = 0;
    for (size_t size = 0; SSL_read_ex(theirs(), &bytes[done], bytes.size() - done, &size) == 1;) done += size;
    return bytes.substr(0, done);
  }

 private:
  static unsigned give_key(SSL*, const char*, unsigned char* out, unsigned) {
    std::memcpy(out, kKey.derive("tls").data(), sizeof(Secret));
    return sizeof(Secret);
  }

  TlsContext context_{kKey};
  TlsSession ours_;
  std::unique_ptr<SSL_CTX, void (*)(SSL_CTX*)> plain_{SSL_CTX_new(TLS_method()), SSL_CTX_free};
  std::unique_ptr<SSL, void (*)(SSL*)> theirs_{nullptr, SSL_free};
};

class TlsWithOpenSsl : public testing::TestWithParam<TlsSession::Role> {};

INSTANTIATE_TEST_SUITE_P(Roles, TlsWithOpenSsl,
                         testing::Values(TlsSession::Role::Client, TlsSession::Role::Server));

TEST_P(TlsWithOpenSsl, CarriesTextOfAnySizeThatIsCutAnywhere) {
  Pair pair(GetParam());
  std::minstd_rand random(1);
  for (size_t size = 1; size <= 50'000; size += size % TlsRecords::kMostText < 600 ? 1 : 1973) {
    std::string text(size, 0);
    for (char& byte : text) byte = static_cast<char>(random());
    ASSERT_TRUE(pair.we_write(text) == text) << size;
    const std::string bytes = pair.they_write(text);
    std::string read;
    for (size_t done = 0; done < bytes.size();) {
      const size_t part = 1 + random() % (random() % 2 == 0 ? 6 : 2 * size);
      read += pair.we_read(bytes.substr(done, part)).value();
      done += part;
    }
    ASSERT_TRUE(read == text) << size;
  }
}

TEST_P(TlsWithOpenSsl, FollowsNewKeysBothWays) {
  Pair pair(GetParam());
  for (uint64_t sent = 0; sent <= 2 * TlsRecords::kRecordsPerKey; ++sent) {
    if (sent % 1000 == 999) SSL_key_update(pair.theirs(), SSL_KEY_UPDATE_NOT_REQUESTED);
    ASSERT_EQ(pair.we_write("x"), "x");
    ASSERT_EQ(pair.we_read(pair.they_write("y")), "y");
  }
}

TEST_P(TlsWithOpenSsl, RefusesAChangedRepeatedOrMissingRecordAndAnAlert) {
  const std::string filler(4 * TlsRecords::kMostText, 0);  // for a length that has grown
  for (size_t byte = 0; byte < TlsRecords::kOverhead + 4; ++byte) {
    Pair pair(GetParam());
    std::string record = pair.they_write("text");
    record[byte] ^= 1 << byte % 8;
    EXPECT_NE(pair.we_read(record), "text") << byte;
    EXPECT_FALSE(pair.we_read(filler)) << byte;
  }
  Pair repeated(GetParam());
  const std::string record = repeated.they_write("text");
  EXPECT_EQ(repeated.we_read(record), "text");
  EXPECT_FALSE(repeated.we_read(record));

  Pair missing(GetParam());
  missing.they_write("lost");
  EXPECT_FALSE(missing.we_read(missing.they_write("text")));

  Pair ended(GetParam());
  SSL_shutdown(ended.theirs());
  EXPECT_FALSE(ended.we_read(ended.their_output()));
}

}  // namespace
}  // namespace keyspan::transport
