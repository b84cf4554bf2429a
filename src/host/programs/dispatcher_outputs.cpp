// The outputs that the agent writes itself, while their threads are still held: what an ioctl cannot carry,
// and a message for a segment. So no handler finds a part missing, and no death breaks off the wait for a
// segment's page. The end of the process, with its saves and undo, cannot begin before the write is over.

#include "programs/dispatcher.h"

namespace keyspan::programs {
namespace {

// A copy names its thread by id. So a killed thread is kept until that copy has surely found it.
constexpr Duration kLongestCopy = 10s;

constexpr size_t kMostOverflows = 4;

}  // namespace

// A claimed message is lost if its pages never come, so they come first. Like a store that has faulted, a
// call that could claim now is bound to write them.
bool Dispatcher::can_store(sysv::CallId id, size_t bytes) {
  if (!into_segments_.contains(id) || !calls_.contains(id)) return true;
  Thread& thread = *calls_.at(id);
  Thread::Call& call = *thread.call;
  if (std::exchange(call.fetched, 0) >= bytes || !can_claim(id)) return true;
  if (std::exchange(call.is_fetching, true)) return false;
  const auto done = [this, id, bytes](bool has_pages) {
    if (!calls_.contains(id)) return;
    Thread::Call& waiting = *calls_.at(id)->call;
    waiting.is_fetching = false;
    waiting.fetched = bytes;
    waiting.has_lost_page = !has_pages;
    has_pages ? caller_.retry_offers(id) : caller_.withdraw(id);
  };
  copier_.add({thread.payer, OutputCopier::fetch(thread.host_tid, call.ioctl->buffer, bytes),
               [this, id] { return calls_.contains(id); }, done});
  return false;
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
