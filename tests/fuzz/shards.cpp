// Commands into a table of objects or a directory of pages. The state must still survive a snapshot.

#include "input.h"
#include "pages/directory.h"
#include "sysv/table.h"

namespace keyspan::fuzz {
namespace {

struct SilentStep final : Step {
  void notify(const Origin&, Bytes) override {}
};

}  // namespace

void run(Input input) {
  const auto make = input.value<uint8_t>() % 2 == 0 ? sysv::make_table : pages::make_directory;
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
      machine->apply(origin, to_bytes(input.piece()), step);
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
