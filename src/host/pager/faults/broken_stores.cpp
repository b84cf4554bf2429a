#include "pager/faults/broken_stores.h"

#include <absl/hash/hash.h>

#include "pager/address_spaces/address_space.h"

namespace keyspan::pager {
namespace {

std::optional<size_t> registers_of(pid_t host) {
  const std::optional<SleepingThread> thread = ThreadRegisters(host).read();
  if (!thread) return std::nullopt;
  return absl::HashOf(thread->rip, std::to_array(thread->general));
}

}  // namespace

void BrokenStores::forget(uint32_t thread) {
  stores_.erase(stores_.lower_bound({thread, 0}), stores_.upper_bound({thread, UINT64_MAX}));
}

// A handler's return restores every register. Those of the first fault were not read, so it takes two more to
// tell.
uint32_t BrokenStores::count_return(const pages::Fault& fault, pid_t host) {
  Store& store = stores_.at({fault.thread, fault.cookie});
  const std::optional<size_t> registers = registers_of(host);
  if (!registers) return store.returns;
  store.returns = std::exchange(store.registers, registers) == registers ? store.returns + 1 : 0;
  return store.returns;
}

void BrokenStores::on_mapped(const pages::Fault& fault, pid_t host) {
  const std::optional<size_t> registers = registers_of(host);
  if (registers && registers == stores_.at({fault.thread, fault.cookie}).registers) remove(fault);
}

}  // namespace keyspan::pager
