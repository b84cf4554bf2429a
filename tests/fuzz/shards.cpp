// Commands into a table of objects or a directory of pages. The state must still survive a snapshot.

#include "base/codec.h"
#include "input.h"
#include "pages/directory/directory.h"
#include "pages/protocol.h"
#include "sysv/home/table.h"
#include "sysv/protocol.h"

namespace keyspan::fuzz {
namespace {

struct SilentStep final : Step {
  void notify(const Origin&, Bytes) override {}
};

// Pads or cuts the bytes to the length of the command that they begin, which chance would seldom hit.
template <class Command>
Bytes fitted(std::string_view start) {
  Bytes bytes = to_bytes(start);
  bytes.Append(std::string(9000, '\0'));
  try {
    Decoder in(bytes);
    Command command;
    in(command);
    return bytes.Subcord(0, bytes.size() - in.left());
  } catch (const MalformedInput&) {
    return to_bytes(start);
  }
}

}  // namespace

void run(Input input) {
  const bool objects = input.value<uint8_t>() % 2 == 0;
  const auto make = objects ? sysv::make_table : pages::make_directory;
  const auto fit = objects ? fitted<sysv::Command> : fitted<pages::Command>;
  const Birth birth{.settings = {.object_shards = 1}, .epoch = 1};
  const std::unique_ptr<Machine> machine = make(birth);
  std::array<Origin, 2> origins{{{1, 1}, {2, 2}}};
  SilentStep step;
  step.keeper = {UINT32_MAX, 3};
  while (!input.empty()) {
    const auto choice = input.value<uint8_t>();
    Origin& origin = origins.at(choice % 2);
    step.wall += 1ms;
    if (choice < 250) {
      machine->apply(origin, fit(input.piece()), step);
      continue;
    }
    const auto standing = static_cast<Standing>((choice - 250) / 2);
    machine->set_standing(origin, standing, step);
    if (standing == Standing::Expelled) origin.incarnation += 2;
  }
  const Bytes snapshot = machine->snapshot();
  const std::unique_ptr<Machine> copy = make(birth);
  copy->restore(snapshot);
  KS_CHECK(copy->snapshot() == snapshot);
}

}  // namespace keyspan::fuzz
