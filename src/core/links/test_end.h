#pragma once

#include <gtest/gtest.h>

#include <functional>

#include "links/links.h"

namespace keyspan::links {

// A node whose address is its id, on a test's own network.
class TestEnd : Network, Links::Listener {
 public:
  class Wire : public Clock {
   public:
    // May call `arrive` on the receiver's links later, any number of times.
    virtual void carry(uint32_t from, uint32_t to, std::function<void(Links&)> arrive) = 0;

    // Sees each datagram first, and may drop it.
    virtual bool passes(uint32_t to, Topic topic, const Bytes& datagram) = 0;

    WallTime wall() const override { return {}; }

   protected:
    friend TestEnd;

    ClusterMap map_;
    int frames_ = 0;
    std::function<bool(uint32_t from, uint32_t to, const Bytes&)> drops_frame_ = [](auto, auto, auto&) {
      return false;
    };
  };

  TestEnd(Wire& wire, uint32_t id) : id(id), links(id, wire.map_, wire, *this, *this, id), wire_(wire) {}

  uint32_t id;
  Links links;

 private:
  void send(const Address& to, Lane lane, Bytes frame) override {
    ++wire_.frames_;
    if (wire_.drops_frame_(id, to.ip, frame)) return;
    wire_.carry(id, to.ip,
                [from = Address{id}, lane, frame](Links& peer) { peer.on_frame(from, lane, frame); });
  }

  void send_datagram(const Address& to, Topic topic, const Bytes& datagram) override {
    EXPECT_LE(datagram.size(), max_size(topic));
    if (!wire_.passes(to.ip, topic, datagram)) return;
    wire_.carry(id, to.ip, [from = Address{id}, topic, datagram](Links& peer) {
      peer.on_datagram(from, topic, datagram);
    });
  }

  void disconnect(const Address&, Lane) override {}

  Wire& wire_;
};

}  // namespace keyspan::links
