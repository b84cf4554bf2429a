#include "sysv/protocol.h"

#include "base/codec.h"

namespace keyspan::sysv {

Bytes encode_command(const Command& command) { return encode(command); }
Bytes encode_notice(const Notice& notice) { return encode(notice); }
std::optional<Command> decode_command(const Bytes& bytes) { return decode<Command>(bytes); }
std::optional<Notice> decode_notice(const Bytes& bytes) { return decode<Notice>(bytes); }

}  // namespace keyspan::sysv
