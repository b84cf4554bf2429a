#include "programs/truces.h"

#include <algorithm>

namespace keyspan::programs {
namespace {

// A process must stay killable while a home is out of reach.
constexpr Duration kLongestCatchUp = 1s;

// For a sender that does not come back to say that it has sent the signal.
constexpr Duration kLongestBar = 100ms;

}  // namespace

Truces::Id Truces::begin(std::vector<ProcessId> processes, const std::vector<sysv::CallId>& calls,
                         pid_t exempt, std::function<void()> ready) {
  const auto token = std::make_shared<bool>();
  for (const sysv::CallId call : calls) caller_.catch_up(call, [token] {});
  truces_[++last_id_] = {std::move(processes), exempt, token, std::move(ready),
                         clock_.now() + kLongestCatchUp};
  return last_id_;
}

void Truces::end(Id id) {
  if (const auto found = truces_.find(id); found != truces_.end()) {
    found->second.ready = nullptr;
    found->second.limit = Time::min();
  }
}

bool Truces::bars(ProcessId process, pid_t host_tid) const {
  return std::ranges::any_of(truces_, [&](const auto& entry) {
    return entry.second.exempt != host_tid && std::ranges::count(entry.second.processes, process) > 0;
  });
}

bool Truces::tick() {
  const Time now = clock_.now();
  for (auto& [id, truce] : truces_) {
    if (!truce.ready || now < truce.deadline()) continue;
    truce.limit = now + kLongestBar;
    std::exchange(truce.ready, nullptr)();
  }
  return std::erase_if(truces_, [&](const auto& entry) { return now >= entry.second.limit; }) > 0;
}

Time Truces::next_deadline() const {
  Time next = kNever;
  for (const auto& [id, truce] : truces_) next = std::min(next, truce.deadline());
  return next;
}

}  // namespace keyspan::programs
