// A receive whose buffer the agent writes itself. A claimed message is lost if its pages never come, so they
// come first. See journal/bugs/neighbours-crash-loses-message.md.

#include "base/planted_bug.h"
#include "base/probe.h"
#include "sysv/held/held_calls.h"

namespace keyspan::sysv {
namespace {

// The time for gathering a buffer's pages doubles with each miss, up to 10 s. A buffer that misses even then
// cannot be written at all, so it drops its message, as a bad pointer does on Linux.
constexpr Duration kFirstPatience = 20ms;
constexpr unsigned kMostMisses = 9;
constexpr Duration kWhileWanted = 200us;

}  // namespace

// Like a store that has faulted, a call that has been served is bound to write its pages. The claim that
// takes the message is that of an assured offer, and the pages are kept from then until the store. Any other
// buffer that the agent will have to write is fetched too, so that one which it cannot write is refused while
// the message is still in its queue.
bool HeldCalls::can_store(CallId id, size_t bytes, bool assured) {
  HeldThread* thread = find(id);
  if (thread == nullptr) return true;
  std::optional<HeldCall::Inbox>& own = thread->call_->inbox;
  if (!(own && own->is_in_segment) && thread->can_carry(bytes)) return true;
  HeldCall::Inbox& inbox = own ? *own : own.emplace(HeldCall::Inbox());
  if (inbox.is_fetching) return false;
  const bool keeps = assured && inbox.is_in_segment && !KS_PLANTED_BUG("unkept-buffer");
  Sealing sealing = Sealing::Missing;
  if (std::exchange(inbox.fetched, 0) >= bytes && (inbox.keep || !keeps)) {
    sealing = keeps ? inbox.keep() : Sealing::Sealed;
    if (sealing == Sealing::Sealed || (sealing == Sealing::Missing && ++inbox.misses > kMostMisses))
      return true;
    KS_PROBE("sysv: a buffer is fetched again");
  }
  inbox.is_fetching = true;
  inbox.keep = keeps ? thread->keep_buffer(bytes, kFirstPatience * (1 << inbox.misses)) : nullptr;
  thread->fetch_buffer(bytes, sealing == Sealing::Wanted ? kWhileWanted : Duration(),
                       [this, id, bytes](bool has_pages) {
                         HeldThread* waiting = find(id);
                         if (waiting == nullptr) return;
                         HeldCall::Inbox& fetched = *waiting->call_->inbox;
                         fetched.is_fetching = false;
                         fetched.fetched = bytes;
                         fetched.has_lost_page = !has_pages;
                         has_pages ? caller_.retry_offers(id) : caller_.withdraw(id);
                       });
  return false;
}

void HeldCalls::on_lapse(CallId id) {
  HeldThread* thread = find(id);
  if (thread == nullptr || !thread->call_->inbox) return;
  thread->call_->inbox->keep = nullptr;
  thread->call_->inbox->misses = 0;
}

std::shared_ptr<void> HeldCalls::begin_transit(CallId receive, const Result& result) {
  const auto entry = into_segments_.extract(receive);
  if (!entry || result.value < 0) return nullptr;
  return {this, [this, alive = std::weak_ptr(alive_), queue = entry.mapped(), receive](void*) {
            if (!alive.expired()) caller_.confirm_stored(queue, receive);
          }};
}

}  // namespace keyspan::sysv
