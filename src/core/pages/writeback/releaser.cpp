#include "pages/writeback/releaser.h"

#include <set>

#include "base/planted_bug.h"
#include "base/probe.h"

namespace keyspan::pages {
namespace {

constexpr size_t kMostDisowned = 256;  // extents

}  // namespace

std::function<void()> after_both(std::function<void()> done) {
  return [done = std::move(done), called = std::make_shared<bool>()] {
    if (std::exchange(*called, true)) done();
  };
}

void Releaser::on_mapped(const Fault& fault, const Holding& holding, const PageSet& pages, Access access) {
  sparing_.on_mapped(fault, holding, pages, access);
  if (access == Access::Read) return;
  if (!is_lazy(holding.id.segment) && !KS_PLANTED_BUG("narrow-release")) return;
  processes_[fault.process].written.add(holding.id, pages, Access::Write);
  process_of_[fault.thread] = fault.process;
}

void Releaser::discount_guesses(uint32_t thread) {
  for (const auto& [segment, range] : working_sets_.trail(thread).unreached()) {
    const ExtentId extent = ExtentId::of(segment, range.first);
    const Holding* holding = holdings_.find(extent);
    const Holding* next = holdings_.find(ExtentId::of(segment, range.end()));
    // It would have gone on into an open page without a fault.
    if (holding != nullptr && (next == nullptr || !next->open.has(place_of(range.end()))))
      sharing_.doubt_writes(extent, extent.clip(range) - holding->kept);
  }
}

void Releaser::flush_writes(Process& process) {
  const Footprint written = std::exchange(process.written, {});
  for (const auto& [extent, part] : written.parts()) {
    if (Holding* holding = holdings_.find(extent)) {
      const PageSet open = part.written & holding->open;
      const PageSet kept =
          saver_.keep_private(*holding, sharing_.often_released(extent, open), Sharing::kPrivateAfter);
      process.kept.add(extent, kept, Access::Write);
      if (open != kept) saver_.flush_promptly(*holding, open - kept);
    }
    // Some may be on their way already.
    process.unsaved[extent] = outbox_.mark();
  }
}

void Releaser::release_writes(Process& process) {
  const Footprint before = std::exchange(process.found, {});
  for (const auto& [extent, part] : process.written.parts()) {
    const Holding* holding = holdings_.find(extent);
    if (holding == nullptr || holdings_.attached(extent.segment) == nullptr) continue;
    const PageSet open = part.written & holding->open;
    sharing_.on_release(extent, open, before.in(extent).written);
    process.found.add(extent, open, Access::Write);
  }
  flush_writes(process);
}

void Releaser::forget_saved(Outbox::Marks& marks) const {
  absl::erase_if(marks, [&](const auto& mark) { return outbox_.is_saved(mark.first, mark.second); });
}

// In strict segments. Other processes are still bound to use what they have asked for, or it holds no data.
void Releaser::withdraw_asked(uint32_t thread) {
  requests_.forget_proof(thread);
  const Footprint asked = requests_.take_strict_writes_asked(thread);
  if (KS_PLANTED_BUG("kept-rights")) return;
  for (const auto& [extent, part] : asked.parts()) {
    const Holding* holding = holdings_.find(extent);
    if (holding != nullptr && (part.written & (holding->writable | holding->asked_to_write)).any())
      saver_.withdraw(*holding, part.written);
  }
}

bool Releaser::has_many_disowned(KeySpaceId space) {
  forget_saved(disowned_);
  if (disowned_.size() > kMostDisowned) {
    disowned_.clear();
    many_disowned_ = outbox_.mark();
  }
  return many_disowned_ && !outbox_.is_space_saved(lazy_part(space), *many_disowned_);
}

void Releaser::release(KeySpaceId space, std::function<void()> done) {
  const std::function<void()> half_done = after_both(std::move(done));
  sparing_.flush_space(space, 0);
  outbox_.when_space_saved(space, half_done);
  if (has_many_disowned(space)) return outbox_.when_space_saved(lazy_part(space), half_done);
  outbox_.when_saved(outbox_.unsaved_in(lazy_part(space), disowned_), half_done);
}

void Releaser::flush_caller(const SyncCall& call, Outbox::Marks& awaited) {
  withdraw_asked(call.thread);
  give_back_unused(requests_.take_writes_asked(call.thread), awaited);
  const auto host = process_of_.find(call.thread);
  for (const uint32_t id : std::set{call.process, host == process_of_.end() ? call.process : host->second}) {
    const auto process = processes_.find(id);
    if (process == processes_.end()) continue;
    release_writes(process->second);
    forget_saved(process->second.unsaved);
    for (const auto& [extent, mark] : process->second.unsaved)
      awaited[extent] = std::max(awaited[extent], mark);
  }
  forget_saved(awaited);
}

Saving Releaser::release_strict(const SyncCall& call, std::function<void()> done) {
  withdraw_asked(call.thread);
  if (!KS_PLANTED_BUG("narrow-release")) sparing_.flush_space(call.space, call.process);
  if (outbox_.is_space_saved(call.space, outbox_.present_ticket()) || KS_PLANTED_BUG("hasty-release"))
    return Saving::None;
  outbox_.when_space_saved(call.space, std::move(done));
  return Saving::First;
}

Saving Releaser::release(const SyncCall& call, bool unlocks, std::function<void()> done) {
  const bool awaits_all = has_many_disowned(call.space);
  Outbox::Marks awaited = outbox_.unsaved_in(lazy_part(call.space), disowned_);
  flush_caller(call, awaited);
  if (!awaits_all && awaited.empty()) return release_strict(call, std::move(done));

  const std::function<void()> half_done = after_both(std::move(done));
  awaits_all ? outbox_.when_space_saved(lazy_part(call.space), half_done)
             : outbox_.when_saved(awaited, half_done);
  if (release_strict(call, half_done) != Saving::None) return Saving::First;
  half_done();
  // A crash would give this lock back too, so nobody can tell that the call overtook the process's pages.
  return unlocks && call.undone ? Saving::Alongside : Saving::First;
}

void Releaser::start_saving(uint32_t id, const Footprint& needed) {
  const auto process = processes_.find(id);
  if (process == processes_.end()) return;
  Footprint staying = (process->second.written & needed).written();
  process->second.written = process->second.written - staying;
  release_writes(process->second);
  process->second.written = std::move(staying);
}

void Releaser::give_back_unused(uint32_t thread) {
  give_back_unused(requests_.take_writes_asked(thread), disowned_);
}

void Releaser::give_back_unused(const Footprint& asked, Outbox::Marks& unsaved) {
  for (const auto& [extent, part] : asked.parts()) {
    const Holding* holding = holdings_.find(extent);
    if (holding == nullptr) continue;
    const PageSet unused =
        part.written & (holding->writable | holding->asked_to_write) & (PageSet::all() - holding->open);
    if (unused.none()) continue;
    saver_.withdraw(*holding, unused);
    saver_.let_go(*holding, unused & sharing_.foreign(extent));
    if (is_lazy(extent.segment)) unsaved[extent] = outbox_.mark();
  }
}

void Releaser::withdraw_patient(const ExtentId& extent) {
  const Holding* holding = holdings_.find(extent);
  if (holding != nullptr && holding->asked_patiently.any())
    saver_.withdraw(*holding, holding->asked_patiently);
}

void Releaser::let_go(uint32_t thread, const WorkingSets::Ending& ending) {
  for (const auto& [extent, part] : ending.critical.parts())
    let_go(extent, sharing_.on_unlock(extent, part) - working_sets_.used_lately(extent, 0));
  for (unsigned age = 0; ending.worked && age < WorkingSets::kAges; ++age) {
    for (const auto& [extent, part] : working_sets_.past(thread)[age].parts()) {
      const PageSet due = sharing_.due_to_go(extent, part.used, age);
      if (due.any()) let_go(extent, due - working_sets_.used_lately(extent, age));
    }
  }
}

void Releaser::let_go(const ExtentId& extent, const PageSet& pages) {
  const Holding* holding = holdings_.find(extent);
  if (holding != nullptr) sharing_.on_let_go(extent, saver_.let_go(*holding, pages));
}

void Releaser::disown(uint32_t id) {
  const auto node = processes_.extract(id);
  if (!node) return;
  Process& process = node.mapped();
  flush_writes(process);
  for (const auto& [extent, mark] : process.unsaved) disowned_[extent] = std::max(disowned_[extent], mark);
  for (const auto& [extent, part] : process.kept.parts()) {
    const Holding* holding = holdings_.find(extent);
    if (holding != nullptr && (part.written & holding->kept).any()) {
      KS_PROBE("pages: a private run is saved as its writer leaves");
      saver_.flush(*holding, part.written & holding->kept);
    }
    disowned_[extent] = outbox_.mark();  // a run that is no longer kept may still be on its way
  }
}

void Releaser::leave(uint32_t id, SegmentId segment) {
  for (const uint32_t thread : sparing_.threads_of(id)) withdraw_asked(thread);
  sparing_.leave(id, segment);
  disown(id);
}

bool Releaser::is_exposed(uint32_t id) {
  const auto process = processes_.find(id);
  if (process == processes_.end()) return false;
  const bool exposed = std::ranges::any_of(process->second.kept.parts(), [&](const auto& entry) {
    const Holding* holding = holdings_.find(entry.first);
    return holding != nullptr && (holding->kept & entry.second.written).any();
  });
  if (exposed) return true;
  // They may still be on their way.
  for (const auto& [extent, part] : process->second.kept.parts())
    process->second.unsaved[extent] = outbox_.mark();
  process->second.kept = {};
  return false;
}

void Releaser::clear() {
  processes_.clear();
  process_of_.clear();
  many_disowned_.reset();
  disowned_.clear();
}

}  // namespace keyspan::pages
