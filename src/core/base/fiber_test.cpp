#include "base/fiber.h"

#include <gtest/gtest.h>

#include <stdexcept>

#include "base/codec.h"

namespace keyspan {
namespace {

TEST(Fiber, UnwindsWhenDestroyedHalfWay) {
  const auto held = std::make_shared<int>();
  {
    Fiber fiber([&] {
      const std::vector<std::shared_ptr<int>> on_its_stack{held};
      fiber.pause();
      ADD_FAILURE();
    });
    fiber.resume();
    EXPECT_EQ(held.use_count(), 2);
  }
  EXPECT_EQ(held.use_count(), 1);
}

TEST(Fiber, PassesOnWhatItsBodyThrows) {
  Fiber fiber([] { throw std::runtime_error("thrown"); });
  EXPECT_THROW(fiber.resume(), std::runtime_error);
  EXPECT_TRUE(fiber.ended());
}

TEST(Fiber, CarriesAValueThroughTheCodecInPiecesOfAnySize) {
  std::vector<std::pair<std::string, Bytes>> value(40);
  for (size_t i = 0; i < value.size(); ++i) {
    const auto letter = static_cast<char>('A' + i);
    value[i] = {std::string(i * i * 2, letter), Bytes(std::string(i * 37, letter))};
  }
  const size_t size = encode(value).size();
  for (const size_t piece_size : {size_t{1}, size_t{7}, size_t{600}, size_t{5000}, size - 1, size}) {
    Bytes piece;
    decltype(value) decoded;
    Fiber reader([&] {
      const auto refill = [&] { reader.pause(); };
      Decoder(piece, size, refill)(decoded);
    });
    const auto pass = [&](Bytes next) {
      EXPECT_LE(next.size(), piece_size);
      piece = std::move(next);
      reader.resume();
    };
    Encoder out(piece_size, pass);
    out(value);
    pass(out.finish());
    EXPECT_TRUE(reader.ended() && decoded == value) << piece_size;
  }
}

}  // namespace
}  // namespace keyspan
