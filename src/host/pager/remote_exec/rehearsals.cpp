#include "pager/remote_exec/rehearsals.h"

#include <algorithm>
#include <bit>

#include "pager/remote_exec/own_pages.h"

namespace keyspan::pager {
namespace {

constexpr size_t kMostSites = 16'384;
constexpr size_t kMostGuesses = 512;

}  // namespace

std::shared_ptr<Rehearsals::Site> Rehearsals::take_turn(const pages::Fault& fault,
                                                        const CodeReader::Reading& reading) {
  if (fault.must_be_brief || fault.may_be_in_vain || !reading.may_rehearse) return nullptr;
  const std::lock_guard lock(mutex_);
  if (sites_.size() == kMostSites) sites_.clear();
  std::shared_ptr<Site>& site = sites_[{fault.thread, reading.rip, reading.rsp}];
  if (site == nullptr)
    site = std::make_shared<Site>(pages::ScriptSite(!reading.translation->program.empty()));
  return site->record.take_turn() ? site : nullptr;
}

std::optional<x86::rehearsal::Rehearsal> Rehearsals::rehearse(
    Site& site, const pages::Fault& fault, ThreadAccess& access, const CodeReader::Reading& reading,
    x86::rehearsal::ThreadState state, uint64_t page_address, x86::rehearsal::Steps& steps) {
  const std::optional<SleepingThread> thread = access.registers.read_fully(page_address);
  if (!thread) return std::nullopt;
  OwnPages memory(access, thread->users == 1 && thread->has_transfers == 0, site.pages);
  const x86::rehearsal::Setting setting{page_address, site.record.expected_steps(), thread->rseq_start,
                                        thread->rseq_end};
  x86::rehearsal::Rehearsal rehearsal =
      x86::rehearsal::rehearse(std::move(state), copy_guess(fault), setting, memory, steps);
  if (memory.was_hindered() && !x86::stores(rehearsal.script)) return std::nullopt;
  site.pages = memory.used();
  if (!site.record.accept(rehearsal, reading.translation->sweeps)) return std::nullopt;
  return rehearsal;
}

unsigned Rehearsals::follow(const pages::Fault& fault, const pages::RemoteExecution& execution,
                            bool is_trial) {
  const std::lock_guard lock(mutex_);
  if (!is_trial && (!guesses_.contains({fault.segment, fault.page}) || x86::has_loop(execution.program)))
    return 0;
  PageBytes& guess = guess_at(fault);
  auto page = std::bit_cast<std::array<char, x86::kPageSize>>(guess);
  x86::Registers registers = execution.registers;
  const x86::Effect effect = x86::run(execution.program, registers, execution.page_address, page, 0, false,
                                      {.words = execution.variables});
  if (!is_trial && effect.changed) guess = std::bit_cast<PageBytes>(page);
  return effect.steps;
}

size_t Rehearsals::on_result(Site& site, const pages::Fault& fault,
                             const x86::rehearsal::Rehearsal& rehearsal, const x86::Registers& result) {
  const size_t parts = std::min(result.rip, rehearsal.script.size());
  const std::lock_guard lock(mutex_);
  PageBytes& guess = guess_at(fault);
  for (const x86::Part& part : std::span(rehearsal.script).first(parts)) {
    for (const x86::Piece& store : part.stores) std::ranges::copy(store.bytes, &guess[store.place]);
  }
  for (const auto& [place, bytes] : result.constants) {
    if (place < guess.size() && bytes.size() <= guess.size() - place) std::ranges::copy(bytes, &guess[place]);
  }
  site.record.on_played(rehearsal, parts);
  return parts;
}

Rehearsals::PageBytes Rehearsals::copy_guess(const pages::Fault& fault) {
  const std::lock_guard lock(mutex_);
  return guess_at(fault);
}

Rehearsals::PageBytes& Rehearsals::guess_at(const pages::Fault& fault) {
  if (guesses_.size() == kMostGuesses) guesses_.clear();
  std::unique_ptr<PageBytes>& guess = guesses_[{fault.segment, fault.page}];
  if (guess == nullptr) guess = std::make_unique<PageBytes>();
  return *guess;
}

}  // namespace keyspan::pager
