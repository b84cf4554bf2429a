// The outputs that the agent writes itself, while their threads are still held: what an ioctl cannot carry,
// and a message for a segment. So no handler finds a part missing, and no death breaks off the wait for a
// segment's page. The end of the process, with its saves and undo, cannot begin before the write is over.

#include "programs/dispatcher.h"

namespace keyspan::programs {
namespace {

// A copy names its thread by id. So a killed thread is kept until that copy has surely found it.
constexpr Duration kLongestCopy = 10s;

constexpr size_t kMostOverflows = 4;

// The time for gathering a buffer's pages doubles with each miss, up to 10 s. A buffer that misses even then
// cannot be written at all, so it drops its message, as a bad pointer does on Linux.
constexpr Duration kFirstPatience = 20ms;
constexpr unsigned kMostMisses = 9;
constexpr Duration kWhileWanted = 200us;

}  // namespace

// A claimed message is lost if its pages never come, so they come first. Like a store that has faulted, a
// call that could claim now is bound to write them. The claim that takes the message is that of an assured
// offer, and the pages are kept from then until the store.
bool Dispatcher::can_store(sysv::CallId id, size_t bytes, bool assured) {
  if (!keep_buffer_ || !into_segments_.contains(id) || !calls_.contains(id)) return true;
  Thread& thread = *calls_.at(id);
  Thread::Call& call = *thread.call;
  if (!can_claim(id)) return true;
  if (call.is_fetching) return false;
  Sealing sealing = Sealing::Missing;
  if (std::exchange(call.fetched, 0) >= bytes && (call.keep || !assured)) {
    sealing = assured ? call.keep() : Sealing::Sealed;
    if (sealing == Sealing::Sealed || (sealing == Sealing::Missing && ++call.misses > kMostMisses))
      return true;
  }
  call.is_fetching = true;
  call.keep = assured ? keep_buffer_(thread.process.id, thread.process.host_pid, call.ioctl->buffer, bytes,
                                     kFirstPatience * (1 << call.misses))
                      : nullptr;
  const Duration pause = sealing == Sealing::Wanted ? kWhileWanted : Duration();
  const auto done = [this, id, bytes](bool has_pages) {
    if (!calls_.contains(id)) return;
    Thread::Call& waiting = *calls_.at(id)->call;
    waiting.is_fetching = false;
    waiting.fetched = bytes;
    waiting.has_lost_page = !has_pages;
    has_pages ? caller_.retry_offers(id) : caller_.withdraw(id);
  };
  copier_.add({thread.payer, OutputCopier::fetch(thread.host_tid, call.ioctl->buffer, bytes, pause),
               [this, id] { return calls_.contains(id); }, done, true});
  return false;
}

void Dispatcher::on_lapse(sysv::CallId id) {
  if (!calls_.contains(id)) return;
  Thread::Call& call = *calls_.at(id)->call;
  call.keep = nullptr;
  call.misses = 0;
}

std::shared_ptr<void> Dispatcher::begin_transit(sysv::CallId receive, const sysv::Result& result) {
  const auto entry = into_segments_.extract(receive);
  if (!entry || result.value < 0) return nullptr;
  return {this, [self = std::weak_ptr(self_), queue = entry.mapped(), receive](void*) {
            if (const auto dispatcher = self.lock()) (*dispatcher)->caller_.confirm_stored(queue, receive);
          }};
}

void Dispatcher::write_output(Thread& thread, sysv::Result result) {
  const Ioctl ioctl = *thread.call->ioctl;
  const Thread::Call copying{.serial = ++last_serial_,
                             .op = thread.call->op,
                             .start = thread.call->start,
                             .ioctl = ioctl,
                             .transit = thread.call->transit,
                             .keep = thread.call->keep,
                             .woken = thread.call->woken,
                             .woken_at = thread.call->woken_at};
  forget_call(thread);
  thread.call = copying;
  const auto find_held = [this, ioctl, serial = copying.serial]() -> Thread* {
    Thread* held = thread_table_.find_by_host_tid(ioctl.thread);
    return held != nullptr && held->call && held->call->serial == serial ? held : nullptr;
  };
  const auto begins = [this, find_held] {
    Thread* held = find_held();
    if (held != nullptr) held->call->kept_until = clock_.now() + kLongestCopy;
    return held != nullptr;
  };
  const size_t carried = copying.transit ? 0 : ioctl.room;
  Bytes rest = result.data.Subcord(carried, result.data.size());
  auto done = [this, find_held, ioctl, carried, result = std::move(result)](bool written) mutable {
    Thread* held = find_held();
    if (held == nullptr) return;
    held->call->transit.reset();
    if (written) result.data = result.data.Subcord(0, carried);
    if (result.data.size() <= ioctl.room) return finish(*held, std::move(result));
    std::erase_if(held->overflows, [&](const Thread::Overflow& old) { return old.ticket == ioctl.ticket; });
    if (held->overflows.size() == kMostOverflows) held->overflows.erase(held->overflows.begin());
    held->overflows.push_back({ioctl.ticket, std::move(result)});
    finish(*held, kOverflow);
  };
  copier_.add({thread.payer, OutputCopier::write(ioctl.thread, ioctl.buffer + carried, std::move(rest)),
               begins, std::move(done)});
}

}  // namespace keyspan::programs
