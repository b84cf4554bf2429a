#include "pages/directory/page_snapshots.h"

#include "base/codec.h"

namespace keyspan::pages {
namespace {

using Order = SnapshotOrder::Step;

}  // namespace

bool PageSnapshots::holds(const ExtentRecord& record) const {
  return std::ranges::any_of(snapshots_, [&](const auto& each) {
    return (each.second.step == Order::Hold || each.second.step == Order::Keep) && each.second.covers(record);
  });
}

bool PageSnapshots::awaits(const ExtentRecord& record) const {
  return std::ranges::any_of(
      snapshots_, [&](const auto& each) { return each.second.unanswered && each.second.covers(record); });
}

void PageSnapshots::run(const Origin& from, const SnapshotOrder& order,
                        absl::FunctionRef<bool(const SegmentInfo&)> went_with_shard, Step& step) {
  if (order.step == Order::Flush || order.step == Order::Hold) {
    drop(order.id, step);
    snapshots_[order.id] = {from, tag_of(order.account), order.step, order.token};
    return;
  }
  if (order.step == Order::End) drop(order.id, step);
  for (auto at = snapshots_.begin(); order.step == Order::Evict && at != snapshots_.end();) {
    if (const auto& [id, snapshot] = *at++; snapshot.charged != 0) drop(id, step);
  }
  const auto found = snapshots_.find(order.id);
  if (found == snapshots_.end() || found->second.unanswered) return answer(from, order.token, {}, step);
  Snapshot& snapshot = found->second;
  SnapshotAnswer result;
  if (order.step == Order::Read) {
    result.ok = snapshot.step != Order::Hold && order.piece < snapshot.pieces.size();
    if (result.ok) result.copy = snapshot.pieces[order.piece].copy;
  } else if (snapshot.step == Order::Hold) {
    snapshot.step = order.step;
    std::erase_if(snapshot.pieces, [&](const Piece& piece) {
      return std::ranges::count(order.segments, piece.copy.extent.segment, &SegmentInfo::id) == 0;
    });
    result = {true,
              std::ranges::any_of(snapshot.pieces, &Piece::has_lost_pages) ||
                  std::ranges::any_of(order.segments, went_with_shard),
              snapshot.pieces.size()};
    for (const Piece& piece : snapshot.pieces) result.pages += piece.copy.data.pages.count();
  }
  answer(from, order.token, result, step);
}

void PageSnapshots::answer(const Origin& to, Token token, const SnapshotAnswer& answer, Step& step) const {
  Findings findings{token};
  findings.report.answers[shard_] = encode(answer, Format::Compact);
  step.notify(to, encode_notice(std::move(findings)));
}

void PageSnapshots::set_standing(const Origin& node, Standing standing, Step& step) {
  for (auto at = snapshots_.begin(); at != snapshots_.end();) {
    const auto& [id, snapshot] = *at++;
    const bool breaks = standing == Standing::Suspected && snapshot.step == Order::Hold;
    if (snapshot.taker == node && (breaks || standing == Standing::Expelled)) drop(id, step);
  }
}

void PageSnapshots::advance(const Extents& extents, Step& step) {
  for (auto at = snapshots_.begin(); at != snapshots_.end();) {
    auto& [id, snapshot] = *at++;
    if (snapshot.unanswered) take_when_saved(snapshot, extents, step);
    if (!charge(snapshot, extents, step)) drop(id, step);
  }
}

void PageSnapshots::share_again(const Extents& extents) {
  for (auto& [id, snapshot] : snapshots_) {
    for (Piece& piece : snapshot.pieces) {
      const auto record = extents.find(piece.copy.extent);
      if (piece.is_shared && record != extents.end()) piece.copy.data = record->second.saved();
    }
  }
}

void PageSnapshots::take_when_saved(Snapshot& snapshot, const Extents& extents, Step& step) const {
  GrantNumber oldest = UINT64_MAX;
  GrantNumber newest = 0;
  for (const auto& [id, record] : extents) {
    if (!snapshot.covers(record)) continue;
    for (const GrantNumber grant : record.open_grants()) {
      oldest = std::min(oldest, grant);
      newest = std::max(newest, grant);
    }
  }
  if (!snapshot.last_grant) snapshot.last_grant = newest;
  if (oldest <= snapshot.last_grant) return;
  for (const auto& [id, record] : extents) {
    if (snapshot.step == Order::Hold && snapshot.covers(record) &&
        (record.saved().pages | record.lost()).any())
      snapshot.pieces.push_back({{id, record.saved()}, record.lost().any(), record.rewrites()});
  }
  answer(snapshot.taker, *std::exchange(snapshot.unanswered, std::nullopt),
         {.ok = true, .had_writers = snapshot.last_grant != 0}, step);
}

// False if the copy has come to need memory that is short.
bool PageSnapshots::charge(Snapshot& snapshot, const Extents& extents, Step& step) {
  int64_t bytes = 0;
  for (Piece& piece : snapshot.pieces) {
    const auto record = extents.find(piece.copy.extent);
    piece.is_shared &= record != extents.end() && record->second.open_grants().empty() &&
                       record->second.rewrites() == piece.rewrites;
    if (!piece.is_shared) bytes += std::ssize(piece.copy.data.bytes);
  }
  if (bytes > snapshot.charged && !step.admits(kSnapshots)) return false;
  step.settle(kSnapshots, snapshot.charged, bytes);
  return true;
}

void PageSnapshots::drop(SnapshotId id, Step& step) {
  const auto dropped = snapshots_.extract(id);
  if (!dropped) return;
  Snapshot& snapshot = dropped.mapped();
  if (snapshot.unanswered) answer(snapshot.taker, *snapshot.unanswered, {}, step);
  step.settle(kSnapshots, snapshot.charged, 0);
}

}  // namespace keyspan::pages
