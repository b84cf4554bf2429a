#pragma once

#include "x86/rehearsal/step.h"
#include "x86/saved_vectors.h"

namespace keyspan::x86::rehearsal {

// All that a step can use of a thread but its memory.
struct ThreadState {
  Registers registers;  // with every vector
  std::array<uint64_t, 8> masks{};
  uint64_t fs_base = 0;
  uint16_t control_word = 0;  // of the x87

  // All but the general registers and the base of fs.
  void load(const SavedVectors& saved);
  void save(SavedVectors& saved) const;

  bool operator==(const ThreadState&) const = default;
};

// An access returns false if it cannot be made.
class Bus {
 public:
  virtual ~Bus() = default;
  virtual bool load(uint64_t address, std::span<uint8_t> bytes) = 0;
  virtual bool store(uint64_t address, std::span<const uint8_t> bytes) = 0;
};

// Carries out one step. Flags that the processor's manual leaves undefined get some fixed value.
class Machine {
 public:
  Machine(const Step& step, ThreadState& state, Bus& bus);

  // False if the thread must take the step itself. It may then be half done, on the bus too.
  bool run();

 private:
  static constexpr uint64_t kCarry = 1 << 0;
  static constexpr uint64_t kParity = 1 << 2;
  static constexpr uint64_t kZero = 1 << 6;
  static constexpr uint64_t kSign = 1 << 7;
  static constexpr uint64_t kDirection = 1 << 10;
  static constexpr uint64_t kOverflow = 1 << 11;
  static constexpr uint64_t kStatus = 0x8d5;

  static uint64_t low_bits(uint64_t value, size_t count) {
    return count >= 64 ? value : value & ((uint64_t{1} << count) - 1);
  }
  static int64_t as_signed(uint64_t value, size_t size) {
    return static_cast<int64_t>(value << (64 - 8 * size)) >> (64 - 8 * size);
  }

  const Argument& target() const { return step_.arguments[0]; }
  const Argument& last() const { return step_.arguments[step_.count - 1]; }
  const Argument& before_last() const { return step_.arguments[step_.count - 2]; }
  uint64_t immediate() const { return static_cast<uint64_t>(step_.instruction.immediate); }

  // machine.cpp
  void run_plain();
  void run_transfer();
  void run_string();
  void run_shift();
  void run_pair_shift();
  void run_count();
  void run_bits();
  void load(uint64_t address, void* bytes, size_t size);
  void store(uint64_t address, const void* bytes, size_t size);
  uint64_t read(const Argument& argument);
  void write(const Argument& argument, uint64_t value);
  void push(uint64_t value);
  uint64_t pop();
  void set(uint64_t flag, bool on);
  void set_flags(uint64_t result, bool carry, bool overflow = false);

  // vectors.cpp
  void run_vector();
  void run_comparison();
  void run_float();
  Vector combined();
  Vector shuffled();
  Vector get(const Argument& argument);
  void put(const Vector& value);
  template <class Access>
  void for_each_chosen(size_t size, Access access);

  const Step& step_;
  ThreadState& state_;
  Registers& registers_;
  Bus& bus_;
  uint64_t address_;  // of the memory operand
  bool failed_ = false;
};

}  // namespace keyspan::x86::rehearsal
