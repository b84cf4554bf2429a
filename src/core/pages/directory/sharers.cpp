#include "pages/directory/sharers.h"

namespace keyspan::pages {
namespace {

constexpr uint8_t kMostTurns = 64;
constexpr uint64_t kWritesToPay = 6;  // for sending the pages to a delegate and back

}  // namespace

void Sharers::on_grant(const Origin& to, const PageSet& pages, const PageSet& handed) {
  PageSet once;
  PageSet twice;
  for (const auto& [origin, sharer] : sharers_) {
    if (origin == to) continue;
    twice |= once & sharer.pages;
    once |= sharer.pages;
  }
  if (const PageSet crowded = pages & twice; crowded.any()) {
    for (auto& [origin, sharer] : sharers_) sharer.pages -= crowded;
    absl::erase_if(sharers_, [](const auto& entry) { return entry.second.pages.none(); });
    forget_turns(crowded);
  }
  sharers_[to].pages |= pages;
  ((handed & once) - twice).for_each([&](unsigned place) {
    turns_.resize(kExtentPages);
    turns_[place] = std::min<uint8_t>(turns_[place] + 1, kMostTurns);
  });
}

void Sharers::set_domain(const Origin& origin, Domain domain) {
  if (const auto found = sharers_.find(origin); found != sharers_.end()) found->second.domain = domain;
}

std::vector<std::pair<Origin, PageSet>> Sharers::partners_of(const Origin& writer,
                                                             const PageSet& pages) const {
  std::vector<std::pair<Origin, PageSet>> partners;
  const auto own = sharers_.find(writer);
  if (turns_.empty() || own == sharers_.end() || own->second.domain == kNoDomain) return partners;
  const PageSet regular =
      (pages & own->second.pages).where([&](unsigned place) { return turns_[place] >= turns_needed_; });
  for (const auto& [origin, sharer] : sharers_) {
    if (sharer.domain != kNoDomain && sharer.domain != own->second.domain && origin != writer &&
        (sharer.pages & regular).any())
      partners.emplace_back(origin, sharer.pages & regular);
  }
  return partners;
}

void Sharers::on_settled(const PageSet& pages, uint64_t writes) {
  forget_turns(pages);
  turns_needed_ = writes >= kWritesToPay ? kFewestTurns : std::min<uint8_t>(2 * turns_needed_, kMostTurns);
}

void Sharers::forget_turns(const PageSet& pages) {
  if (!turns_.empty()) pages.for_each([&](unsigned place) { turns_[place] = 0; });
}

}  // namespace keyspan::pages
