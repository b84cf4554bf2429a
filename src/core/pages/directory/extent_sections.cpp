// Critical sections at an extent's shard. One is tried on copies of the saved pages, which shows the pages
// that it needs. If a node has those, it waits in their queue and is tried again.

#include <map>

#include "base/probe.h"
#include "pages/directory/extent_record.h"

namespace keyspan::pages {
namespace {

constexpr unsigned kMostPages = 16;

}  // namespace

void ExtentRecord::run_section(const Origin& from, RunSection run, const StepContext& context) {
  Waiter waiter{
      .origin = from, .purpose = Purpose::ExecToRead, .token = run.token, .section = std::move(run.section)};
  try_section(waiter, context);
  if (waiter.pages.any()) queue_.push_back(std::move(waiter));
}

// Leaves the waiter with no pages once it is answered.
void ExtentRecord::try_section(Waiter& waiter, const StepContext& context) {
  const auto answer = [&](std::optional<SectionEnd> end) {
    waiter.pages = {};
    context.tell(waiter.origin, SectionResult{waiter.token, std::move(end)});
  };
  if ((waiter.pages & lost()).any()) return answer({});
  if ((waiter.pages & obstacles(waiter)).any()) return;

  const auto& [segment, first, code] = *waiter.section;
  std::map<unsigned, std::array<char, kPageSize>> copies;
  std::optional<x86::Registers> registers = x86::run(code, [&, start = place_of(first)](size_t page) {
    const auto [copy, is_new] = copies.try_emplace(start + page);
    if (is_new) copy->second = contents(copy->first);
    return copy->second.data();
  });
  PageSet used;
  PageSet changed;
  for (const auto& [place, bytes] : copies) {
    used |= PageSet::of(place);
    if (registers && bytes != contents(place)) changed |= PageSet::of(place);
  }
  if ((used & lost()).any() || used.count() > kMostPages) return answer({});

  const PageSet elsewhere = (used & obstacles({.purpose = Purpose::ExecToRead})) |
                            (changed & obstacles({.purpose = Purpose::ExecToWrite}));
  if (elsewhere.any()) {
    KS_PROBE("pages: a section waits for a node's pages");
    (elsewhere - waiter.pages).for_each([&](unsigned place) {
      context.heat.count_conflict(context.extent.segment, context.extent.first_page() + place,
                                  waiter.origin.node, 2, context.step.wall);
    });
    waiter.pages |= used;
    if (changed.any()) waiter.purpose = Purpose::ExecToWrite;
    return;
  }
  if (!registers || ((changed - paid_for()).any() && !context.step.admits(creator_))) {
    KS_PROBE("pages: a section does not reach its end");
    return answer({});
  }

  for (const auto& [place, bytes] : copies) {
    context.heat.count_remote_exec(segment, context.extent.first_page() + place, waiter.origin,
                                   changed.has(place), context.step.wall);
    if (changed.has(place))
      saved_.store(PageSet::of(place), {PageSet::of(place), copy_bytes(bytes.data(), kPageSize)});
  }
  touched_ |= used;
  history_.on_write(changed, waiter.origin.node);
  history_.unsubscribe_all(changed);
  visitors_.dismiss([&](const Visitors::Visitor& one) { return changed.has(place_of(one.exec.page)); },
                    context.step);
  registers->vectors.clear();
  std::erase_if(registers->constants, [](const x86::Constant& constant) { return !constant.writable; });
  answer(SectionEnd{std::move(*registers), context.step.wall});
}

}  // namespace keyspan::pages
