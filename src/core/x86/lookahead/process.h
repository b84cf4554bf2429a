#pragma once

// What a proof starts from, and what it finds.

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "x86/program.h"

namespace keyspan::x86::ahead {

struct Span {
  uint64_t start = 0;
  uint64_t end = 0;

  bool operator==(const Span&) const = default;
};

// One mapping of the thread's process.
struct Region {
  enum class Kind : uint8_t {
    Foreign,   // unmapped, or shared but no segment: a store there may tell anybody anything
    Unsteady,  // private, but somebody else may change it
    Steady,    // only this thread's own stores change it
    Code,      // may be run, but not loaded from
    Segment,
  };

  uint64_t start = 0;
  uint64_t end = 0;
  Kind kind = Kind::Foreign;
  bool writable = false;
  uint64_t file_start = 0;  // where the start of its file is mapped

  bool operator==(const Region&) const = default;
};

class Process {
 public:
  virtual ~Process() = default;
  virtual Region region(uint64_t address) = 0;

  // Never asked of a segment.
  virtual bool read_page(uint64_t address, char* out) = 0;

  // Whether it has left a question unanswered for now. Nothing that was learnt meanwhile is kept.
  virtual bool was_refused() const { return false; }
};

inline constexpr int kVectors = 32;
inline constexpr uint64_t kDirectionFlag = 0x400;

struct ThreadStart {
  std::array<uint64_t, 16> general{};
  uint64_t flags = 0;
  uint64_t rip = 0;
  uint64_t fs_base = 0;
  uint32_t known_vectors = 0;
  std::array<std::array<uint64_t, 2>, kVectors> vectors{};  // compilers spill integers to them
  Span rseq;                                                // the kernel writes it
  std::vector<uint64_t> handlers;  // of signals, that can start with no wait at a latch
  bool has_crash_handler = false;  // among those

  void add_handler(int signal, uint64_t handler);
};

// Inputs that a proof takes as unknown, so that it holds whatever they are.
struct Ignored {
  uint16_t registers = 0;
  uint32_t vectors = 0;
  bool flags = false;
  std::vector<Span> memory;

  bool empty() const { return registers == 0 && vectors == 0 && !flags && memory.empty(); }
};

// What ended a proof.
enum class Stop : uint8_t {
  SystemCall,
  Atomic,
  ForeignStore,
  WildStore,      // to an unknown address
  DataBranch,     // whose arms do not meet
  DataLoop,       // whose end depends on unknown data
  UnknownTarget,  // of a jump
  Instruction,
  Handler,  // of a signal, which might not go back to the code
  Budget,
  Far,   // enough pages are proven
  Idle,  // it has long found no more
  Endless,
  Content,  // it has gone well past where earlier ones found their last pages
};

inline constexpr uint64_t kStepsForAMiss = 3000;  // on a fast network

// Which loops a proof summarizes though it could follow them. It then knows less, but gets further.
enum class Haste : uint8_t {
  None,
  Private,  // those that store to no segment
};

// What a proof may cost, in steps.
struct Effort {
  uint64_t budget = 0;  // each proven page adds to it
  uint64_t most = 1'500'000;
  bool may_survey = true;  // whole functions, which is done once and takes milliseconds
  Haste haste = Haste::None;
  bool tries_hastes = false;  // both, and gives the better proof

  // Proof::useful of earlier proofs from this place. Without it, the proof goes as far as it can.
  std::optional<uint64_t> useful;
};

struct Proof {
  std::vector<Span> writes;  // whole pages of segments, in order
  std::vector<Span> reads;   // the same, but only likely
  Stop stop = Stop::Instruction;
  uint64_t stop_rip = 0;
  uint64_t steps = 0;   // its cost, in instructions of about 45 ns
  uint64_t useful = 0;  // how many it had run when it found the last pages that were worth their cost
  uint64_t wasted = 0;  // and after that
  Haste haste = Haste::None;
  uint64_t rejected = 0;  // the steps of the proof with the other haste

  // For a profile: the first stores that it went past without proving them, if `rip` is not 0.
  struct Miss {
    Stop why = Stop::DataBranch;  // or WildStore
    uint64_t rip = 0;
  } miss;
};

}  // namespace keyspan::x86::ahead
