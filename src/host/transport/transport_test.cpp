#include "transport/transport.h"

#include <gtest/gtest.h>

#include <random>

#include "transport/sockets.h"

namespace keyspan::transport {
namespace {

const ClusterKey kKey(Secret{1});
const ClusterKey kOtherKey(Secret{2});

// A loopback address that no other test uses.
Address fresh_address() { return {127U << 24 | (std::random_device()() & 0xfefefe) | 0x10101, 7999}; }

struct End : NetworkListener {
  End(os::EventLoop& loop, const ClusterKey& key) : transport(loop, address, key) {
    transport.set_listener(*this);
  }
  void on_frame(const Address& from, Lane, Bytes frame) override {
    sender = from;
    frames.emplace_back(frame);
  }
  void on_datagram(const Address&, Topic, const Bytes& datagram) override {
    datagrams.emplace_back(datagram);
  }
  void on_connection_lost(const Address&, Lane) override { ++losses; }

  Address address = fresh_address();
  Transport transport;
  Address sender;
  std::vector<std::string> frames;
  std::vector<std::string> datagrams;
  int losses = 0;
};

// Runs the loop until `done`, which may also send; gives up after a minute.
bool run(os::EventLoop& loop, End& a, End& b, const std::function<bool()>& done) {
  struct Flusher : os::Task {
    std::function<void()> turn;
    bool poll() override {
      turn();
      return false;
    }
    Time prepare_to_sleep() override { return os::SystemClock().now() + 1ms; }
  } flusher;
  const Time limit = loop.clock().now() + 60s;
  bool finished = false;
  flusher.turn = [&] {
    finished = done();
    a.transport.flush();
    b.transport.flush();
    if (finished || loop.clock().now() > limit) loop.stop();
  };
  loop.run(flusher);
  return finished;
}

TEST(Transport, CarriesFramesOfEverySizeInOrderAndAnswersOnTheSameConnection) {
  os::EventLoop loop;
  End a(loop, kKey);
  End b(loop, kKey);
  std::vector<std::string> sent;
  for (size_t size :
       {size_t{0}, size_t{1}, size_t{16379}, size_t{16380}, size_t{16384}, kMaxFrame, size_t{3}, size_t{0}}) {
    sent.emplace_back(size, static_cast<char>('a' + sent.size()));
    a.transport.send(b.address, Lane::Calls, Bytes(sent.back()));
  }
  a.transport.send_datagram(b.address, Topic::Links, Bytes("ping"));
  bool answered = false;
  ASSERT_TRUE(run(loop, a, b, [&] {
    if (b.frames.size() == sent.size() && !std::exchange(answered, true))
      b.transport.send(b.sender, Lane::Calls, Bytes("ok"));
    return !a.frames.empty() && !b.datagrams.empty();
  }));
  EXPECT_TRUE(b.frames == sent);
  EXPECT_EQ(a.frames[0], "ok");
  EXPECT_EQ(b.datagrams[0], "ping");
  EXPECT_EQ(b.transport.counters().connections, 1U);
}

// Bulk goes through worker threads, both ways at once, while more frames are queued behind it.
TEST(Transport, KeepsBulkAndSmallFramesInOrderAndNoticesALostPeer) {
  os::EventLoop loop;
  End a(loop, kKey);
  End b(loop, kKey);
  std::mt19937 random(1);
  std::vector<std::string> sent;
  size_t echoed = 0;
  bool dropped = false;
  ASSERT_TRUE(run(loop, a, b, [&] {
    if (sent.size() < 600 && sent.size() < a.frames.size() + 40) {
      sent.emplace_back(random() % (random() % 2 == 0 ? 100 : 300'000), static_cast<char>(sent.size()));
      a.transport.send(b.address, Lane::Pages, Bytes(sent.back()));
    }
    while (echoed < b.frames.size()) b.transport.send(a.address, Lane::Pages, Bytes(b.frames[echoed++]));
    if (a.frames.size() == 600 && !std::exchange(dropped, true)) {
      a.transport.send(b.address, Lane::Pages, Bytes(std::string(kMaxFrame, 'x')));
      a.transport.flush();
      a.transport.disconnect(b.address, Lane::Pages);
    }
    return b.losses > 0;
  }));
  a.frames.resize(600);
  EXPECT_TRUE(a.frames == sent);
  EXPECT_EQ(a.losses, 0);
}

TEST(Transport, GivesNothingToAPeerWithAnotherKey) {
  os::EventLoop loop;
  End a(loop, kKey);
  End b(loop, kOtherKey);
  a.transport.send(b.address, Lane::Calls, Bytes("secret"));
  a.transport.send_datagram(b.address, Topic::Links, Bytes("secret"));
  ASSERT_TRUE(run(loop, a, b, [&] { return a.losses > 0 && b.transport.counters().refused == 2; }));
  EXPECT_TRUE(b.frames.empty());
  EXPECT_TRUE(b.datagrams.empty());
}

// More than one batch, and more than a turn reads.
TEST(Transport, CarriesDataPacketsOnceBothEndsHaveHeardFromEachOther) {
  os::EventLoop loop;
  End a(loop, kKey);
  End b(loop, kKey);
  a.transport.send_datagram(b.address, Topic::DataPackets, Bytes("too soon"));
  b.transport.send_datagram(a.address, Topic::Links, Bytes("question"));
  std::vector<std::string> sent;
  ASSERT_TRUE(run(loop, a, b, [&] {
    if (!a.datagrams.empty() && sent.empty()) {
      a.transport.send_datagram(b.address, Topic::Links, Bytes(sent.emplace_back("answer")));
      for (size_t size = 0; size <= kMaxDataPacket; ++size)
        a.transport.send_datagram(b.address, Topic::DataPackets, Bytes(sent.emplace_back(size, 'p')));
      a.transport.flush();
      a.transport.send_datagram(b.address, Topic::Council, Bytes("lease"));
    }
    return b.datagrams.size() > sent.size();
  }));
  EXPECT_EQ(b.datagrams[1], "lease") << "it overtakes the data packets";
  std::erase(b.datagrams, "lease");
  EXPECT_TRUE(b.datagrams == sent);
  EXPECT_EQ(b.transport.counters().connections, 0U);
}

TEST(Transport, RefusesAnAddressThatIsInUse) {
  os::EventLoop loop;
  const End a(loop, kKey);
  EXPECT_ANY_THROW(Transport(loop, a.address, kKey));
}

constexpr Address kA{1, 1};
constexpr Address kB{2, 1};
constexpr Address kC{3, 1};

std::string seal(DatagramCipher& cipher, const Address& to, Topic topic, std::string_view text) {
  std::array<char, DatagramCipher::kLargest> out;
  return {out.data(), cipher.seal(to, topic, Bytes(std::string(text)), out)};
}

std::optional<std::string> open(DatagramCipher& cipher, const Address& from, std::string sealed) {
  const auto opened = cipher.open(from, sealed);
  return opened ? std::optional<std::string>(opened->plaintext) : std::nullopt;
}

class DatagramCipherTest : public testing::TestWithParam<Topic> {
 protected:
  DatagramCipherTest() { meet(a_, b_); }

  static void meet(DatagramCipher& a, DatagramCipher& b) {
    EXPECT_TRUE(open(b, kA, seal(a, kB, Topic::Links, "question")));
    EXPECT_TRUE(open(a, kB, seal(b, kA, Topic::Links, "answer")));
  }

  DatagramCipher a_{kKey, kA};
  DatagramCipher b_{kKey, kB};
};

INSTANTIATE_TEST_SUITE_P(Topics, DatagramCipherTest, testing::Values(Topic::Council, Topic::DataPackets));

TEST_P(DatagramCipherTest, RefusesChangedRepeatedAndMisdirectedDatagrams) {
  const std::string sealed = seal(a_, kB, GetParam(), "lease");
  EXPECT_EQ(sealed.find("lease"), std::string::npos);
  for (size_t i = 0; i < sealed.size(); ++i) {
    std::string changed = sealed;
    changed[i] ^= 1;
    EXPECT_FALSE(open(b_, kA, changed));
    EXPECT_FALSE(open(b_, kA, sealed.substr(0, i)));
  }
  DatagramCipher c(kKey, kC);
  EXPECT_FALSE(open(b_, kC, sealed));
  EXPECT_FALSE(open(c, kA, sealed));
  EXPECT_FALSE(open(a_, kB, sealed));
  EXPECT_EQ(open(b_, kA, sealed), "lease");
  EXPECT_FALSE(open(b_, kA, sealed));

  DatagramCipher restarted(kKey, kA);
  meet(restarted, b_);
  const std::string after_restart = seal(restarted, kB, GetParam(), "again");
  EXPECT_EQ(open(b_, kA, after_restart), "again");
  EXPECT_FALSE(open(b_, kA, sealed));
  EXPECT_FALSE(open(b_, kA, after_restart));
}

TEST_P(DatagramCipherTest, OpensOvertakenDatagramsOnce) {
  std::vector<std::string> sealed(100);
  for (std::string& one : sealed) one = seal(a_, kB, GetParam(), "x");
  for (int i : {99, 36, 98, 50}) EXPECT_TRUE(open(b_, kA, sealed[i])) << i;
  for (int i : {99, 36, 98, 50, 35}) EXPECT_FALSE(open(b_, kA, sealed[i])) << i;
}

TEST_P(DatagramCipherTest, KeepsItsCountersWhenALateDatagramBringsBackAnEarlierAgent) {
  const std::string late = seal(a_, kB, Topic::Links, "late");
  const std::string to_a = seal(b_, kA, GetParam(), "x");
  const std::string from_a = seal(a_, kB, GetParam(), "x");
  EXPECT_TRUE(open(b_, kA, from_a));
  DatagramCipher restarted(kKey, kA);
  meet(restarted, b_);
  EXPECT_TRUE(open(b_, kA, late));
  EXPECT_NE(seal(b_, kA, GetParam(), "x"), to_a);
  EXPECT_FALSE(open(b_, kA, from_a));
}

TEST_P(DatagramCipherTest, OpensDatagramsThatOvertakeEachOtherAcrossNewKeys) {
  for (uint64_t round = 0; round < RollingKey::kDatagramsPerKey; ++round) {
    const std::string first = seal(a_, kB, GetParam(), "1");
    const std::string second = seal(a_, kB, GetParam(), "2");
    const std::string third = seal(a_, kB, GetParam(), "3");
    ASSERT_EQ(open(b_, kA, third), "3");
    ASSERT_EQ(open(b_, kA, first), "1");
    ASSERT_EQ(open(b_, kA, second), "2");
  }
}

TEST(RollingKey, ChangesAfterEachRunOfNumbers) {
  RollingKey key(Secret{1});
  const auto uses_key_of_run = [&](uint64_t counter, uint64_t run) {
    std::array<char, 16> text{};
    RollingKey::Tag tag = key.seal(counter, {}, text);
    const std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> cipher(EVP_CIPHER_CTX_new(),
                                                                            EVP_CIPHER_CTX_free);
    const std::array<uint64_t, 2> nonce{counter, 0};
    auto* data = reinterpret_cast<unsigned char*>(text.data());
    int size = 0;
    EVP_DecryptInit_ex2(cipher.get(), EVP_aes_256_gcm(),
                        ClusterKey(Secret{1}).derive(std::to_string(run)).data(),
                        reinterpret_cast<const unsigned char*>(nonce.data()), nullptr);
    EVP_CIPHER_CTX_ctrl(cipher.get(), EVP_CTRL_AEAD_SET_TAG, tag.size(), tag.data());
    EVP_DecryptUpdate(cipher.get(), data, &size, data, text.size());
    return EVP_DecryptFinal_ex(cipher.get(), data, &size) == 1 && text == std::array<char, 16>{};
  };
  EXPECT_TRUE(uses_key_of_run(0, 0));
  EXPECT_TRUE(uses_key_of_run(RollingKey::kDatagramsPerKey, 1));
  EXPECT_FALSE(uses_key_of_run(RollingKey::kDatagramsPerKey, 0));
  EXPECT_TRUE(uses_key_of_run(RollingKey::kDatagramsPerKey - 1, 0));
}

TEST(DatagramCipher, DoesNotRememberWhoAskedForAnEcho) {
  DatagramCipher a(kKey, kA);
  DatagramCipher b(kKey, kB);
  const std::string sealed = seal(a, kB, Topic::Echo, std::string(kMaxEcho, 'x'));
  EXPECT_EQ(sealed.size(), DatagramCipher::kLargest);
  EXPECT_TRUE(open(b, kA, sealed));
  EXPECT_FALSE(b.knows(kA));
}

// A KeyUpdate shows as a record more. The receiver gets it in two parts, and must be able to write between.
TEST(Tls, TakesANewKeyAfterEachRunOfRecords) {
  const TlsContext context(kKey);
  TlsSession client(context, TlsSession::Role::Client);
  TlsSession server(context, TlsSession::Role::Server);
  std::string up;
  std::string down;
  uint64_t received = 0;
  const auto count = [&](std::string_view text) { received += text.size(); };
  while (!server.established()) {
    ASSERT_TRUE(client.decrypt(std::exchange(down, {}), up, count));
    ASSERT_TRUE(server.decrypt(std::exchange(up, {}), down, count));
  }
  constexpr size_t kOneByteRecord = 23;
  constexpr uint64_t kUpdates = 40;
  uint64_t updates = 0;
  for (uint64_t sent = 1; sent <= kUpdates * TlsRecords::kRecordsPerKey + 1; ++sent, up.clear()) {
    client.encrypt("x", up);
    updates += up.size() > kOneByteRecord;
    const size_t cut = std::min<size_t>(up.size(), 1 + updates);
    ASSERT_TRUE(server.decrypt(std::string_view(up).substr(0, cut), down, count));
    ASSERT_TRUE(server.established() && client.established());
    ASSERT_TRUE(server.decrypt(std::string_view(up).substr(cut), down, count));
    ASSERT_EQ(received, sent);
  }
  EXPECT_EQ(updates, kUpdates);
}

TEST(DatagramCipher, TheClusterKeyDoesNotOpenARecordedDataPacket) {
  DatagramCipher a(kKey, kA);
  DatagramCipher b(kKey, kB);
  DatagramCipher later(kKey, kB);
  ASSERT_TRUE(open(a, kB, seal(b, kA, Topic::Links, "question")));
  const std::string answer = seal(a, kB, Topic::Links, "answer");
  const std::string data_packet = seal(a, kB, Topic::DataPackets, "data");
  ASSERT_TRUE(open(b, kA, answer) && open(later, kA, answer));
  EXPECT_EQ(open(b, kA, data_packet), "data");
  EXPECT_FALSE(open(later, kA, data_packet));
}

TEST(Resolve, TakesAnOptionalPortAndRefusesABadOne) {
  EXPECT_EQ(to_string(resolve("127.0.0.9")), "127.0.0.9:7460");
  EXPECT_EQ(to_string(resolve("127.0.0.9:80")), "127.0.0.9:80");
  for (const char* text : {"127.0.0.9:", "127.0.0.9:0", "127.0.0.9:65536", "127.0.0.9:x"})
    EXPECT_ANY_THROW(resolve(text));
}

}  // namespace
}  // namespace keyspan::transport
