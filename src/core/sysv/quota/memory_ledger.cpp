#include "sysv/quota/memory_ledger.h"

namespace keyspan::sysv {
namespace {

// A loan has this part of what is free to spare, up to a most, so that a queue borrows rarely as it fills.
constexpr uint64_t kSpareShare = 64;
constexpr uint64_t kMostToSpare = 1 << 20;

}  // namespace

void MemoryLedger::expel(const Origin& node) {
  std::erase_if(line_, [&](const Applicant& applicant) { return applicant.from == node; });
  absl::erase_if(under_way_, [&](const auto& loan) { return loan.first == node; });
}

bool MemoryLedger::serve(uint64_t quota, const StepContext& context) {
  if (counting_) return false;
  auto next = line_.begin();
  for (; next != line_.end(); ++next) {
    MemoryLoan loan{version_};
    if (bound_ + next->bytes <= quota) {
      loan.bytes = next->bytes + std::min((quota - bound_ - next->bytes) / kSpareShare, kMostToSpare);
      bound_ += loan.bytes;
      under_way_.emplace(next->from, next->call);
    } else if (quota != 0) {
      loan.refused = surely_used_ + next->bytes > quota;
      if (!next->is_covered || (!loan.refused && counted_ + next->bytes > quota)) break;
    }
    context.tell(next->from, next->call, loan);
  }
  line_.erase(line_.begin(), next);
  const auto is_stalled = [&](const auto& loan) { return context.suspects.contains(loan.first); };
  return !line_.empty() && std::ranges::all_of(under_way_, is_stalled);
}

void MemoryLedger::refuse_all(const StepContext& context) {
  for (const Applicant& applicant : std::exchange(line_, {}))
    context.tell(applicant.from, applicant.call, MemoryLoan{.refused = true});
}

void MemoryLedger::begin_count(uint64_t version) {
  version_ = version;
  overlaps_ = std::exchange(counting_, true);
  for (Applicant& applicant : line_) applicant.is_covered = true;
}

void MemoryLedger::end_count(const Configured& result) {
  if (result.version != version_) return;
  counting_ = false;
  bound_ = counted_ = result.used;
  surely_used_ = overlaps_ ? 0 : result.least;
}

}  // namespace keyspan::sysv
