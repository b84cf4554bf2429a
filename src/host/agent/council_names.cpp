#include "agent/council_names.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "transport/sockets.h"

namespace keyspan::agent {
namespace {

constexpr Duration kAnswerCheck = 100ms;
constexpr Duration kLongestPause = 8s;

}  // namespace

void CouncilNames::poll(Time now) {
  if (now < next_deadline()) return;
  look_at_ = now + kAnswerCheck;
  if (!lookup_.valid()) return begin_lookup();
  if (lookup_.wait_for(0s) != std::future_status::ready) return;
  for (const auto& [host, address] : lookup_.get()) take(host, address);
  pause_ = std::min(2 * pause_, kLongestPause);
  look_at_ = now + pause_;
}

// The thread is detached, so that the agent's end does not wait for it either.
void CouncilNames::begin_lookup() {
  std::packaged_task<Found()> look_up([names = unknown_] {
    Found found;
    for (const UnknownName& name : names) {
      try {
        found.emplace_back(name.host, transport::resolve(name.host, transport::kDefaultPort));
      } catch (const std::runtime_error&) {
        continue;
      }
    }
    return found;
  });
  std::future<Found> answer = look_up.get_future();
  try {
    std::thread(std::move(look_up)).detach();
    lookup_ = std::move(answer);
  } catch (const std::system_error&) {
    look_at_ += kLongestPause;  // no task can be had now
  }
}

// An address that the agent would have refused at its start is no answer.
void CouncilNames::take(const std::string& host, const Address& address) {
  if (std::ranges::count(known_, address) > 0 || is_loopback(address) != is_loopback(known_.front())) return;
  spdlog::info("council: {} is at {}", host, to_string(address));
  known_.push_back(address);
  unknown_.erase(std::ranges::find(unknown_, host, &UnknownName::host));
  council_.add_listed_address(address);
}

}  // namespace keyspan::agent
