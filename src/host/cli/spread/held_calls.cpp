#include "cli/spread/held_calls.h"

#include "cli/spread/remote_files.h"
#include "os/packet.h"
#include "os/proc.h"
#include "spread/plan.h"

namespace keyspan::spread {

using tracer::Guest;

HeldCalls::HeldCalls(const Launch& launch, OriginCalls& origin, PipeCalls& pipes)
    : launch_(launch),
      origin_(origin),
      pipes_(pipes),
      has_fast_pipes_(Plan::parse(launch.plan).value_or(Plan{}).fast_pipes) {}

void HeldCalls::watch(Guest& guest, uint32_t stream, Guest::File identity) const {
  const OpenFile& file = launch_.files[stream];
  guest.add_stream(identity, stream,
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
  const OpenFile& file = launch_.files.at(stream);
  if (Guest::is_poll(call)) {
    pipes_.serve_poll(call, held.streams);
  } else if (Guest::is_splice(call)) {
    call.answer(-EINVAL);  // as from any file that lacks it, so that the program reads instead
  } else if (file.is_regular()) {
    serve_regular(call, file.descriptors.at(0));
  } else {
    pipes_.serve(call, stream);
  }
  return true;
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
  if (call.offset() ? call.offset() < 0 : call.is_read() || call.size() == 0) return call.answer();
  transfers_.push_back({call, descriptor, call.has_flag(RWF_APPEND) || (flags & O_APPEND) != 0});
  if (transfers_.size() == 1) carry_on();
}

void HeldCalls::carry_on() {
  const auto& [call, descriptor, appends, done] = transfers_.front();
  const int64_t size = std::min(Channel::kLargestPiece, call.size() - done);
  FileCall made{.verb = FileCall::Verb::Read,
                .descriptor = descriptor,
                .offset = call.offset().value_or(-1) + (call.is_read() ? done : 0),
                .size = static_cast<uint64_t>(size)};
  if (call.is_write()) {
    const int64_t copied = call.copy_from_caller(done, size, made.bytes);
    made.verb = copied == size && done + size < call.size() ? FileCall::Verb::Collect : FileCall::Verb::Write;
    made.size = done;
    made.flags = appends ? O_APPEND : 0;
  }
  const bool is_last = made.verb == FileCall::Verb::Write;
  origin_.ask(call.thread(), std::move(made), [=, this](const FileAnswer& got) {
    Transfer& first = transfers_.front();
    if (first.call.is_read()) {
      const int64_t result = got.result > 0 ? first.call.copy_to_caller(first.done, got.bytes) : got.result;
      first.done += std::clamp<int64_t>(result, 0, size);
      if (result < size || first.done == first.call.size()) return end(first.done != 0 ? first.done : result);
    } else if (is_last || got.result < 0) {
      return end(got.result == 0 && size != 0 ? -EFAULT : got.result);
    } else {
      first.done += size;
    }
    carry_on();
  });
}

void HeldCalls::end(int64_t result) {
  const HeldCall& call = transfers_.front().call;
  if (call.is_alive()) signal_if_too_large(launch_, call.thread(), result);
  call.answer(result);
  transfers_.pop_front();
  if (!transfers_.empty()) carry_on();
}

}  // namespace keyspan::spread
