#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <span>

#include "base/time.h"
#include "links/stream.h"

namespace keyspan::links {

// Decides which bytes of a stream go in datagrams, and which of those to send again. Datagrams have no
// congestion control, so they carry only a trickle that is getting through. A connection carries the rest.
class Flight {
 public:
  static constexpr size_t kPiece = 1340;               // with its headers, it fits an MTU of 1,460
  static constexpr size_t kBurst = 4 * kPiece;         // the most that leaves at once
  static constexpr size_t kWindow = size_t{64} << 10;  // the most that awaits a receipt
  static constexpr Duration kTimeOut = 175ms;

  // Whether datagrams may carry what `out` has not sent, if that is no more than a burst.
  bool admits(const OutStream& out, Time now) const;

  // Whether a few more losses would move the stream to its connection.
  bool is_wavering(Time now) const;

  // With `quickly`, the last datagram is also sent again after that long, and then at twice the wait so far.
  void on_sent(Span span, Time now, Duration patience, std::optional<Duration> quickly = {});
  void on_progress(Offset acknowledged);

  // The peer has bytes on both sides of `gap`. Returns what to send again: nothing, if a connection has them.
  std::optional<Span> on_gap(Span gap, Time now);

  // The last datagram leaves no gap if it is lost. Returns the bytes to send again, to find out.
  Span on_time_out(Time now);
  Time time_out() const { return time_out_; }

  // The same before the first time-out. It says nothing of the path, so nothing else follows from it.
  Span on_tail_probe(Time now);
  Time tail_probe_at() const { return tail_probe_at_; }

  // What is still missing as the second time-out comes, and otherwise nothing.
  std::span<const Span> twice_missed() const;

  // The stream starts again from its first byte that is not acknowledged.
  void on_rewind();

  // Whether every datagram has been acknowledged.
  bool empty() const { return spans_.empty(); }

 private:
  Span last_piece() const;

  absl::InlinedVector<Span, 1> spans_;  // sent in datagrams and not acknowledged, in order
  Time sent_at_;                        // the last of them
  Duration patience_{};                 // until the first time-out
  Time time_out_ = kNever;
  Time tail_probe_at_ = kNever;
  int time_outs_ = 0;  // since the last progress
  Time forgiven_at_;   // each loss puts this further off
};

}  // namespace keyspan::links
