#include "cli/spread/held_calls.h"

#include <sys/prctl.h>

#include "cli/spread/remote_files.h"
#include "os/packet.h"
#include "os/proc.h"
#include "spread/plan.h"

namespace keyspan::spread {

using tracer::Guest;

HeldCalls::HeldCalls(const Launch& launch, Guest& guest, OriginCalls& origin, FileCalls& files,
                     PipeCalls& pipes)
    : launch_(launch),
      guest_(guest),
      origin_(origin),
      files_(files),
      pipes_(pipes),
      splices_(launch, guest, origin, std::bind_front(&HeldCalls::serve_on, this)),
      has_fast_pipes_(Plan::parse(launch.plan).value_or(Plan{}).fast_pipes) {}

void HeldCalls::watch(uint32_t stream, Guest::File identity) const {
  const OpenFile& file = launch_.files[stream];
  guest_.add_stream(identity, stream,
                    file.is_regular() ? Guest::kRegular
                    : file.is_input() ? Guest::kInput
                    : has_fast_pipes_ ? Guest::kFastOutput
                                      : Guest::kOutput);
}

bool HeldCalls::serve(int tracer) {
  Guest::HeldCall held{};
  os::Fd listener;
  const long size = os::receive_packet(tracer, &held, sizeof held, {&listener, 1});
  if (size <= 0) return size == -EAGAIN;
  if (!listener_) listener_ = std::move(listener);
  const HeldCall call(listener_.get(), held.notice);
  const uint32_t stream = std::countr_zero(held.streams.to_ullong());
  if (call.number == SYS_prctl) {
    serve_death_signal(call);
  } else if (call.number == SYS_io_submit) {
    call.answer(-EINVAL);  // this machine's kernel would read the wrong bytes
  } else if (Guest::is_poll(call)) {
    pipes_.serve_poll(call, held.streams);
  } else if (Guest::is_splice(call)) {
    splices_.serve(call, stream);
  } else {
    serve_on(call, stream);
  }
  return true;
}

void HeldCalls::serve_death_signal(const HeldCall& call) {
  const DeathSignalCall made{.sets = static_cast<int>(call.arguments[0]) == PR_SET_PDEATHSIG,
                             .signal = static_cast<uint64_t>(call.arguments[1])};
  origin_.ask(call.thread(), made, [=](const FileAnswer& got) {
    made.sets ? call.answer(got.result) : call.answer_at(call.arguments[1], got.result);
  });
}

void HeldCalls::serve_on(const HeldCall& call, uint32_t stream) {
  const OpenFile& file = launch_.files.at(stream);
  file.is_regular() ? serve_regular(call, file.descriptors.at(0)) : pipes_.serve(call, stream);
}

void HeldCalls::serve_regular(const HeldCall& call, int descriptor) {
  const int flags = os::flags_of(call.thread(), static_cast<int>(call.arguments[0]));
  if ((flags & RemoteFiles::kInheritedMark) == 0) return call.answer();
  if (call.number == SYS_lseek) {
    return void(origin_.ask(call.thread(),
                            {.verb = FileCall::Verb::Seek,
                             .descriptor = descriptor,
                             .offset = call.arguments[1],
                             .flags = static_cast<int32_t>(call.arguments[2])},
                            [call](const FileAnswer& got) { call.answer(got.result); }));
  }
  if (call.number == SYS_fcntl) {  // both copies of the flags change
    return void(origin_.ask(
        call.thread(),
        {.verb = FileCall::Verb::SetFlags,
         .descriptor = descriptor,
         .flags = static_cast<int32_t>(call.arguments[2])},
        [call](const FileAnswer& got) { got.result < 0 ? call.answer(got.result) : call.answer(); }));
  }
  if (call.number == SYS_ioctl) {
    return void(
        origin_.ask(call.thread(), {.verb = FileCall::Verb::CountUnread, .descriptor = descriptor},
                    [call](const FileAnswer& got) { call.answer_at(call.arguments[2], got.result); }));
  }
  if (call.offset() ? call.offset() < 0 : call.is_read() || call.size() == 0) return call.answer();
  files_.serve({call, descriptor, call.offset(), call.has_flag(RWF_APPEND)});
}

}  // namespace keyspan::spread
