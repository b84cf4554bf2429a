// What holds for every object between steps.

#include "base/check.h"
#include "sysv/objects/message_queue.h"
#include "sysv/objects/segment.h"
#include "sysv/objects/semaphore_set.h"

namespace keyspan::sysv {

void WaitingRoom::visit_calls(CallVisitor visit) const {
  for (const auto& [ticket, blocked] : sleepers_) visit(blocked.call);
}

void WaitingRoom::check_sleepers(const StepContext& context) const {
  KS_CHECK(tickets_.size() == sleepers_.size());
  for (const auto& [ticket, blocked] : sleepers_) {
    KS_CHECK(find_sleeper(blocked.call.from, blocked.call.id) == &blocked);
    KS_CHECK(blocked.stage != Stage::Gone);
    // No signal or time-out is forgotten.
    KS_CHECK(blocked.call.interrupted == 0 || !available(blocked, context) || leaving_.contains(ticket));
  }
}

void Semaphores::check_invariants() const {
  std::vector<Exposure> sums(size());
  size_t holders = 0;
  for (const auto& [name, list] : lists_) {
    KS_CHECK(holding_.contains(name) != list.by_number.empty());
    holders += holding_.count(name);
    for (const auto& [number, adjustment] : list.by_number) {
      KS_CHECK(number < size() && adjustment != 0);
      sums[number].add(adjustment, +1);
    }
  }
  KS_CHECK(holders == holding_.size());
  size_t lists_charged = 0;
  for (const auto& [user, lists] : openers_) lists_charged += lists;
  KS_CHECK(lists_charged == lists_.size());
  for (size_t number = 0; number < size(); ++number) {
    KS_CHECK(values_[number] <= kMaxSemaphoreValue);
    const Exposure known = exposure(number);
    KS_CHECK(known.rise == sums[number].rise && known.fall == sums[number].fall);
  }
}

void SemaphoreSet::check_invariants(const StepContext& context) const {
  check_sleepers(context);
  semaphores_.check_invariants();
  absl::btree_set<Ticket> offered = zero_offers_;
  for (const auto& [group, log] : logs_) {
    KS_CHECK(!log.empty() && !log.front().answered);
    KS_CHECK(sleepers().at(log.front().sleeper).stage == Stage::Offered);
    for (const Entry& entry : log) KS_CHECK(entry.answered || offered.insert(entry.sleeper).second);
  }
  KS_CHECK(unwoken_.empty() || has_offers());
  KS_CHECK(owed_.empty() || awaits_counted_sleeper());

  uint32_t counted = 0;
  for (const auto& [ticket, blocked] : sleepers()) {
    counted += blocked.counted ? 1 : 0;
    KS_CHECK(waits_.contains(ticket));
    KS_CHECK(blocked.has_offer() == (offered.erase(ticket) > 0));
    // No wake-up is lost.
    if (available(blocked, context) && unwoken_.empty())
      KS_CHECK(Semaphores(semaphores_).attempt(blocked.call).blocked_at);
  }
  KS_CHECK(offered.empty() && counted == counted_ && waits_.size() == sleepers().size());
  for (const auto& [line, ticket] : lines_) KS_CHECK(!sleepers().at(ticket).has_offer());
}

void MessageQueue::check_invariants(const StepContext& context) const {
  check_sleepers(context);
  Load held;
  for (const auto& [ticket, message] : messages_) held = held + Load::of(message.text);
  KS_CHECK(held.messages == held_.messages && held.bytes == held_.bytes);

  Load reserved;
  for (const Ticket sender : woken_)
    reserved = reserved + Load::of(std::get<Send>(sleepers().at(sender).call.request).text);
  KS_CHECK(reserved.messages == reserved_.messages && reserved.bytes == reserved_.bytes);

  Load waiting;
  for (const Ticket sender : senders_)
    waiting = waiting + Load::of(std::get<Send>(sleepers().at(sender).call.request).text);
  KS_CHECK(waiting.messages == waiting_.messages && waiting.bytes == waiting_.bytes);

  Load offered;
  absl::btree_set<Ticket> served = woken_;
  absl::btree_set<Ticket> promised;
  for (const Delivery& delivery : deliveries_) {
    KS_CHECK(served.insert(delivery.receiver).second);
    if (delivery.error != 0) continue;
    KS_CHECK(promised.insert(delivery.message).second);
    offered = offered + Load::of(messages_.at(delivery.message).text);
  }
  KS_CHECK(offered.messages == offered_.messages && offered.bytes == offered_.bytes);
  KS_CHECK(deliveries_.empty() || sleepers().at(deliveries_.front().receiver).is_unclaimed());

  KS_CHECK(sleepers().size() == senders_.size() + receivers_.size() + served.size());
  for (const auto& [ticket, blocked] : sleepers()) {
    KS_CHECK(blocked.has_offer() == served.contains(ticket));
    // No wake-up is lost.
    const auto* receive = std::get_if<Receive>(&blocked.call.request);
    if (receive != nullptr && available(blocked, context)) KS_CHECK(!free_.select(*receive));
  }
}

void Segment::check_invariants(const StepContext& /*context*/) const {
  KS_CHECK(!abandoned());
  for (const auto& [origin, count] : mappings_) KS_CHECK(count > 0);
  for (const auto& [twin, pid] : twins_) KS_CHECK(mappings_.contains(twin.first));
}

}  // namespace keyspan::sysv
