#include "pages/protocol.h"

#include "base/codec.h"
#include "base/overloaded.h"

namespace keyspan::pages {
namespace {

constexpr uint64_t kMaxPages = UINT64_MAX / kPageSize + 1;

bool valid(Access access) { return access == Access::Read || access == Access::Write; }
bool valid(const ExtentId& extent) { return extent.index < kMaxPages / kExtentPages; }
bool valid(const PageData& data, const PageSet& within) {
  return data.well_formed() && within.covers(data.pages);
}

bool valid(const Command& command) {
  return std::visit(
      Overloaded{
          [](const Request& c) { return valid(c.extent) && valid(c.access) && c.needed.covers(c.remote_ok); },
          [](const RemoteExec& c) { return c.page < kMaxPages && c.execution.well_formed(); },
          [](const Return& c) {
            return valid(c.extent) && c.rights.covers(c.changed) && valid(c.data, c.changed);
          },
          [](const HandBack& c) { return valid(c.extent) && valid(c.data, c.changed); },
          [](const Clear& c) { return c.range.first <= kMaxPages && c.range.count <= kMaxPages; },
          [](const SnapshotOrder& c) { return valid(c.copy.extent) && c.copy.data.well_formed(); },
          [](const auto&) { return true; },
      },
      command);
}

}  // namespace

// A remote execution must fit a datagram.
Bytes encode_command(const Command& command) { return encode(command, Format::Compact); }
Bytes encode_notice(const Notice& notice) { return encode(notice); }

std::optional<Command> decode_command(const Bytes& bytes) {
  std::optional<Command> command = decode<Command>(bytes, Format::Compact);
  if (command && !valid(*command)) command.reset();
  return command;
}

std::optional<Notice> decode_notice(const Bytes& bytes) {
  std::optional<Notice> notice = decode<Notice>(bytes);
  const Grant* grant = notice ? std::get_if<Grant>(&*notice) : nullptr;
  if (grant != nullptr && !(valid(grant->access) && valid(grant->data, grant->fresh))) notice.reset();
  return notice;
}

}  // namespace keyspan::pages
