#include "pages/writeback/regains.h"

namespace keyspan::pages {
namespace {

constexpr Duration kLongestRegain = 10ms;  // a longer one is a failure's doing
constexpr uint64_t kRecentPages = 2048;
constexpr int kDearness = 16;
constexpr int kPeriodsOfLooking = 4;

// The parts of a wait that become credit, for a new page and for a lost one.
constexpr int kNewShare = 16;
constexpr int kLostShare = 2;
constexpr Duration kMostRegainCredit = 400ms;

}  // namespace

void Regains::on_fault(uint32_t thread, bool misses, Time now) {
  forget_thread(thread);
  if (misses) missed_at_[thread] = now;
}

unsigned Regains::on_opened(const Fault& fault, const ExtentId& extent, const PageSet& pages, bool first,
                            Time now) {
  Process& process = processes_[fault.process];
  Account& account = process.account;
  Pages& known = process.pages[extent];
  account.extents = process.pages.size();
  const PageSet lost = pages & known.opened;
  account.regained += lost.count();
  if (lost.any()) account.vain_waits = 0;
  account.missing -= std::min<uint64_t>(account.missing, (lost & known.regained).count());
  known.opened |= pages;
  known.regained |= lost;
  add_credit(fault.process, kSaveOfAPage * lost.count() / kLostShare);
  if (first) std::tie(account.began, account.waited) = std::pair(now, Duration());

  if (const auto missed = missed_at_.extract(fault.thread)) {
    const Duration wait = std::min(now - missed.mapped(), kLongestRegain);
    ++account.waits;
    account.last_wait = now;
    account.waited += wait;
    process.recent_wait += wait;
    if (lost.any()) process.recent_wait_for_losses += wait;
    add_credit(fault.process, wait / (lost.any() ? kLostShare : kNewShare));
  }
  process.recent_pages += pages.count();
  account.page_cost = process.recent_wait / process.recent_pages;
  account.loss_cost = process.recent_wait_for_losses / std::max<uint64_t>(process.recent_losses, 1);
  if (process.recent_losses > kRecentPages) {
    process.recent_losses /= 2;
    process.recent_wait_for_losses /= 2;
  }
  if (process.recent_pages > kRecentPages) {
    process.recent_pages /= 2;
    process.recent_wait /= 2;
  }
  return lost.count();
}

void Regains::on_lost(uint32_t id, const ExtentId& extent, const PageSet& pages, bool recalled) {
  const auto process = processes_.find(id);
  if (process == processes_.end()) return;
  const auto known = process->second.pages.find(extent);
  if (known == process->second.pages.end()) return;
  if (recalled) known->second = {known->second.opened - pages, known->second.regained - pages};
  process->second.recent_losses += (pages & known->second.opened).count();
  process->second.account.missing += (pages & known->second.regained).count();
}

void Regains::on_own_release(uint32_t id) {
  const auto process = processes_.find(id);
  if (process == processes_.end()) return;
  process->second.pages.clear();
  Account& account = process->second.account;
  account.waits = account.extents = account.regained = account.missing = 0;
  account.awaited = {};
}

Footprint Regains::opened(uint32_t process) {
  Footprint all;
  for (const auto& [extent, pages] : processes_[process].pages) all.add(extent, pages.opened, Access::Write);
  return all;
}

void Regains::on_awaited(uint32_t process, Duration wait, Duration gained) {
  Account& account = processes_[process].account;
  account.awaited += wait;
  account.vain_waits = gained == Duration() ? account.vain_waits + 1 : 0;
  add_credit(process, gained - wait);
}

void Regains::add_credit(uint32_t process, Duration change) {
  Account& account = processes_[process].account;
  account.credit = std::clamp(account.credit + change, Duration(),
                              std::max(kMostRegainCredit, account.waited / kNewShare));
}

bool Regains::is_too_dear(uint32_t process, Duration period, Time now) {
  const Account& account = of(process);
  const Duration pause = kDearness * account.waited;
  return (now - account.last_wait) % (pause + kPeriodsOfLooking * period) < pause;
}

}  // namespace keyspan::pages
