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

TEST(DatagramCipher, RefusesChangedRepeatedAndMisdirectedDatagrams) {
  const Address a{1, 1};
  const Address b{2, 1};
  DatagramCipher sender(kKey, a);
  DatagramCipher receiver(kKey, b);
  const std::string sealed = sender.seal(b, "lease");
  EXPECT_EQ(sealed.find("lease"), std::string::npos);
  for (size_t i = 0; i < sealed.size(); ++i) {
    std::string changed = sealed;
    changed[i] ^= 1;
    EXPECT_FALSE(receiver.open(a, changed));
    EXPECT_FALSE(receiver.open(a, sealed.substr(0, i)));
  }
  EXPECT_FALSE(receiver.open({3, 1}, sealed));
  EXPECT_FALSE(DatagramCipher(kKey, {3, 1}).open(a, sealed));
  EXPECT_EQ(receiver.open(a, sealed), "lease");
  EXPECT_FALSE(receiver.open(a, sealed));

  const std::string after_restart = DatagramCipher(kKey, a).seal(b, "again");
  EXPECT_EQ(receiver.open(a, after_restart), "again");
  EXPECT_FALSE(receiver.open(a, sealed));
  EXPECT_FALSE(receiver.open(a, after_restart));
}

TEST(Resolve, TakesAnOptionalPortAndRefusesABadOne) {
  EXPECT_EQ(to_string(resolve("127.0.0.9")), "127.0.0.9:7460");
  EXPECT_EQ(to_string(resolve("127.0.0.9:80")), "127.0.0.9:80");
  for (const char* text : {"127.0.0.9:", "127.0.0.9:0", "127.0.0.9:65536", "127.0.0.9:x"})
    EXPECT_ANY_THROW(resolve(text));
}

}  // namespace
}  // namespace keyspan::transport
