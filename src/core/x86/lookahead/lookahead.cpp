#include "x86/lookahead/lookahead.h"

#include <cstring>

#include "x86/lookahead/runner.h"

namespace keyspan::x86::ahead {

namespace {

constexpr size_t kMostOps = 50'000;
constexpr size_t kMostKeptProofs = 32;
constexpr size_t kMostIgnoredWords = 64;
constexpr size_t kMostRunsOfEvidence = 256;
constexpr uint64_t kStepsWorthKeeping = 2000;
constexpr unsigned kMostWidenings = 6;
constexpr uint64_t kStepsToAnUpdate = 300;  // most of which pay for the view
constexpr uint64_t kStepsForAPage = 500;
constexpr uint64_t kStepsForARead = 100;  // of a page: most are held, or would come with a scan
constexpr int64_t kGoodProfit = 4 * kStepsForAMiss;

// It holds again whenever its inputs, but for the ignored ones, are the same.
struct KeptProof {
  ThreadStart start;
  Ignored ignored;
  Evidence evidence;
  Proof proof;
  unsigned widenings = 0;
};

// The inputs that differ now. Empty if some of them cannot be ignored.
std::optional<Ignored> changes_since(const KeptProof& kept, View& view, const ThreadStart& start) {
  if (start.fs_base != kept.start.fs_base || start.rseq != kept.start.rseq ||
      start.handlers != kept.start.handlers || start.has_crash_handler != kept.start.has_crash_handler ||
      start.general[kRsp] != kept.start.general[kRsp] || (start.flags & kDirectionFlag) != 0 ||
      std::ranges::any_of(kept.evidence.regions,
                          [&](const Region& old) { return view.region(old.start) != old; }))
    return std::nullopt;
  Ignored changes{.flags = !kept.ignored.flags && start.flags != kept.start.flags};
  for (unsigned i = 0; i < start.general.size(); ++i) {
    if (start.general[i] != kept.start.general[i]) changes.registers |= 1U << i & ~kept.ignored.registers;
  }
  for (int i = 0; i < kVectors; ++i) {
    if (start.vectors[i] != kept.start.vectors[i] || (start.known_vectors >> i & 1) == 0)
      changes.vectors |= 1U << i & kept.start.known_vectors & ~kept.ignored.vectors;
  }
  std::array<char, kPageSize> now;
  for (const auto& [address, bytes] : kept.evidence.memory) {
    if (!view.copy(address, now.data(), bytes.size())) return std::nullopt;
    for (size_t at = 0; at < bytes.size(); at += Evidence::kWord) {
      if (std::memcmp(&now[at], &bytes[at], Evidence::kWord) == 0) continue;
      if (!view.region(address).writable || changes.memory.size() == kMostIgnoredWords) return std::nullopt;
      changes.memory.push_back({address + at, address + at + Evidence::kWord});
    }
  }
  return changes;
}

int64_t profit_of(const Proof& proof) {
  uint64_t worth = 0;
  for (const Span span : proof.writes) worth += (span.end - span.start) / kPageSize * kStepsForAMiss;
  uint64_t reads = 0;
  for (const Span span : proof.reads) reads += (span.end - span.start) / kPageSize;
  return static_cast<int64_t>(worth + reads * kStepsForARead - proof.useful);
}

// A process of which only some code is known. All else counts as a segment, so no load gives a value.
class Glimpse final : public Process {
 public:
  Glimpse(std::string_view code, uint64_t rip) : code_(code), rip_(rip) {}

  Region region(uint64_t address) override {
    const uint64_t first = rip_ / kPageSize * kPageSize, end = rip_ + code_.size();
    if (address >= first && address < end) return {first, end, Kind::Code};
    return address < first ? Region{0, first, Kind::Segment, true}
                           : Region{end, UINT64_MAX, Kind::Segment, true};
  }

  bool read_page(uint64_t address, char* out) override {
    constexpr char kBreakpoint = '\xcc';
    std::memset(out, kBreakpoint, kPageSize);
    const uint64_t from = std::max(address, rip_);
    code_.copy(out + (from - address), address + kPageSize - from, from - rip_);
    return true;
  }

 private:
  std::string_view code_;
  uint64_t rip_;
};

}  // namespace

struct LookAhead::Parts {
  CodeCache code;
  absl::flat_hash_map<std::tuple<uint64_t, uint64_t, Haste>, KeptProof> kept;  // by rip and page

  int widenings_left = 2 * kMostWidenings;  // that may fail; each use of a kept proof pays for more

  KeptProof run(Process& process, const ThreadStart& start, const Ignored& ignored, const Effort& effort) {
    if (code.stale || code.ops.size() > kMostOps) code = {};
    View view(process, code);
    Proof proof = Runner(view, effort, kStepsForAPage).prove(start, ignored);
    code.stale |= process.was_refused();
    return {start, ignored, proof.steps < kStepsWorthKeeping ? Evidence() : view.evidence(),
            std::move(proof)};
  }
};

LookAhead::LookAhead() : parts_(std::make_unique<Parts>()) {}
LookAhead::~LookAhead() = default;

// A time step differs from the last in a few counters. Once it has given the same pages, it is proven again
// with those unknown, and that proof serves the later steps.
Proof LookAhead::prove_once(Process& process, const ThreadStart& start, uint64_t address,
                            const Effort& effort) {
  const std::tuple key(start.rip, address / kPageSize, effort.haste);
  const auto old = parts_->kept.find(key);
  std::optional<Ignored> changes;
  if (old != parts_->kept.end()) {
    View view(process, parts_->code);
    changes = changes_since(old->second, view, start);
    old->second.proof.steps = view.cost();
    old->second.proof.wasted = 0;
    if (changes && changes->empty()) {
      parts_->widenings_left = std::min<int>(parts_->widenings_left + 2, kMostKeptProofs * kMostWidenings);
      return old->second.proof;
    }
  }

  KeptProof made = parts_->run(process, start, {}, effort);
  if (process.was_refused()) return {};
  if (parts_->code.stale) made = parts_->run(process, start, {}, effort);
  Proof proof = made.proof;
  if (proof.steps < kStepsWorthKeeping || proof.stop == Stop::Budget || proof.stop == Stop::Content ||
      made.evidence.memory.size() > kMostRunsOfEvidence)
    return proof;
  if (changes && proof.writes == old->second.proof.writes) {
    const KeptProof& last = old->second;
    if (last.widenings == kMostWidenings || parts_->widenings_left == 0) return proof;
    changes->registers |= last.ignored.registers;
    changes->vectors |= last.ignored.vectors;
    changes->flags |= last.ignored.flags;
    changes->memory.insert(changes->memory.end(), last.ignored.memory.begin(), last.ignored.memory.end());
    KeptProof wider = parts_->run(process, start, *changes, effort);
    if (wider.proof.steps >= kStepsWorthKeeping && wider.proof.writes == proof.writes &&
        wider.proof.reads == proof.reads)
      made = std::move(wider);
    else
      --parts_->widenings_left;
    made.widenings = last.widenings + 1;
  }
  if (process.was_refused()) return {};
  if (old == parts_->kept.end() && parts_->kept.size() == kMostKeptProofs)
    parts_->kept.erase(parts_->kept.begin());
  parts_->kept[key] = std::move(made);
  return proof;
}

Proof LookAhead::prove(Process& process, const ThreadStart& start, uint64_t address, const Effort& effort) {
  Proof best = prove_once(process, start, address, effort);
  const auto is_whole = [&] { return best.stop == Stop::SystemCall; };
  if (!effort.tries_hastes ||
      (is_whole() && best.haste == Haste::None && best.useful + best.wasted < kStepsForAMiss))
    return best;
  Effort next = effort;
  next.haste = effort.haste == Haste::None ? Haste::Private : Haste::None;
  if (is_whole() && profit_of(best) > kGoodProfit)
    next.budget = std::min(effort.budget, 2 * best.steps + kStepsForAMiss);
  Proof other = prove_once(process, start, address, next);
  if (profit_of(other) > profit_of(best)) std::swap(other, best);
  best.rejected = other.steps;
  return best;
}

bool stores_soon(std::string_view code, const ThreadStart& start, uint64_t address) {
  Glimpse process(code, start.rip);
  CodeCache decoded;
  View view(process, decoded);
  return std::ranges::any_of(
      Runner(view, {kStepsToAnUpdate, kStepsToAnUpdate, false}, 0).prove(start, {}, address).writes,
      [&](Span span) { return span.start <= address && address < span.end; });
}

}  // namespace keyspan::x86::ahead
