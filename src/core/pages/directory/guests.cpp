#include "pages/directory/guests.h"

#include "base/probe.h"

namespace keyspan::pages {

RemoteExecResult run_remote_exec(RemoteExec& exec, const Origin& from, std::span<char, kPageSize> page,
                                 Heat& heat, WallTime now) {
  auto& [program, registers, page_address] = exec.journey;
  const x86::Effect effect = x86::run(program, registers, page_address, page);
  const uint8_t rivals =
      heat.count_remote_exec(exec.segment, exec.page, from, effect.stored, exec.eager, now);
  return {exec.token, std::move(registers), effect, rivals};
}

void Guests::lodge(const Lodge& lodge, MapVersion lost_at, Heat& heat, WallTime now) {
  const Lodging& lodging = lodge.lodging;
  if (lodge.contents.empty() || lodging.version < lost_at) return;
  Guest& guest = guests_[{lodging.segment, lodging.page}];
  if (lodging.number <= guest.number) return;
  KS_PROBE("pages: a page is lodged");
  guest = {lodging.number, true, std::string(lodge.contents)};
  heat.take_over(lodging.segment, lodging.page, true, now);
}

Homecoming Guests::evict(const Evict& evict, MapVersion lost_at, Heat& heat) {
  const Lodging& lodging = evict.lodging;
  if (lodging.version < lost_at) return {.lodging = lodging, .lost = true};
  Guest& guest = guests_[{lodging.segment, lodging.page}];
  // The home has moved on, and will ignore the answer.
  if (lodging.number < guest.number) return {lodging};
  if (lodging.number > guest.number) {
    KS_PROBE("pages: a page is evicted before it was lodged");
    guest = {lodging.number};
  }
  guest.open = false;
  heat.give_up(lodging.segment, lodging.page);
  return {lodging, Bytes(guest.contents)};
}

RemoteExecResult Guests::exec(RemoteExec& exec, const Origin& from, MapVersion lost_at, Heat& heat,
                              WallTime now) {
  const Lodging lodging = exec.lodging.value_or(Lodging{});
  if (lodging.version < lost_at) return {exec.token};
  const auto found = guests_.find({exec.segment, exec.page});
  if (found == guests_.end() || found->second.number < lodging.number) {
    KS_PROBE("pages: a remote execution reaches a host before its page");
    return {.token = exec.token, .absence = Absence::NotYetHere};
  }
  Guest& guest = found->second;
  if (!guest.open || guest.number != lodging.number)
    return {.token = exec.token, .absence = Absence::GoneHome};
  if (!heat.pinned_pages(ExtentId::of(exec.segment, exec.page), now).has(place_of(exec.page))) {
    KS_PROBE("pages: a lodged page has cooled");
    return {exec.token};
  }
  return run_remote_exec(exec, from, std::span<char, kPageSize>(guest.contents), heat, now);
}

void Guests::forget(SegmentId segment) {
  guests_.erase(guests_.lower_bound({segment, 0}), guests_.upper_bound({segment, UINT64_MAX}));
}

}  // namespace keyspan::pages
