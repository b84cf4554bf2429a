#include "spread/agent/context.h"

#include <sys/stat.h>

#include "abi/spread_marks.h"
#include "agent/peer_messages.h"
#include "base/codec.h"

namespace keyspan::agent {

uint64_t SpreadContext::post(const Origin& to, bool is_from_origin, uint64_t worker,
                             const spread::Message& message) {
  eagerness.note(message, loop.turn_time());
  const WorkerMessage whole{self.incarnation, to.incarnation, is_from_origin, worker,
                            spread::to_bytes(message)};
  if (node.map().find(to.node) != nullptr) send_peer_message(node, to.node, Subject::Spread, encode(whole));
  return whole.cost();
}

void SpreadContext::show_to_shims() {
  if (shown) return;
  std::filesystem::create_directory(run_dir / spread::kGuestMarks);
  std::filesystem::permissions(run_dir / spread::kGuestMarks, std::filesystem::perms{0755});
  shown = true;
}

Pending afterwards(const std::shared_ptr<void>& owner, std::function<void()> done) {
  return {owner.get(), [alive = std::weak_ptr(owner), done = std::move(done)](void*) {
            if (!alive.expired()) done();
          }};
}

WatchedChannel::WatchedChannel(os::EventLoop& loop, os::Fd socket, const std::function<void()>& handler)
    : socket_(std::move(socket)), watch_(loop.watch(socket_.get(), events_, [this, handler](uint32_t) {
        channel_.flush();
        set_events(channel_.events());
        handler();
      })) {}

void WatchedChannel::send(const spread::Message& message) {
  channel_.send(message);
  set_events(events_ | channel_.events());
}

std::optional<spread::Message> WatchedChannel::receive() { return channel_.receive(); }

void WatchedChannel::set_events(uint32_t events) {
  if (std::exchange(events_, events) != events) watch_.set_events(events);
}

}  // namespace keyspan::agent
