#pragma once

// The control flow of one function, and its nest of loops.

#include <absl/container/flat_hash_map.h>

#include <array>
#include <optional>
#include <vector>

#include "x86/lookahead/op.h"

namespace keyspan::x86::ahead {

class View;

// A test that every lap of a loop makes, of a counter against a bound that the loop leaves alone.
struct Count {
  // A register or a slot as it is at the loop's head, or neither, plus an offset.
  struct Side {
    uint8_t general = kNoRegister;
    std::optional<int64_t> slot;  // its distance from that register
    int64_t offset = 0;
  };

  Side counter;
  std::optional<Side> bound;  // if it is so simple
  int64_t step = 0;
  uint8_t size = 0;
  bool for_equality = false;
  bool may_wait = false;  // another exit may depend on memory
  bool in_reach = false;  // another thread could have a pointer to one of its slots
};

struct FlowGraph {
  static constexpr int kNone = -1;

  struct Node {
    Op* op = nullptr;
    std::array<int, 2> next{kNone, kNone};  // straight on, and by a jump
    int loop = kNone;                       // the innermost that holds it
    int ways_in = 0;
  };

  // All that a loop can change, if it has one way out, makes no call and stores only to plain variables.
  struct Effects {
    uint16_t generals = 0;
    uint32_t vectors = 0;
    std::vector<Op*> stores;
    bool needs_frame = false;  // some are relative to rbp
    std::vector<int> loops;    // itself and its inner ones
    int exit = kNone;
  };

  // Every cycle in it passes its head, or lies within an inner loop.
  struct Loop {
    int parent = kNone;
    int head = 0;
    std::vector<int> nodes;                                     // in order, with those of inner loops
    std::array<std::optional<std::vector<Count>>, 2> counts{};  // see counts_of
    std::optional<Effects> effects;
  };

  int node_of(const Op* op) const;
  bool holds(int loop, int node) const;
  int loop_left_by(const Op* branch) const;  // the outermost

  // The first node that all ways from both pass, in the same lap of the loop that holds both or at the start
  // of the next. kNone if there is none.
  int meeting(int a, int b);

  std::vector<Node> nodes;  // in reverse postorder; none if the function is too long
  std::vector<Loop> loops;
  absl::flat_hash_map<const Op*, int> numbers;
  absl::flat_hash_map<std::pair<int, int>, int> meetings;
};

// Takes every call to return, and follows no indirect jump. The function's main part stops at `end`.
FlowGraph flow_graph(View& view, uint64_t entry, uint64_t end);

}  // namespace keyspan::x86::ahead
