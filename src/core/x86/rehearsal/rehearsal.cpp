#include "x86/rehearsal/rehearsal.h"

#include <algorithm>
#include <cstring>

namespace keyspan::x86::rehearsal {
namespace {

// In steps.
constexpr unsigned kLongestRehearsal = 16'384;
constexpr unsigned kLongestBusyRehearsal = 2048;  // of those that use the page
constexpr unsigned kSoonAfter = 16;

// Between accesses to the page, within the expected steps and beyond them. The first costs an agent about as
// much as another visit.
constexpr unsigned kLongestGap = 3000;
constexpr unsigned kShortGap = 32;

// In a row, of bytes that the script has met. The thread is then waiting for another.
constexpr unsigned kMostRepeatedLoads = 32;

constexpr size_t kMostOwnBytes = 1 << 16;
constexpr uint64_t kRedZone = 128;
constexpr uint8_t kRbp = 5;

using Range = Rehearsal::OwnStore;

// Sorts the ranges, and joins those that overlap or touch.
std::vector<Range> joined(std::vector<Range> ranges) {
  std::ranges::sort(ranges, {}, &Range::address);
  std::vector<Range> runs;
  for (const Range& range : ranges) {
    if (runs.empty() || range.address > runs.back().address + runs.back().size) runs.push_back(range);
    runs.back().size = std::max(runs.back().size, range.address + range.size - runs.back().address);
  }
  return runs;
}

// Whether a step that has changed rsp may have gone to another stack, as longjmp and coroutines do.
bool may_change_stacks(const Step& step) {
  if (step.action == Action::Pop) return step.arguments[0].number == kRsp;
  if (step.action != Action::Plain) return step.action < Action::Push || step.action > Action::Leave;
  using enum Operation;
  const Instruction& instruction = step.instruction;
  const Operation operation = instruction.operation;
  if (operation == LoadAddress) return instruction.base != kRsp && instruction.base != kRbp;
  if (operation == Move)
    return instruction.source.kind != Operand::Kind::Register || instruction.source.number != kRbp;
  return operation != Add && operation != Subtract && operation != And;
}

class Rehearser final : public Bus {
 public:
  Rehearser(ThreadState state, const PageBytes& guess, const Setting& setting, OwnMemory& memory,
            Steps& steps)
      : setting_(setting), memory_(memory), steps_(steps), state_(std::move(state)), page_(guess) {}

  Rehearsal run() && {
    unsigned gap = 0;
    unsigned uses = 0;
    unsigned repeated_loads = 0;
    bool has_news = false;  // accesses to the page that the script lacks
    for (unsigned count = 0; goes_on(count, gap) && repeated_loads < kMostRepeatedLoads; ++count) {
      met_more_ = used_page_ = false;
      if (!take_step()) {
        result_.ends_soon = has_news || gap <= kSoonAfter;
        break;
      }
      gap = used_page_ ? 0 : gap + 1;
      if (used_page_) {
        result_.is_endless = count > kLongestRehearsal || ++uses > kLongestBusyRehearsal;
        if (result_.is_endless) break;
        repeated_loads = met_more_ ? 0 : repeated_loads + 1;
        has_news = true;
      }
      if (!has_news || live_end_ != 0) continue;
      if (!loads_.empty() && result_.script.size() == kMaxParts) break;
      commit(count + 1);
      has_news = false;
    }
    result_.waits = repeated_loads == kMostRepeatedLoads;
    end_part();
    return std::move(result_);
  }

 private:
  using Page = OwnMemory::Page;

  bool goes_on(unsigned count, unsigned gap) const {
    return gap <= (count < setting_.expected ? kLongestGap : kShortGap);
  }

  uint64_t rsp() const { return state_.registers.general[kRsp]; }

  // A script cannot fence, and a lock in the page is best taken by a program, which can wait for it in line.
  bool take_step() {
    const Step* step = fetch(state_.registers.rip);
    const uint64_t old_rsp = rsp();
    if (step == nullptr || step->is_locked || !Machine(*step, state_, *this).run()) return false;
    if (rsp() != old_rsp && may_change_stacks(*step)) return false;
    // Code that has made a call keeps nothing in its red zone.
    if (step->action == Action::Return && rsp() >= live_end_) live_end_ = 0;
    return true;
  }

  bool load(uint64_t address, std::span<uint8_t> bytes) override {
    const std::optional<uint16_t> place = place_of(address, bytes.size());
    if (!place) {
      return for_own_bytes(address, bytes.size(), false, [&](size_t done, std::span<uint8_t> own) {
        std::ranges::copy(own, &bytes[done]);
      });
    }
    std::copy_n(&page_[*place], bytes.size(), bytes.begin());
    for (size_t at = *place; at < *place + bytes.size(); ++at) {
      if (met_[at]) continue;
      met_[at] = met_more_ = true;
      if (loads_.empty() || loads_.back().place + loads_.back().bytes.size() != at)
        loads_.push_back({static_cast<uint16_t>(at)});
      loads_.back().bytes.push_back(page_[at]);
    }
    return true;
  }

  bool store(uint64_t address, std::span<const uint8_t> bytes) override {
    if (const std::optional<uint16_t> place = place_of(address, bytes.size())) {
      std::ranges::copy(bytes, &page_[*place]);
      for (size_t i = 0; i < bytes.size(); ++i) met_[*place + i] = met_more_ = true;
      stores_.push_back({*place, bytes.size()});
      return true;
    }
    if (address < rsp() - kRedZone) return false;
    live_end_ = std::max(live_end_, address + bytes.size());
    result_.own_stores.push_back({address, bytes.size()});
    result_.own_bytes.insert(result_.own_bytes.end(), bytes.begin(), bytes.end());
    return result_.own_bytes.size() <= kMostOwnBytes &&
           for_own_bytes(address, bytes.size(), true, [&](size_t done, std::span<uint8_t> own) {
             std::copy_n(&bytes[done], own.size(), own.begin());
           });
  }

  // Empty unless all the bytes lie in the page.
  std::optional<uint16_t> place_of(uint64_t address, size_t size) {
    const uint64_t place = address - setting_.page_address;
    if (place >= kPageSize || place + size > kPageSize) return std::nullopt;
    used_page_ = true;
    return place;
  }

  template <class Use>
  bool for_own_bytes(uint64_t address, size_t size, bool stores, Use use) {
    if (address < setting_.foreign_end && address + size > setting_.foreign_start) return false;
    for (size_t done = 0; done < size;) {
      const size_t place = (address + done) % kPageSize;
      Page* page = data_.find(address + done - place, memory_);
      if (page == nullptr || (stores && !page->may_store)) return false;
      const size_t share = std::min(size - done, kPageSize - place);
      use(done, std::span(&page->bytes[place], share));
      done += share;
    }
    return true;
  }

  const Step* fetch(uint64_t rip) {
    const size_t place = rip % kPageSize;
    const Page* page = code_.find(rip - place, memory_);
    if (page == nullptr || !page->may_run) return nullptr;
    Steps::Bytes bytes{};
    size_t size = bytes.size();
    if (place + size <= kPageSize) {
      std::memcpy(bytes.data(), &page->bytes[place], bytes.size());
    } else {
      const size_t here = kPageSize - place;
      std::memcpy(bytes.data(), &page->bytes[place], here);
      const Page* next = memory_.page(rip + here);
      if (next == nullptr || !next->may_run) size = here;
      if (size > here) std::memcpy(&bytes[here], next->bytes.data(), size - here);
    }
    const std::optional<Step>& step = steps_.at(bytes);
    return step && step->instruction.length <= size ? &*step : nullptr;
  }

  // Adds the latest steps to the script. They load only bytes that no earlier step has stored, so their loads
  // can all come first.
  void commit(unsigned steps) {
    if (!loads_.empty() || result_.script.empty()) {
      end_part();
      result_.script.push_back({.loads = std::exchange(loads_, {})});
      result_.stages.emplace_back();
    }
    for (const Range& range : stores_)
      std::copy_n(&page_[range.address], range.size, &settled_[range.address]);
    stored_.insert(stored_.end(), stores_.begin(), stores_.end());
    stores_.clear();
    result_.stages.back().state = state_;
    result_.stages.back().own_stores = result_.own_stores.size();
    result_.stages.back().steps = steps;
  }

  void end_part() {
    for (const auto [place, size] : joined(std::exchange(stored_, {}))) {
      const uint8_t* start = &settled_[place];
      result_.script.back().stores.push_back({static_cast<uint16_t>(place), {start, start + size}});
    }
  }

  struct LastPage {
    uint64_t address = 1;
    Page* page = nullptr;

    Page* find(uint64_t start, OwnMemory& memory) {
      if (std::exchange(address, start) != start) page = memory.page(start);
      return page;
    }
  };

  const Setting& setting_;
  OwnMemory& memory_;
  Steps& steps_;
  ThreadState state_;
  LastPage code_;
  LastPage data_;
  PageBytes page_;
  std::bitset<kPageSize> met_;  // loaded or stored, and so known without another look
  std::vector<Range> stored_;   // by the last part
  PageBytes settled_{};         // what it stored there

  // Since the script last grew.
  std::vector<Piece> loads_;
  std::vector<Range> stores_;
  uint64_t live_end_ = 0;  // of the highest own store, until the thread has returned past it

  // By the present step.
  bool used_page_ = false;
  bool met_more_ = false;  // it did more there than load bytes again

  Rehearsal result_;
};

}  // namespace

std::vector<Constant> Rehearsal::stored_by(size_t parts) const {
  const std::span made = std::span(own_stores).first(stages.at(parts - 1).own_stores);
  std::vector<Constant> runs;
  for (const auto [address, size] : joined({made.begin(), made.end()}))
    runs.push_back({address, std::vector<uint8_t>(size)});
  const uint8_t* bytes = own_bytes.data();
  for (const auto [address, size] : made) {
    Constant& run = *std::prev(std::ranges::upper_bound(runs, address, {}, &Constant::address));
    std::copy_n(bytes, size, &run.bytes[address - run.address]);
    bytes += size;
  }
  return runs;
}

Rehearsal rehearse(ThreadState state, const PageBytes& guess, const Setting& setting, OwnMemory& memory,
                   Steps& steps) {
  return Rehearser(std::move(state), guess, setting, memory, steps).run();
}

}  // namespace keyspan::x86::rehearsal
