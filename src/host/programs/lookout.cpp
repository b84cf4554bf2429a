#include "programs/lookout.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <array>

namespace keyspan::programs {
namespace {

// For a parked call's thread to come back, or for the mappings to be counted.
constexpr Duration kLongestLook = 100ms;
constexpr Duration kLookAgain = 200us;

constexpr size_t kMostCautionsPerSecond = 20;

std::string wording(const sysv::Caution& caution) {
  constexpr std::array kKinds{"semaphore set", "message queue", "segment"};
  const std::string object =
      fmt::format("{} {}", kKinds.at(static_cast<size_t>(caution.kind)), caution.object);
  switch (caution.cause) {
    case sysv::Caution::Cause::LastPid:
      return fmt::format(
          "{} of {} may be out of order: it names a process whose end may have come before another node's "
          "use",
          caution.kind == sysv::Kind::Set ? "GETPID" : "shm_lpid", object);
    case sysv::Caution::Cause::TwoEnds:
      break;
  }
  return fmt::format(
      "a process with SEM_UNDO adjustments to {} ended at about the same time as another was ended or "
      "stopped. The values depend on which came first, and follow the order in which the news arrived",
      object);
}

}  // namespace

void Lookout::look(sysv::Matter matter, std::vector<sysv::CallId> sleepers, std::function<void()> done) {
  lives_.after_early_leavers([this, matter, sleepers = std::move(sleepers), done = std::move(done)] {
    looks_.push_back({matter, sleepers, done, clock_.now() + kLongestLook});
    next_look_ = Time::min();
  });
}

void Lookout::take_looks(Time now) {
  std::vector<Look> looks = std::exchange(looks_, {});
  lives_.notice_deaths();
  const bool counted =
      std::ranges::count(looks, sysv::Matter::Mappings, &Look::matter) == 0 || lives_.recount();
  for (Look& look : looks) {
    std::erase_if(look.sleepers, [&](sysv::CallId call) { return examine_(call, now >= look.limit); });
    const bool early = look.matter == sysv::Matter::Mappings && !counted && now < look.limit;
    look.sleepers.empty() && !early ? look.done() : looks_.push_back(std::move(look));
  }
  next_look_ = looks_.empty() ? kNever : now + kLookAgain;
}

// Nearly always the answer was right, and the program could do nothing about it anyway.
void Lookout::on_caution(const sysv::Caution& caution) {
  if (const Time now = clock_.now(); now >= log_again_) {
    log_again_ = now + 1s;
    logged_ = 0;
  }
  if (++logged_ <= kMostCautionsPerSecond) spdlog::info("process {}: {}", caution.pid, wording(caution));
}

}  // namespace keyspan::programs
