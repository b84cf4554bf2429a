// A snapshot's file, damaged or forged. What gets past the reader and the vetting must leave a shard sound.

#include "base/codec.h"
#include "base/probe.h"
#include "input.h"
#include "sysv/home/table.h"
#include "sysv/snapshots/record_stream.h"
#include "sysv/snapshots/vetting.h"

namespace keyspan::fuzz {
namespace {

struct SilentStep final : Step {
  void notify(const Origin&, Bytes) override {}
};

// A sound record of some kind, with some of its bytes changed.
std::optional<snapshot::Record> forged_record(Input& input) {
  const std::array<snapshot::Record, 11> sound{snapshot::Set{.values = {1, 2}, .pids = {3, 4}},
                                               snapshot::Queue{.capacity = 100},
                                               snapshot::Messages{0, {{1, Bytes("text")}}},
                                               snapshot::Segment{.size = 5000},
                                               snapshot::Pages{0, 0, {1}, Bytes(std::string(4096, 'x'))},
                                               snapshot::Memo{1, 2},
                                               snapshot::File{.views = {{}}, .names = {1}},
                                               snapshot::Device{1, {2}},
                                               snapshot::Space{"name"},
                                               snapshot::Maker{0, 1, 2},
                                               snapshot::LastIds{1, {0, 1024}}};
  std::string bytes(encode(sound.at(input.value<uint8_t>() % sound.size())));
  for (int changes = input.value<uint8_t>() % 4; changes > 0; --changes) {
    const size_t place = input.value<uint8_t>() % bytes.size();
    bytes[place] = input.value<char>();
  }
  return decode<snapshot::Record>(Bytes(bytes));
}

std::string make_file(Input& input) {
  const auto damage = input.value<uint16_t>();
  std::string file;
  snapshot::RecordWriter writer(0, [&](const Bytes& bytes) { file += std::string(bytes); });
  if (damage == UINT16_MAX) return file + std::string(input.rest());
  while (!input.empty()) {
    if (const std::optional<snapshot::Record> record = forged_record(input)) writer.write(*record);
  }
  writer.write(snapshot::End());
  if (damage % 4 == 1) file[damage / 4 % file.size()] ^= 1;
  if (damage % 4 == 2) file.resize(damage / 4 % file.size());
  return file;
}

}  // namespace

void run(Input input) {
  checks_every_step = true;
  const Birth birth{.settings = {.object_shards = 1}, .epoch = 1};
  const std::unique_ptr<Machine> table = sysv::make_table(birth);
  SilentStep step;
  const auto apply = [&](const sysv::Command& command) {
    table->apply({1, 1}, sysv::encode_command(command), step);
  };
  constexpr KeySpaceId kSpace = 1;
  sysv::Vetting vetting(birth.settings, {.uid = input.value<uint8_t>() % 2U}, kSpace, {});
  const std::string file = make_file(input);
  Input rest(file);
  apply(sysv::Configure{1, {.space = kSpace, .version = 1, .restore = 1}});
  uint64_t committed = 0;
  try {
    snapshot::RecordReader reader(
        0, [&](std::span<char> out) { return rest.take(out.size()).copy(out.data(), out.size()); });
    while (const std::optional<snapshot::Record> record = reader.next()) {
      if (const auto* pages = std::get_if<snapshot::Pages>(&*record)) {
        sysv::Vetting::admit(*pages, 5000);
        KS_CHECK(pages->index == 0 && pages->bytes.size() <= 8192);
      } else {
        vetting.admit(*record);
        apply(sysv::Adopt{1, kSpace, true, *record});
      }
    }
    committed = 1;
  } catch (const std::runtime_error&) {
    committed = 0;
  }
  apply(sysv::Configure{1, {.space = kSpace, .version = 2, .committed = committed}});
  for (const auto stage : {sysv::Copy::Step::Hold, sysv::Copy::Step::Take})
    apply(sysv::Copy{1, 1, stage, {.space = kSpace}});
}

}  // namespace keyspan::fuzz
