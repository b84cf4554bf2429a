#include "spread/ends/catches.h"

#include "os/packet.h"
#include "os/ptrace.h"

namespace keyspan::spread {

using Note = tracer::Guest::Note;

void Catches::begin(const enter::Helper& tracer) {
  socket_ = tracer.socket.get();
  tracer_ = tracer.pid;
}

void Catches::end() {
  socket_ = -1;
  unsent_.clear();
  while (!asked_.empty()) hear({Note::Kind::Missed, asked_.begin()->first});
  while (!caught_.empty()) hear({Note::Kind::Gone, caught_.begin()->first});
}

bool Catches::can_hold(pid_t thread) const {
  const pid_t tracer = ThreadState(thread).tracer();
  return socket_ >= 0 && (tracer == 0 || tracer == tracer_) && is_programs(thread);
}

// Nothing tells of a first thread's end if another's exec takes its id, so an earlier catch may be left.
void Catches::hold(pid_t thread, std::function<void(bool)> then, OnExit on_exit) {
  hear({Note::Kind::Gone, thread});
  if (!can_hold(thread)) return then(false);
  asked_[thread] = {std::move(then), std::move(on_exit)};
  send({Note::Kind::Catch, thread});
}

bool Catches::needs_review(pid_t thread, const Caller& caller) {
  return guest_.has_traced_segments && reviewed_.erase(thread) == 0 && tracer::Guest::is_transfer(caller) &&
         !caller.is_marked() && caller.touches_segment() && ThreadState(thread).tracer() == tracer_;
}

void Catches::review(pid_t thread, std::function<void(bool)> then) {
  hold(thread, std::move(then), [=, this](std::optional<long> result) {
    if (result != -EINTR)
      return result ? release(thread, *result) : void();  // earlier pieces have had effect
    reviewed_.insert(thread);
    send({Note::Kind::Review, thread, os::kRestartAlways});
  });
}

void Catches::hear(const Note& note) {
  if (note.kind == Note::Kind::Busy) {
    if (asked_.contains(note.thread))
      can_hold(note.thread) ? send({Note::Kind::Catch, note.thread})
                            : hear({Note::Kind::Missed, note.thread});
  } else if (note.kind == Note::Kind::Caught || note.kind == Note::Kind::Missed) {
    const auto asked = asked_.extract(note.thread);
    if (!asked) return;
    if (note.kind == Note::Kind::Caught) caught_[note.thread] = asked.mapped().on_exit;
    asked.mapped().then(note.kind == Note::Kind::Caught);
  } else if (const auto caught = caught_.extract(note.thread)) {
    caught.mapped()(note.kind == Note::Kind::Out ? std::optional(note.result) : std::nullopt);
  } else if (note.kind == Note::Kind::Out) {
    release(note.thread, note.result);
  }
}

// The tracer cannot seize a thread during its sibling's exec, which kills it and waits for its request's end.
int Catches::look() {
  constexpr int kLookIntervalMs = 20;
  for (auto next = asked_.begin(); next != asked_.end();) {
    if (const pid_t thread = next++->first; ThreadState(thread).is_killed())
      hear({Note::Kind::Missed, thread});
  }
  return asked_.empty() ? -1 : kLookIntervalMs;
}

void Catches::send(const Note& note) {
  if (socket_ >= 0) unsent_.push_back(note);
  flush();
}

void Catches::flush() {
  while (!unsent_.empty() && os::send_packet(socket_, &unsent_.front(), sizeof(Note))) unsent_.pop_front();
}

}  // namespace keyspan::spread
