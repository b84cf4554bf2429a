#pragma once

// The encoding of a table's largest parts is compiled apart, since no build can be shorter than table.cpp's.

#include "base/codec.h"
#include "sysv/home/object_table.h"
#include "sysv/keyspaces/space_directory.h"
#include "sysv/snapshots/shard_snapshots.h"

namespace keyspan {

extern template void Encoder::put(const sysv::ObjectTable<sysv::SemaphoreSet>&);
extern template void Decoder::take(sysv::ObjectTable<sysv::SemaphoreSet>&);
extern template void Encoder::put(const sysv::ObjectTable<sysv::MessageQueue>&);
extern template void Decoder::take(sysv::ObjectTable<sysv::MessageQueue>&);
extern template void Encoder::put(const sysv::ObjectTable<sysv::Segment>&);
extern template void Decoder::take(sysv::ObjectTable<sysv::Segment>&);
extern template void Encoder::put(const sysv::SpaceDirectory&);
extern template void Decoder::take(sysv::SpaceDirectory&);
extern template void Encoder::put(const sysv::ShardSnapshots&);
extern template void Decoder::take(sysv::ShardSnapshots&);

}  // namespace keyspan
