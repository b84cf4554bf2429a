#include "x86/lookahead/sharers.h"

#include "x86/lookahead/objects.h"

namespace keyspan::x86::ahead {

namespace {

constexpr uint64_t kLongestFunction = 128 << 10;
constexpr size_t kMostParts = 8;

// Reads the whole function, and the parts of it that the compiler has moved elsewhere.
std::optional<Frame> survey_frame(View& view, Span function) {
  Frame frame;
  std::vector<Span> parts{function};
  for (size_t i = 0; i < parts.size(); ++i) {
    int64_t pushed = 0;  // for the next call
    for (uint64_t rip = parts[i].start; rip < parts[i].end;) {
      const Op& op = *view.op_at(rip);
      if (op.length == 0 || !view.is_current(op)) return std::nullopt;
      rip += op.length;
      const bool moves_stack = names(op.to, kRsp) && op.what != Do::Push;
      const auto takes = [&](uint8_t base) {
        if (moves_stack || op.what == Do::Cmp) return false;
        if (op.what == Do::Lea) return op.base == base || op.index == base;
        // A push of rbp only saves the caller's.
        return names(op.right, base) || (base == kRsp && names(op.left, base));
      };
      if (op.what == Do::Move && names(op.to, kRbp) && names(op.right, kRsp) && pushed == 8 &&
          op.rip - parts[i].start < 64) {
        frame.has_pointer = true;
      } else {
        frame.taken_from_rsp |= takes(kRsp);
      }
      frame.taken_from_rbp |= takes(kRbp);
      if (op.what == Do::Push) pushed += 8;
      if ((op.what != Do::Jump && op.what != Do::JumpIf) || op.to.type != Arg::Immediate ||
          std::ranges::any_of(parts,
                              [&](Span part) { return op.immediate - part.start < part.end - part.start; }))
        continue;
      const std::optional<Span> part = function_at(view, op.immediate);
      if (!part || parts.size() == kMostParts) return std::nullopt;
      parts.push_back(*part);
    }
  }
  return frame;
}

}  // namespace

// By the sorted table of .eh_frame_hdr, in the one encoding that linkers give it.
std::optional<Span> function_at(View& view, uint64_t rip) {
  constexpr uint32_t kUsualEncodings = 0x3b031b01;
  const uint64_t table = object_at(view, rip).value_or(Object()).unwind_table;
  const auto word = [&](uint64_t address) { return extend(view.original(address, 4).now, 4); };
  if (table == 0 || word(table) != kUsualEncodings) return std::nullopt;
  const uint64_t entries = table + 12;
  uint64_t low = 0;
  for (uint64_t high = static_cast<uint32_t>(word(table + 8)); high > low + 1;) {
    const uint64_t middle = (low + high) / 2;
    (table + word(entries + 8 * middle) <= rip ? low : high) = middle;
  }
  const uint64_t start = table + word(entries + 8 * low);
  const uint64_t length = word(table + word(entries + 8 * low + 4) + 12);
  if (rip - start >= length || length > kLongestFunction) return std::nullopt;
  return Span{start, start + length};
}

// An address may be of the middle or the end of an array, so one that is taken anywhere in a frame counts.
bool uses_own_slot(View& view, const Op& op) {
  if ((op.base != kRsp && op.base != kRbp) || op.index != kNoRegister || op.fs) return false;
  const std::optional<Span> function = function_at(view, op.rip);
  if (!function) return false;
  const auto [known, added] = view.frames().try_emplace(function->start);
  if (added) known->second = survey_frame(view, *function);
  if (!known->second) return false;
  const Frame& frame = *known->second;
  return !frame.taken_from_rsp && (frame.has_pointer ? !frame.taken_from_rbp : op.base == kRsp);
}

}  // namespace keyspan::x86::ahead
