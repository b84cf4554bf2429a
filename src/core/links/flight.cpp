#include "links/flight.h"

#include <algorithm>

#include "base/probe.h"

namespace keyspan::links {
namespace {

// A stream may lose four datagrams at once, and four a second. Past that it needs congestion control.
constexpr Duration kLossPenalty = 250ms;
constexpr Duration kTolerance = 4 * kLossPenalty;
constexpr int kMostDoublings = 6;

}  // namespace

bool Flight::admits(const OutStream& out, Time now) const {
  return out.unacknowledged() <= kWindow && forgiven_at_ <= now + kTolerance;
}

bool Flight::is_wavering(Time now) const {
  return forgiven_at_ > now + kTolerance / 2 && forgiven_at_ <= now + kTolerance;
}

void Flight::on_sent(Span span, Time now, Duration patience, std::optional<Duration> quickly) {
  if (!spans_.empty() && spans_.back().end == span.begin) {
    spans_.back().end = span.end;
  } else {
    spans_.push_back(span);
  }
  sent_at_ = now;
  patience_ = patience;
  if (time_outs_ == 0) time_out_ = now + patience_;
  tail_probe_at_ = time_outs_ == 0 && quickly && *quickly < patience ? now + *quickly : kNever;
}

void Flight::on_progress(Offset acknowledged) {
  spans_.erase(spans_.begin(), std::ranges::upper_bound(spans_, acknowledged, {}, &Span::end));
  if (!spans_.empty()) spans_.front().begin = std::max(spans_.front().begin, acknowledged);
  time_outs_ = 0;
  time_out_ = spans_.empty() ? kNever : sent_at_ + patience_;
  if (spans_.empty()) tail_probe_at_ = kNever;
}

std::optional<Span> Flight::on_gap(Span gap, Time now) {
  if (spans_.empty() || spans_.front().begin != gap.begin || gap.end <= gap.begin) return std::nullopt;
  KS_PROBE("links: a gap was filled");
  forgiven_at_ = std::max(forgiven_at_, now) + kLossPenalty;
  if (forgiven_at_ > now + kTolerance) KS_PROBE("links: losses moved a stream to its connection");
  return Span{gap.begin, std::min({gap.end, spans_.front().end, gap.begin + kBurst})};
}

// This does not count as a loss: the peer may only be slow, and a handshake would make it slower.
Span Flight::on_time_out(Time now) {
  KS_PROBE("links: a datagram timed out");
  time_outs_ = std::min(time_outs_ + 1, kMostDoublings);
  time_out_ = now + patience_ * (1 << (time_outs_ - 1));
  return last_piece();
}

Span Flight::on_tail_probe(Time now) {
  tail_probe_at_ = now + 2 * (now - sent_at_);
  if (tail_probe_at_ >= time_out_) tail_probe_at_ = kNever;
  return last_piece();
}

Span Flight::last_piece() const {
  const Span last = spans_.back();
  return {last.end - std::min<Offset>(last.end - last.begin, kPiece), last.end};
}

std::span<const Span> Flight::twice_missed() const {
  return {spans_.data(), time_outs_ == 2 ? spans_.size() : 0};
}

void Flight::on_rewind() {
  spans_.clear();
  time_outs_ = 0;
  time_out_ = tail_probe_at_ = kNever;
}

}  // namespace keyspan::links
