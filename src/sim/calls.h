#pragma once

// System V calls as simulated programs make them.

#include <sys/ipc.h>
#include <sys/msg.h>
#include <sys/sem.h>
#include <sys/shm.h>

#include <cerrno>
#include <string>
#include <vector>

#include "sysv/call.h"

namespace keyspan::sim {

using Ops = std::vector<sysv::SemOp>;

inline constexpr int kCreate = IPC_CREAT | IPC_EXCL | 0600;

sysv::SemOp op(int number, int change, int flags = 0);

sysv::Request get(sysv::Kind kind, int32_t key, uint64_t size, int flags);
sysv::Request control(sysv::Kind kind, int32_t id, int command);
sysv::Request operate(int32_t id, const Ops& ops);
sysv::Request operate(int32_t id, sysv::SemOp only);
sysv::Request get_value(int32_t id, int number);
sysv::Request set_value(int32_t id, int number, int value);
inline sysv::Request count_sleepers(int32_t id, int number, bool for_zero) {
  return sysv::Control{sysv::Kind::Set, id, for_zero ? GETZCNT : GETNCNT, number};
}
sysv::Request send(int32_t id, int64_t type, const std::string& text, int flags = 0);
sysv::Request receive(int32_t id, int64_t type, int flags = 0);
sysv::Request set_queue_bytes(int32_t id, uint64_t bytes);
sysv::Request attach(int32_t id);

// Of a msgrcv.
int64_t type_of(const sysv::Result& result);
std::string text_of(const sysv::Result& result);

// Of a GETALL.
std::vector<uint16_t> values_of(const sysv::Result& result);

// Of a segment's IPC_STAT.
uint64_t attachments_of(const sysv::Result& result);

bool may_sleep(const sysv::Request& request);
std::string describe(const sysv::Request& request);

}  // namespace keyspan::sim
