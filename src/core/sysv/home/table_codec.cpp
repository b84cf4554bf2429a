#include "sysv/home/table_codec.h"

namespace keyspan {

template void Encoder::put(const sysv::ObjectTable<sysv::SemaphoreSet>&);
template void Decoder::take(sysv::ObjectTable<sysv::SemaphoreSet>&);
template void Encoder::put(const sysv::ObjectTable<sysv::MessageQueue>&);
template void Decoder::take(sysv::ObjectTable<sysv::MessageQueue>&);
template void Encoder::put(const sysv::ObjectTable<sysv::Segment>&);
template void Decoder::take(sysv::ObjectTable<sysv::Segment>&);
template void Encoder::put(const sysv::SpaceDirectory&);
template void Decoder::take(sysv::SpaceDirectory&);
template void Encoder::put(const sysv::ShardSnapshots&);
template void Decoder::take(sysv::ShardSnapshots&);

}  // namespace keyspan
