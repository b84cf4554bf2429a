#include "sim/calls.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/check.h"
#include "base/overloaded.h"

namespace keyspan::sim {
namespace {

constexpr int64_t kLargestMessage = 8192;

const char* prefix(sysv::Kind kind) { return std::array{"sem", "msg", "shm"}[static_cast<size_t>(kind)]; }

}  // namespace

sysv::SemOp op(int number, int change, int flags) {
  return {static_cast<uint16_t>(number), static_cast<int16_t>(change), static_cast<int16_t>(flags)};
}

sysv::Request get(sysv::Kind kind, int32_t key, uint64_t size, int flags) {
  return sysv::Get{kind, key, size, flags};
}

sysv::Request control(sysv::Kind kind, int32_t id, int command) { return sysv::Control{kind, id, command}; }

sysv::Request operate(int32_t id, const Ops& ops) { return sysv::Operate{id, {ops.begin(), ops.end()}}; }

sysv::Request operate(int32_t id, sysv::SemOp only) { return sysv::Operate{id, {only}}; }

sysv::Request get_value(int32_t id, int number) { return sysv::Control{sysv::Kind::Set, id, GETVAL, number}; }

sysv::Request set_value(int32_t id, int number, int value) {
  return sysv::Control{sysv::Kind::Set, id, SETVAL, number, value};
}

sysv::Request send(int32_t id, int64_t type, const std::string& text, int flags) {
  return sysv::Send{id, type, Bytes(text), flags};
}

sysv::Request receive(int32_t id, int64_t type, int flags) {
  return sysv::Receive{id, type, kLargestMessage, flags};
}

sysv::Request set_queue_bytes(int32_t id, uint64_t bytes) {
  msqid_ds status{};
  status.msg_perm.mode = 0600;
  status.msg_qbytes = bytes;
  return sysv::Control{
      .kind = sysv::Kind::Queue, .id = id, .command = IPC_SET, .input = copy_bytes(&status, sizeof(status))};
}

sysv::Request attach(int32_t id) { return sysv::Attach{id}; }

int64_t type_of(const sysv::Result& result) {
  int64_t type = 0;
  copy_out(result.data.Subcord(0, sizeof(type)), &type);
  return type;
}

std::string text_of(const sysv::Result& result) {
  return std::string(result.data.Subcord(sizeof(int64_t), result.data.size()));
}

std::vector<uint16_t> values_of(const sysv::Result& result) {
  KS_CHECK(result.data.size() % sizeof(uint16_t) == 0);
  std::vector<uint16_t> values(result.data.size() / sizeof(uint16_t));
  copy_out(result.data, values.data());
  return values;
}

uint64_t attachments_of(const sysv::Result& result) {
  shmid_ds status{};
  KS_CHECK(result.data.size() == sizeof(status));
  copy_out(result.data, &status);
  return status.shm_nattch;
}

bool may_sleep(const sysv::Request& request) {
  const auto waits = [](const auto& call) { return (call.flags & IPC_NOWAIT) == 0; };
  const auto blocks = [&](const sysv::SemOp& op) { return op.change <= 0 && waits(op); };
  return std::visit(Overloaded{
                        [&](const sysv::Operate& call) { return std::ranges::any_of(call.ops, blocks); },
                        [&](const sysv::Send& call) { return waits(call); },
                        [&](const sysv::Receive& call) { return waits(call); },
                        [](const auto&) { return false; },
                    },
                    request);
}

std::string describe(const sysv::Request& request) {
  return std::visit(
      Overloaded{
          [](const sysv::Get& call) {
            return fmt::format("{}get({}, {}, {:#o})", prefix(call.kind), call.key, call.size, call.flags);
          },
          [](const sysv::SpaceCall& call) {
            constexpr std::array kVerbs{"enter", "create", "allow", "remove", "list", "release", "leave"};
            return fmt::format("space {}({})", kVerbs.at(static_cast<size_t>(call.verb)), call.name);
          },
          [](const sysv::Operate& call) {
            std::string text = fmt::format("semop({}", call.id);
            for (const sysv::SemOp& op : call.ops) {
              text += fmt::format(", [{}]{:+}{}{}", op.number, op.change,
                                  (op.flags & SEM_UNDO) != 0 ? " undo" : "",
                                  (op.flags & IPC_NOWAIT) != 0 ? " nowait" : "");
            }
            return text + ")";
          },
          [](const sysv::Send& call) {
            return fmt::format("msgsnd({}, type {}, \"{}\", {:#o})", call.id, call.type,
                               std::string(call.text.Subcord(0, 8)), call.flags);
          },
          [](const sysv::Receive& call) {
            return fmt::format("msgrcv({}, type {}, {:#o})", call.id, call.type, call.flags);
          },
          [](const sysv::Control& call) {
            return fmt::format("{}ctl({}, command {})", prefix(call.kind), call.id, call.command);
          },
          [](const sysv::Attach& call) { return fmt::format("shmat({})", call.id); },
          [](const sysv::CountMappings& call) { return fmt::format("shmdt({})", call.id); },
          [](const sysv::FindSharers& call) { return fmt::format("sharers({})", call.id); },
          [](const sysv::CountResident& call) { return fmt::format("resident({})", call.id); },
          [](const sysv::FileSystem&) { return std::string("device()"); },
          [](const sysv::Memo& memo) { return fmt::format("memo({})", memo.name); },
          [](const sysv::Sighting& file) { return fmt::format("ftok({})", file.inode); },
      },
      request);
}

}  // namespace keyspan::sim
