#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include <bitset>
#include <memory>
#include <string>

#include "x86/lookahead/flow_graph.h"
#include "x86/lookahead/hints.h"

namespace keyspan::x86::ahead {

using Kind = Region::Kind;

struct CodePage {
  uint64_t address = 0;
  uint64_t checked = 0;  // in which proof
  std::string bytes;     // with the start of the next page, once an instruction may reach that
};

// Whether a function takes an address in its own frame.
struct Frame {
  bool taken_from_rsp = false;
  bool taken_from_rbp = false;
  bool has_pointer = false;  // in rbp
};
using Frames = absl::flat_hash_map<uint64_t, std::optional<Frame>>;  // by their functions

using LoopSet = absl::flat_hash_set<std::pair<Place, Haste>>;  // by their heads

// Decoded code, which outlasts a proof. Each proof checks the pages that it uses.
struct CodeCache {
  absl::node_hash_map<uint64_t, Op> ops;
  absl::node_hash_map<uint64_t, CodePage> pages;
  Frames frames;
  absl::node_hash_map<uint64_t, FlowGraph> graphs;  // by their entries
  LoopSet storing_loops;                            // that make stores which the haste does not allow
  std::array<Hints, 2> hints;                       // for each haste
  uint64_t proofs = 0;
  uint64_t marks = 0;
  bool stale = false;
};

// All that a proof has learnt of its process.
struct Evidence {
  static constexpr size_t kWord = 4;

  struct Run {
    uint64_t address = 0;
    std::string bytes;  // whole words of one page
  };

  std::vector<Region> regions;
  std::vector<Run> memory;
};

// One proof's view of a process. It reads each page once, and notes what was used.
class View {
 public:
  View(Process& process, CodeCache& code) : process_(process), code_(code) { ++code_.proofs; }

  Region region(uint64_t address);
  bool is_in_known_segment(uint64_t address) const;

  // From now on, all writable memory counts as unsteady.
  void distrust_variables() { trusts_variables_ = false; }

  // Memory as it is now, before any store that lies ahead.
  bool copy(uint64_t address, void* out, size_t size);
  Value original(uint64_t address, unsigned size);

  // The result may be used only if it is_current().
  Op* op_at(uint64_t rip);
  bool is_current(const Op& op) { return op.page->checked == code_.proofs || check(*op.page); }

  LoopSet& storing_loops() { return code_.storing_loops; }
  Hints& hints(Haste haste) { return code_.hints[static_cast<size_t>(haste)]; }
  Frames& frames() { return code_.frames; }
  absl::node_hash_map<uint64_t, FlowGraph>& graphs() { return code_.graphs; }

  // For Op::mark.
  uint64_t new_mark() { return ++code_.marks; }

  // In steps, for work that is done once in a proof.
  void charge(uint64_t steps) { cost_ += steps; }
  uint64_t cost() const { return cost_; }

  Evidence evidence() const;

 private:
  struct Page {
    std::array<char, kPageSize> bytes;
    std::bitset<kPageSize / Evidence::kWord> used;
  };

  Page* page_at(uint64_t address);
  std::string code_at(uint64_t address, size_t size);
  bool check(CodePage& page);

  Process& process_;
  CodeCache& code_;
  std::vector<Region> regions_;  // the most used first
  absl::flat_hash_map<uint64_t, std::unique_ptr<Page>> pages_;
  bool trusts_variables_ = true;
  uint64_t cost_ = 0;
};

}  // namespace keyspan::x86::ahead
