#include "sysv/protocol.h"

#include "base/codec.h"

namespace keyspan::sysv {

Bytes encode_command(const Command& command) { return encode(command, Format::Compact); }
Bytes encode_notice(const Notice& notice) { return encode(notice, Format::Compact); }
std::optional<Command> decode_command(const Bytes& bytes) { return decode<Command>(bytes, Format::Compact); }
std::optional<Notice> decode_notice(const Bytes& bytes) { return decode<Notice>(bytes, Format::Compact); }

}  // namespace keyspan::sysv
