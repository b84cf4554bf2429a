// Locks that go to the Caller with their critical sections.

#include <cstring>

#include "programs/dispatcher.h"

namespace keyspan::programs {

sysv::SectionStarter Dispatcher::find_section(Thread& thread, const sysv::Request& request) {
  const auto* operate = std::get_if<sysv::Operate>(&request);
  const std::optional<sysv::SemOp> unlock = operate != nullptr ? sysv::unlock_of(operate->ops) : std::nullopt;
  if (!unlock || !find_section_ || limits_.capacity < kMostPatchBytes) return nullptr;
  Locker locker{thread.process.id,
                thread.process.host_pid,
                thread.host_tid,
                thread.subject.tid,
                {},
                operate->id,
                *unlock};
  std::memcpy(&locker.state, &thread.slot->caller, sizeof(locker.state));
  const uint64_t lock = uint64_t{static_cast<uint32_t>(operate->id)} << 32 | uint64_t{unlock->number} << 16 |
                        static_cast<uint16_t>(unlock->change);
  if (locker.state.semop == 0 || !thread.section_odds.take_chance(lock)) return nullptr;
  FoundSection found = find_section_(locker);
  if (!found) {
    thread.section_odds.note(lock, false);
    return nullptr;
  }
  thread.call->section = std::make_shared<SectionAttempt>(lock);
  return [attempt = thread.call->section, run = std::move(found)](auto done) {
    attempt->started = true;
    run([attempt, done = std::move(done)](std::optional<SectionOutcome> outcome) {
      attempt->outcome = std::move(outcome);
      done(attempt->outcome ? std::optional(attempt->outcome->at) : std::nullopt);
    });
  };
}

void Dispatcher::finish_section(Thread& thread) {
  const SectionOutcome outcome = std::move(*thread.call->section->outcome);
  thread.slot->caller = outcome.state;
  finish(thread, kRanSection, outcome.patches);
}

}  // namespace keyspan::programs
