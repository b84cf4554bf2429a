#include "x86/explore.h"

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "x86/taint.h"

namespace keyspan::x86 {
namespace {

using Kind = Operand::Kind;
using Transfer = Lowered::Transfer;
using enum Operation;

constexpr unsigned kMostSteps = 1536;
constexpr unsigned kMostStepsToShared = 192;
constexpr unsigned kMostStepsAfterFork = 256;
constexpr unsigned kMostForksAtOnePlace = 2;
constexpr unsigned kSearchesPastADeadEnd = 31;
constexpr size_t kMostDeadEnds = 4096;
constexpr size_t kLongestInstruction = 15;
constexpr size_t kVectors = 32;
constexpr uint64_t kCell = 8;  // the thread's own memory travels in such pieces
constexpr size_t kNowhere = SIZE_MAX;

struct Cell {
  std::array<char, kCell> bytes{};
  uint8_t tainted = 0;  // a bit for each
};

struct Node {
  Instruction instruction;
  std::array<size_t, 2> successors{kNowhere, kNowhere};  // next, taken
  absl::btree_set<uint64_t> cells;
  unsigned forks = 0;
  std::pair<uint64_t, uint64_t> place;  // of a fork: its address and context
};

// One way through the code. Shared memory reads as zeros on it.
struct Path {
  Registers registers;
  Taint taint;
  absl::btree_map<uint64_t, Cell> written;
  uint64_t context = 0;  // names the calls and returns so far, less those that cancel
  absl::InlinedVector<uint64_t, 4> outer_contexts;
  size_t last = kNowhere;
  bool jumped = false;
  unsigned steps_left = kMostStepsToShared;
};

class Explorer {
 public:
  Explorer(const Surroundings& surroundings, ThreadMemory& memory, SearchNotes& notes)
      : around_(surroundings), memory_(memory), lowering_(notes.lowering), dead_ends_(notes.dead_ends) {}

  std::optional<Section> explore() {
    static constexpr std::string_view kReturn = "\xc3";
    Path first{.registers = around_.registers};
    first.registers.vectors.resize(kVectors);
    first.registers.rip = 0;
    if (!step(first, *lowering_.at({0, kReturn}, 0))) return std::nullopt;
    for (paths_.push_back(std::move(first)); !paths_.empty();) {
      Path path = std::move(paths_.back());
      paths_.pop_back();
      follow(path);
    }
    return start_ ? assemble() : std::nullopt;
  }

 private:
  void follow(Path& path) {
    while (path.steps_left-- > 0 && ++steps_ <= kMostSteps) {
      if (path.registers.rip == around_.function) return finish(path);
      const Lowered* lowered = fetch(path.registers.rip);
      if (lowered == nullptr || !step(path, *lowered)) return;
    }
  }

  const Lowered* fetch(uint64_t rip) {
    const auto code_at = [&](uint64_t address) {
      const ThreadMemory::Page page = memory_.own_page(address);
      return page.executable ? page.bytes.substr(address % kPageSize) : std::string_view();
    };
    const std::string_view bytes = code_at(rip);
    if (bytes.empty() || bytes.size() >= kLongestInstruction) return lowering_.at({rip, bytes}, rip);
    const std::string joined =
        std::string(bytes).append(code_at(rip + bytes.size()).substr(0, kLongestInstruction));
    return lowering_.at({rip, joined}, rip);
  }

  // False where the path ends.
  bool step(Path& path, const Lowered& lowered) {
    const uint64_t rip = path.registers.rip;
    uint64_t destination = lowered.destination;
    bool jumps = lowered.transfer != Transfer::None;
    part_ = 0;
    for (Instruction instruction : lowered.instructions) {
      if (lowered.thread_local_address && instruction.memory() != nullptr)
        instruction.displacement = static_cast<int64_t>(instruction.displacement + around_.thread_pointer);
      if (instruction.operation == Expect) {
        const std::optional<uint64_t> aim = known_value(path, instruction);
        if (!aim) return false;
        instruction.immediate = static_cast<int64_t>(destination = *aim);
      }
      const Flow flow = carry_out(path, instruction);
      if (flow == Flow::Trap) return false;
      path.jumped = flow == Flow::Jump;
      if (instruction.operation == JumpIf && path.taint.flags() && !fork(path, destination)) return false;
      jumps |= path.jumped;
    }
    path.registers.rip = jumps ? destination : rip + lowered.length;
    if (lowered.transfer == Transfer::Call) path.outer_contexts.push_back(path.context);
    if (lowered.transfer == Transfer::Return && !path.outer_contexts.empty()) {
      path.context = path.outer_contexts.back();
      path.outer_contexts.pop_back();
    } else if (lowered.transfer >= Transfer::Call) {
      path.context = path.context * 0x9e3779b97f4a7c15 + rip + 1;
    }
    return true;
  }

  bool is_dead_end(const Path& path, bool jumps) {
    const auto found = dead_ends_.find(std::tuple(path.registers.rip, path.context, jumps));
    if (found == dead_ends_.end()) return false;
    if (found->second-- > 0) return true;
    dead_ends_.erase(found);
    return false;
  }

  // Sets `path.jumped`, and leaves the jump for later if the path does not take it.
  bool fork(Path& path, uint64_t destination) {
    Node& node = nodes_[path.last];
    node.place = {path.registers.rip, path.context};
    if (++node.forks > kMostForksAtOnePlace) return false;
    path.steps_left = kMostStepsAfterFork;
    path.jumped = is_dead_end(path, false);
    if (path.jumped || is_dead_end(path, true)) return true;
    Path& other = paths_.emplace_back(path);
    other.registers.rip = destination;
    other.jumped = true;
    return true;
  }

  // The arguments are checked where the section runs, since paths that have joined may differ in them.
  void finish(Path& path) {
    const auto expect = [&](Operand operand, int64_t value, size_t offset = 0) {
      Instruction check{Expect, operand, {Kind::Immediate, 0, operand.size}};
      check.base = kRsi;
      check.displacement = static_cast<int64_t>(offset);
      check.immediate = value;
      return carry_out(path, check) != Flow::Trap;
    };
    part_ = 0;
    if (!start_ || !expect({Kind::Register, kRdi, 4}, around_.handle) ||
        !expect({Kind::Register, kRdx, 4}, around_.count))
      return;
    size_t offset = 0;
    for (const auto& [wanted, free_bits] : around_.fields) {
      uint16_t found = 0;
      load(path, path.registers.general[kRsi] + offset, {reinterpret_cast<char*>(&found), sizeof(found)},
           false);
      if (!expect({Kind::Memory, 0, sizeof(found)}, (wanted & ~free_bits) | (found & free_bits), offset))
        return;
      offset += sizeof(found);
    }
    record(path, {Finish});
  }

  // Of an instruction's target, which is a word.
  std::optional<uint64_t> known_value(const Path& path, const Instruction& instruction) {
    if (path.taint.of(instruction.target) || path.taint.of_address(instruction)) return std::nullopt;
    if (instruction.memory() == nullptr) return path.registers.general[instruction.target.number];
    uint64_t value = 0;
    const std::optional<bool> tainted = load(path, address_of(instruction, path.registers),
                                             {reinterpret_cast<char*>(&value), sizeof(value)}, false);
    return tainted == false ? std::optional(value) : std::nullopt;
  }

  Flow carry_out(Path& path, const Instruction& instruction) {
    std::array<char, sizeof(Vector)> buffer{};
    std::span<char> own;
    const uint64_t address = address_of(instruction, path.registers);
    bool tainted_memory = false;
    if (const Operand* operand = instruction.memory()) {
      const bool guessed = path.taint.of_address(instruction);
      if (instruction.numbers_a_bit() || (instruction.aligned && !guessed && address % operand->size != 0))
        return Flow::Trap;
      if (!start_) try_start(path, address);
      tainted_memory = start_ && (window_.has(address, operand->size) ||
                                  (guessed && memory_.own_page(address).bytes.empty()));
      if (!tainted_memory) {
        own = {buffer.data(), operand->size};
        const std::optional<bool> tainted = load(path, address, own, instruction.stores());
        if (!tainted || guessed) return Flow::Trap;
        tainted_memory = *tainted;
      }
    }
    if (start_ && !record(path, instruction)) return Flow::Trap;
    for (uint64_t at = address; start_ && at < address + own.size(); at += kCell - at % kCell)
      nodes_[path.last].cells.insert(at - at % kCell);

    const bool tainted = path.taint.spread(instruction, tainted_memory);
    const Flow flow = execute(instruction, path.registers, buffer.data());
    if (instruction.stores()) store(path, address, own, tainted);
    return flow == Flow::Trap && tainted ? Flow::Next : flow;
  }

  void try_start(Path& path, uint64_t address) {
    const std::optional<Window> window = memory_.window_at(address);
    if (!window) return;
    window_ = *window;
    start_ = path;
    path.steps_left = kMostSteps;
  }

  // False if the path contradicts an earlier one.
  bool record(Path& path, const Instruction& instruction) {
    const auto [place, is_new] =
        places_.try_emplace({path.registers.rip, path.context, part_++}, nodes_.size());
    const size_t node = place->second;
    if (is_new) nodes_.push_back({instruction});
    if (nodes_[node].instruction.immediate != instruction.immediate) return false;
    if (path.last != kNowhere) {
      size_t& successor = nodes_[path.last].successors[path.jumped ? 1 : 0];
      if (successor != kNowhere && successor != node) return false;
      successor = node;
    }
    path.last = node;
    path.jumped = false;
    return true;
  }

  std::optional<Cell> cell_at(const Path& path, uint64_t address, bool for_store) {
    if (const auto found = path.written.find(address); found != path.written.end()) return found->second;
    if (address + kCell > around_.forbidden_start && address < around_.forbidden_end) return std::nullopt;
    const ThreadMemory::Page page = memory_.own_page(address);
    if (page.bytes.empty() || (for_store && !page.writable)) return std::nullopt;
    Cell cell;
    page.bytes.copy(cell.bytes.data(), kCell, address % kPageSize);
    return cell;
  }

  // Whether the bytes are tainted. Empty unless they are the thread's own.
  std::optional<bool> load(const Path& path, uint64_t address, std::span<char> bytes, bool for_store) {
    bool tainted = false;
    std::optional<Cell> cell;
    for (size_t i = 0; i < bytes.size(); ++i) {
      const size_t place = (address + i) % kCell;
      if (i == 0 || place == 0) cell = cell_at(path, address + i - place, for_store);
      if (!cell) return std::nullopt;
      bytes[i] = cell->bytes[place];
      tainted |= (cell->tainted >> place & 1) != 0;
    }
    return tainted;
  }

  // Follows a load of the same bytes.
  void store(Path& path, uint64_t address, std::span<const char> bytes, bool tainted) {
    Cell* cell = nullptr;
    for (size_t i = 0; i < bytes.size(); ++i) {
      const size_t place = (address + i) % kCell;
      const uint64_t start = address + i - place;
      if (i == 0 || place == 0)
        cell = &path.written.try_emplace(start, cell_at(path, start, true).value_or(Cell{})).first->second;
      cell->bytes[place] = bytes[i];
      cell->tainted = (cell->tainted & ~(1U << place)) | (tainted ? 1U << place : 0);
    }
  }

  // Each node's place in the program, or kNowhere if it does not lead to a Finish.
  std::vector<size_t> number_useful_nodes() const {
    std::vector<size_t> numbers(nodes_.size(), kNowhere);
    const auto is_useful = [&](size_t node) { return node != kNowhere && numbers[node] != kNowhere; };
    for (bool again = true; std::exchange(again, false);) {
      for (size_t i = nodes_.size(); i-- > 0;) {
        const Node& node = nodes_[i];
        if (is_useful(i) ||
            (node.instruction.operation != Finish && std::ranges::none_of(node.successors, is_useful)))
          continue;
        numbers[i] = 0;
        again = true;
      }
    }
    size_t count = 0;
    for (size_t& number : numbers) number = number == kNowhere ? kNowhere : count++;
    return numbers;
  }

  void note_dead_ends(const std::vector<size_t>& numbers) {
    if (dead_ends_.size() > kMostDeadEnds) dead_ends_.clear();
    for (size_t i = 0; i < nodes_.size(); ++i) {
      const Node& node = nodes_[i];
      for (const bool jumps : {false, true}) {
        const size_t way = node.successors[jumps ? 1 : 0];
        if (node.forks > 0 && numbers[i] != kNowhere && (way == kNowhere || numbers[way] == kNowhere))
          dead_ends_.try_emplace({node.place.first, node.place.second, jumps}, kSearchesPastADeadEnd);
      }
    }
  }

  std::optional<Section> assemble() {
    const std::vector<size_t> numbers = number_useful_nodes();
    if (numbers.empty() || numbers.front() == kNowhere) return std::nullopt;
    note_dead_ends(numbers);
    const auto number_of = [&](size_t node) -> uint8_t {
      return node == kNowhere ? kNone : std::min<size_t>(numbers[node], kNone);
    };
    Section section{.registers = start_->registers, .window = window_};
    section.registers.vectors.clear();
    std::vector<uint8_t> vectors;
    absl::btree_set<uint64_t> cells;
    for (const auto& [address, cell] : start_->written) cells.insert(address);
    for (size_t i = 0; i < nodes_.size(); ++i) {
      if (numbers[i] == kNowhere) continue;
      Instruction& instruction = section.program.emplace_back(nodes_[i].instruction);
      instruction.next = number_of(nodes_[i].successors[0]);
      instruction.taken = number_of(nodes_[i].successors[1]);
      instruction.for_each_vector([&](uint8_t& number) {
        if (std::ranges::count(vectors, number) == 0) vectors.push_back(number);
        number = std::ranges::find(vectors, number) - vectors.begin();
      });
      cells.insert(nodes_[i].cells.begin(), nodes_[i].cells.end());
    }
    for (const uint8_t number : vectors)
      section.registers.vectors.push_back(start_->registers.vectors[number]);
    for (const uint64_t address : cells) add_cell(section.registers.constants, address);
    return well_formed(section) ? std::optional(std::move(section)) : std::nullopt;
  }

  void add_cell(std::vector<Constant>& constants, uint64_t address) {
    const bool writable = memory_.own_page(address).writable;
    if (constants.empty() || constants.back().address + constants.back().bytes.size() != address ||
        constants.back().writable != writable)
      constants.push_back({address, {}, writable});
    std::ranges::copy(cell_at(*start_, address, false).value_or(Cell{}).bytes,
                      std::back_inserter(constants.back().bytes));
  }

  const Surroundings& around_;
  ThreadMemory& memory_;
  Lowering& lowering_;
  decltype(SearchNotes::dead_ends)& dead_ends_;
  std::vector<Path> paths_;    // yet to be followed
  std::optional<Path> start_;  // at the first shared access
  Window window_;
  std::vector<Node> nodes_;
  absl::flat_hash_map<std::tuple<uint64_t, uint64_t, unsigned>, size_t> places_;  // by rip, context and part
  unsigned part_ = 0;  // of the present instruction
  unsigned steps_ = 0;
};

}  // namespace

std::optional<Section> explore(const Surroundings& surroundings, ThreadMemory& memory, SearchNotes& notes) {
  if (!is_safe_mxcsr(surroundings.registers.mxcsr)) return std::nullopt;
  return Explorer(surroundings, memory, notes).explore();
}

}  // namespace keyspan::x86
