#include "pages/cache/proofs.h"

#include "base/planted_bug.h"
#include "pages/prefetch/footprint.h"

namespace keyspan::pages {

void Proofs::replace(const Fault& fault, const Prospect& prospect) {
  Footprint pages;
  for (auto [segment, range] : prospect.writes) {
    if (KS_PLANTED_BUG("long-proof")) ++range.count;
    pages.add(segment, range, Access::Write);
  }
  for (const auto& [segment, range] : prospect.reads) pages.add(segment, range, Access::Read);
  Proof& proof = proofs_[fault.thread] = {fault.process};
  for (const auto& [extent, part] : pages.parts())
    proof.parts[extent] = {part.written, part.written, part.used - part.written, part.used - part.written};
}

Proofs::Parts* Proofs::find(uint32_t thread) {
  const auto found = proofs_.find(thread);
  return found == proofs_.end() ? nullptr : &found->second.parts;
}

Proofs::Part* Proofs::find(uint32_t thread, const ExtentId& extent) {
  Parts* parts = find(thread);
  if (parts == nullptr) return nullptr;
  const auto found = parts->find(extent);
  return found == parts->end() ? nullptr : &found->second;
}

void Proofs::on_opened(const ExtentId& extent, const PageSet& pages) {
  for (auto& [thread, proof] : proofs_) {
    const auto found = proof.parts.find(extent);
    if (found == proof.parts.end()) continue;
    found->second.writes -= pages;
    found->second.unasked_writes -= pages;
  }
}

void Proofs::forget_process(uint32_t process) {
  absl::erase_if(proofs_, [&](const auto& entry) { return entry.second.process == process; });
}

}  // namespace keyspan::pages
