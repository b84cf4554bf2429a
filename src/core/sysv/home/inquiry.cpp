#include "sysv/home/inquiry.h"

#include <algorithm>

#include "base/probe.h"
#include "sysv/address.h"
#include "sysv/rules.h"

namespace keyspan::sysv {

Ticket Inquiry::vouched(const Witness& witness) const {
  const auto found = testimonies_.find(witness);
  return found == testimonies_.end() ? 0 : found->second.vouched;
}

bool Inquiry::has_spoken(const Witness& witness, Ticket arrived, Demand::Force force,
                         const StepContext& context) const {
  return vouched(witness) >= arrived ||
         (force == Demand::Force::Loose && context.suspects.contains(witness.origin));
}

bool Inquiry::narrow(Demand& demand, Ticket arrived, const StepContext& context) const {
  std::vector<Witness>& witnesses = demand.witnesses;
  std::ranges::sort(witnesses);
  witnesses.erase(std::unique(witnesses.begin(), witnesses.end()), witnesses.end());
  std::erase_if(witnesses,
                [&](const Witness& witness) { return has_spoken(witness, arrived, demand.force, context); });
  return !witnesses.empty();
}

uint32_t Inquiry::ask(const Demand& demand, Ticket arrived, const StepContext& context) {
  uint32_t questions = 0;
  for (const Witness& witness : demand.witnesses) {
    Testimony& testimony = testimonies_[witness];
    const Ticket covered = std::max(testimony.asked, testimony.vouched);
    if (testimony.wanted <= covered && arrived > covered) ++questions;
    testimony.wanted = std::max(testimony.wanted, arrived);
    put_question(witness, testimony, context);
  }
  return questions;
}

void Inquiry::put_question(const Witness& witness, Testimony& testimony, const StepContext& context) const {
  if (testimony.asked != 0 || testimony.wanted <= testimony.vouched) return;
  testimony.asked = clock_;
  context.tell(witness.origin, 0, Question{witness.matter, clock_});
}

uint32_t Inquiry::hold(Held held, Demand demand, Ticket arrived, const StepContext& context) {
  KS_PROBE("sysv: a command waits for witnesses");
  const uint32_t questions = ask(demand, arrived, context);
  hearings_.push_back({std::move(held), std::move(demand.witnesses), arrived, demand.force});
  return questions;
}

bool Inquiry::hold_command(HeldCommand command, Demand demand, const StepContext& context) {
  if (demand.witnesses.empty()) return false;
  const Ticket arrived = stamp();
  narrow(demand, arrived, context);
  hold(command, std::move(demand), arrived, context);
  return true;
}

bool Inquiry::end_early(Call& call, const Update& update, const StepContext& context) {
  if (update.verb == Update::Verb::Withdraw) {
    context.reply(call, -kNeverSlept);
    return true;
  }
  call.interrupted = update.error;
  call.arrived = stamp();  // an interrupt may carry news too
  return false;
}

const Inquiry::Hearing* Inquiry::barrier_before(int32_t object, Ticket entered,
                                                const StepContext& context) const {
  const auto is_suspect = [&](const Witness& witness) { return context.suspects.contains(witness.origin); };
  const auto barrier = std::ranges::find_if(hearings_, [&](const Hearing& hearing) {
    const auto* held = std::get_if<Call>(&hearing.held);
    return held != nullptr && hearing.is_binding() && held->has_priority() && held->entered < entered &&
           slot_of(target_of(held->request).id) == slot_of(object) &&
           std::ranges::none_of(hearing.awaited, is_suspect);
  });
  return barrier == hearings_.end() ? nullptr : &*barrier;
}

void Inquiry::hold_behind(const Hearing& barrier, Held held) {
  KS_PROBE("sysv: a call waits behind another's hearing");
  hearings_.push_back({std::move(held), barrier.awaited, barrier.arrived, Demand::Force::Loose});
}

bool Inquiry::bar_interrupt(const HeldCommand& interrupt, const StepContext& context) {
  const Hearing* barrier =
      barrier_before(std::get<Update>(interrupt.command).object, interrupt.entered, context);
  if (barrier != nullptr) hold_behind(*barrier, interrupt);
  return barrier != nullptr;
}

void Inquiry::on_answer(const Origin& from, const Answer& answer, const StepContext& context) {
  const auto found = testimonies_.find({from, answer.matter});
  if (found == testimonies_.end() || found->second.asked == 0 || found->second.asked != answer.number) return;
  found->second.vouched = std::exchange(found->second.asked, 0);
  put_question(found->first, found->second, context);
}

void Inquiry::expel(const Origin& origin) {
  absl::erase_if(testimonies_, [&](const auto& entry) { return entry.first.origin == origin; });
  std::erase_if(hearings_, [&](const Hearing& hearing) {
    return std::visit([&](const auto& held) { return held.from == origin; }, hearing.held);
  });
  for (Hearing& hearing : hearings_) {
    if (std::erase_if(hearing.awaited, [&](const Witness& witness) { return witness.origin == origin; }) > 0)
      KS_PROBE("sysv: a witness is expelled");
  }
}

std::vector<Inquiry::Held> Inquiry::release(const StepContext& context) {
  std::vector<Held> released;
  for (auto hearing = hearings_.begin(); hearing != hearings_.end();) {
    std::vector<Witness>& awaited = hearing->awaited;
    while (!awaited.empty() && has_spoken(awaited.back(), hearing->arrived, hearing->force, context))
      awaited.pop_back();
    if (!awaited.empty()) {
      ++hearing;
      continue;
    }
    released.push_back(std::move(hearing->held));
    hearing = hearings_.erase(hearing);
  }
  std::ranges::sort(released, {}, [](const Held& held) {
    return std::visit([](const auto& each) { return each.entered; }, held);
  });
  return released;
}

Call* Inquiry::find(const Origin& from, CallId call) {
  for (Hearing& hearing : hearings_) {
    auto* held = std::get_if<Call>(&hearing.held);
    if (held != nullptr && held->from == from && held->id == call) return held;
  }
  return nullptr;
}

void Inquiry::erase(const Call& call) {
  hearings_.erase(std::ranges::find(hearings_, &call,
                                    [](const Hearing& hearing) { return std::get_if<Call>(&hearing.held); }));
}

}  // namespace keyspan::sysv
