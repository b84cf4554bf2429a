#include "agent/stray_pids.h"

#include <fcntl.h>

#include "abi/relay_mark.h"
#include "abi/spread_marks.h"
#include "os/proc.h"

namespace keyspan::agent {
namespace {

constexpr Duration kBetweenStrayLooks = 1s;
constexpr Duration kLifeOfStrayNews = 5s;

}  // namespace

StrayPids::StrayPids(Broadcast& broadcast, const Clock& clock, const std::filesystem::path& run_dir)
    : broadcast_(broadcast), clock_(clock), guest_marks_(run_dir / spread::kGuestMarks) {}

void StrayPids::poll(const warden::Warden* warden) {
  if (next_look_ != kNever && clock_.now() < next_look_) return;
  const bool has_overrun = warden != nullptr && warden->take_pid_overrun();
  if (!has_overrun && next_look_ == kNever) return;
  const std::vector<int32_t> pids = warden != nullptr ? find_own(*warden) : std::vector<int32_t>();
  // A process whose fork was under way shows only at the next look.
  next_look_ = has_overrun || !pids.empty() ? clock_.now() + kBetweenStrayLooks : kNever;
  if (pids.empty()) return;
  broadcast_.ask({{"command", "stray-pids"}, {"user", 0}, {"pids", pids}}, kBetweenStrayLooks,
                 [](const Broadcast::Json&) {});
}

// A spread worker and a signal's relay have another node's pid on purpose.
std::vector<int32_t> StrayPids::find_own(const warden::Warden& warden) const {
  std::vector<int32_t> pids;
  for (const pid_t pid : os::ids_in(warden.node_proc(), ".")) {
    if (pid == 1 || warden.has_in_range(pid)) continue;
    const std::string name = std::to_string(pid);
    const os::Fd file(openat(warden.node_proc(), (name + "/stat").c_str(), O_RDONLY | O_CLOEXEC));
    std::array<char, 768> stat{};
    const ssize_t size = read(file.get(), stat.data(), stat.size());
    if (size > 0 && !programs::is_relay({stat.data(), static_cast<size_t>(size)}) &&
        access((guest_marks_ / name).c_str(), F_OK) != 0)
      pids.push_back(pid);
  }
  return pids;
}

void StrayPids::hear(const Broadcast::Json& news) {
  const Time now = clock_.now();
  absl::erase_if(expiries_, [&](const auto& entry) { return entry.second <= now; });
  for (const int32_t pid : news.at("pids")) expiries_[pid] = now + kLifeOfStrayNews;
}

bool StrayPids::is_ambiguous(const programs::Signal& signal) const {
  if (signal.number == 0 || signal.mirror || signal.finds_node) return false;
  const auto found = expiries_.find(signal.leader());
  return found != expiries_.end() && clock_.now() < found->second;
}

}  // namespace keyspan::agent
