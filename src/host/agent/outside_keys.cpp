#include "agent/outside_keys.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>
#include <sys/ipc.h>

#include "base/codec.h"

namespace keyspan::agent {
namespace {

// These bound the work, whatever a machine's users create.
constexpr Duration kInterval = 5s;
constexpr int kRowsAtOnce = 256;
constexpr int kKeysAtOnce = 16;
constexpr int kNewestSpaces = 4;

}  // namespace

bool OutsideKeys::poll() {
  if (loop_.turn_time() < look_at_) return false;
  look_at_ = loop_.turn_time() + kInterval;
  if (node_.caller() == nullptr || !open_.empty()) return false;
  std::vector<Object> objects;
  for (Table& table : tables_) read_some(table, objects);
  if (objects.empty()) return false;
  call(sysv::kDefaultSpace, sysv::SpaceCall{sysv::SpaceCall::Verb::List},
       [this, objects](const sysv::Result& result) {
         auto spaces =
             decode<std::vector<sysv::SpaceRecord>>(result.data).value_or(std::vector<sysv::SpaceRecord>());
         std::ranges::sort(spaces, std::greater(), &sysv::SpaceRecord::id);
         for (const Object& object : objects) {
           look_up(object, {.name = std::string(sysv::kDefaultSpaceName)});
           for (int owned = 0; const sysv::SpaceRecord& space : spaces) {
             if (space.owner == object.creator && ++owned <= kNewestSpaces) look_up(object, space);
           }
         }
       });
  return true;
}

// Goes on where it last stopped.
void OutsideKeys::read_some(Table& table, std::vector<Object>& objects) {
  const size_t enough = objects.size() + kKeysAtOnce;
  std::string row;
  for (int rows = 0; rows < kRowsAtOnce && objects.size() < enough && std::getline(table.file, row); ++rows) {
    const std::vector<std::string> columns = absl::StrSplit(row, ' ', absl::SkipEmpty());
    Object object{&table};
    if (columns.size() <= table.creator_column || !absl::SimpleAtoi(columns[0], &object.key) ||
        !absl::SimpleAtoi(columns[1], &object.id) ||
        !absl::SimpleAtoi(columns[table.creator_column], &object.creator) || object.key == IPC_PRIVATE)
      continue;
    if (table.reported_before.contains(object.id)) {
      table.reported.insert(object.id);
    } else {
      objects.push_back(object);
    }
  }
  if (table.file) return;
  table.file.clear();
  table.file.seekg(0);
  table.reported_before = std::exchange(table.reported, {});
}

void OutsideKeys::look_up(const Object& object, const sysv::SpaceRecord& space) {
  call(space.id, sysv::Get{object.table->kind, object.key},
       [object, name = space.name](const sysv::Result& result) {
         if (result.value < 0) return;
         object.table->reported.insert(object.id);
         object.table->reported_before.insert(object.id);  // its pass may have ended
         spdlog::warn(
             "user {} has made a {} with key {:#010x} outside Keyspan, and the space {:?} has another with "
             "that key. If they are meant to be one, "
             "start that process with `keyspan run`; `ipcs` shows the object, with id {}",
             object.creator, object.table->noun, static_cast<uint32_t>(object.key), name, object.id);
       });
}

void OutsideKeys::call(sysv::KeySpaceId space, sysv::Request request, Done done) {
  open_[node_.caller()->call({.credentials = {.space = space}}, std::move(request), *this)] = std::move(done);
}

}  // namespace keyspan::agent
