#include "x86/lookahead/sharers.h"

#include "x86/lookahead/objects.h"

namespace keyspan::x86::ahead {

namespace {

constexpr uint64_t kLongestFunction = 128 << 10;
constexpr size_t kMostParts = 8;

bool names(const Arg& arg, uint8_t number) { return arg.type == Arg::General && arg.number == number; }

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

bool survey_handlers(View& view, std::vector<uint64_t> pending, uint64_t fs_base, std::vector<Span>& stored) {
  const uint64_t number = view.new_mark();
  std::vector<bool> framed(pending.size());  // whether rbp is known to point into the stack
  for (int left = 400; !pending.empty(); --left) {
    Op& op = *view.op_at(pending.back());
    bool frame = framed.back();
    pending.pop_back(), framed.pop_back();
    if (op.mark == number && op.mark_context <= frame) continue;
    op.mark = number, op.mark_context = frame;
    if (left <= 0 || !view.is_current(op) || op.what == Do::Refuse || op.what == Do::SystemCall ||
        op.what == Do::Atomic || op.what == Do::RepStore || op.what == Do::RepMove)
      return false;
    const bool is_static = op.base == kNoRegister && op.index == kNoRegister;
    const uint64_t address = op.displacement + (op.fs ? fs_base : 0);
    if (op.stores && is_static)
      stored.push_back({address, address + op.bytes});
    else if (op.stores && op.base != kRsp && (op.base != kRbp || !frame))
      return false;
    if (op.what == Do::Lea && is_static && view.region(address).writable) return false;
    if ((op.generals_written >> kRbp & 1) != 0)
      frame = op.what == Do::Move && op.right.type == Arg::General && op.right.number == kRsp;
    bool goes_on = op.what != Do::Return && op.what != Do::Jump;
    if (op.what == Do::Jump || op.what == Do::JumpIf || op.what == Do::Call) {
      Op* stub = op.to.type == Arg::Immediate ? view.op_at(op.immediate) : &op;
      if (stub->what == Do::Nothing) stub = view.op_at(stub->rip + stub->length);
      if (stub == &op || (stub->what == Do::Jump && stub->to.type != Arg::Immediate)) {
        if (stub->to.type != Arg::Memory || (stub->base & stub->index) != kNoRegister) return false;
        name_import(view, *stub, view.original(stub->displacement, 8).now);
        if (stub->import < Import::Ipc) return false;
        goes_on &= stub->import != Import::Ends || op.what == Do::JumpIf;
      } else {
        pending.push_back(op.immediate), framed.push_back(frame);
      }
    }
    if (goes_on) pending.push_back(op.rip + op.length), framed.push_back(frame);
  }
  return true;
}

}  // namespace keyspan::x86::ahead
