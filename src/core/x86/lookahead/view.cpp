#include "x86/lookahead/view.h"

#include <cstring>

namespace keyspan::x86::ahead {

namespace {

constexpr uint64_t kStepsForARegion = 20;
constexpr uint64_t kStepsForAViewRead = 50;
constexpr size_t kLongestInstruction = 15;

}  // namespace

Region View::region(uint64_t address) {
  const auto holds = [&](const Region& one) { return address - one.start < one.end - one.start; };
  auto known = std::ranges::find_if(regions_, holds);
  if (known == regions_.end()) {
    charge(kStepsForARegion + regions_.size());
    const Region found = process_.region(address);
    known = regions_.insert(known, holds(found) ? found : Region{address, address + 1});
  }
  Region found = *known;
  if (known - regions_.begin() > 1) std::iter_swap(known, known - 1);
  if (!trusts_variables_ && found.kind == Kind::Steady && found.writable) found.kind = Kind::Unsteady;
  return found;
}

bool View::is_in_known_segment(uint64_t address) const {
  return std::ranges::any_of(regions_, [&](const Region& one) {
    return one.kind == Kind::Segment && address - one.start < one.end - one.start;
  });
}

View::Page* View::page_at(uint64_t address) {
  const uint64_t start = address / kPageSize * kPageSize;
  const auto [entry, added] = pages_.try_emplace(start);
  if (!added) return entry->second.get();
  charge(kStepsForAViewRead);
  const Kind kind = region(address).kind;
  auto page = std::make_unique_for_overwrite<Page>();
  if (kind != Kind::Foreign && kind != Kind::Segment && process_.read_page(start, page->bytes.data()))
    entry->second = std::move(page);
  return entry->second.get();
}

bool View::copy(uint64_t address, void* out, size_t size) {
  for (char* to = static_cast<char*>(out); size > 0;) {
    Page* page = page_at(address);
    if (page == nullptr) return false;
    const size_t offset = address % kPageSize, part = std::min(size, kPageSize - offset);
    std::memcpy(to, &page->bytes[offset], part);
    if (part == kPageSize) {
      page->used.set();
    } else {
      for (size_t word = offset / Evidence::kWord; word * Evidence::kWord < offset + part; ++word)
        page->used[word] = true;
    }
    to += part, address += part, size -= part;
  }
  return true;
}

Value View::original(uint64_t address, unsigned size) {
  Value value;
  return copy(address, &value.now, size) ? value : kUnknown;
}

std::string View::code_at(uint64_t address, size_t size) {
  const Region where = region(address);
  if ((where.kind != Kind::Steady && where.kind != Kind::Code) || where.writable) return "";
  std::string bytes(std::min(size, where.end - address), 0);
  return copy(address, bytes.data(), bytes.size()) ? bytes : "";
}

bool View::check(CodePage& page) {
  if (page.checked != code_.proofs &&
      code_at(page.address, std::max(page.bytes.size(), kPageSize)) != page.bytes)
    return code_.stale = true, false;
  page.checked = code_.proofs;
  return true;
}

Op* View::op_at(uint64_t rip) {
  const auto [entry, added] = code_.ops.try_emplace(rip);
  if (added) {
    const uint64_t address = rip / kPageSize * kPageSize;
    CodePage& page = code_.pages[address];
    if (page.checked == 0) page = {address, code_.proofs, code_at(address, kPageSize)};
    const uint64_t next = address + kPageSize;
    if (page.bytes.size() == kPageSize && rip + kLongestInstruction > next && region(address).end > next)
      page.bytes += code_at(next, kLongestInstruction);
    entry->second =
        decode_op(std::string_view(page.bytes).substr(std::min(page.bytes.size(), rip - address)), rip);
    entry->second.page = &page;
  }
  return &entry->second;
}

Evidence View::evidence() const {
  Evidence evidence{regions_};
  for (const auto& [start, page] : pages_) {
    for (size_t word = 0; page != nullptr && word < page->used.size(); ++word) {
      const size_t first = word;
      while (word < page->used.size() && page->used[word]) ++word;
      if (word == first) continue;
      const size_t offset = first * Evidence::kWord;
      evidence.memory.push_back({start + offset, {&page->bytes[offset], (word - first) * Evidence::kWord}});
    }
  }
  return evidence;
}

}  // namespace keyspan::x86::ahead
