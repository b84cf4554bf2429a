#include "agent/council_names.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "transport/sockets.h"

namespace keyspan::agent {
namespace {

constexpr Duration kAnswerCheck = 100ms;
constexpr Duration kUrgentPause = 2s;
constexpr Duration kRoutinePause = 30s;

}  // namespace

const ListedName* CouncilNames::first_unknown() const {
  const auto found = std::ranges::find_if(names_, &Address::is_nowhere, &ListedName::address);
  return found == names_.end() ? nullptr : &*found;
}

// Only voters, and nodes that look for a council, use the addresses.
bool CouncilNames::is_urgent() const {
  const council::Status status = node_.council().status();
  return !status.leader || std::ranges::count(status.voters, node_.id(), &council::Voter::node) > 0;
}

void CouncilNames::poll(Time now) {
  if (now < check_at_) return;
  if (!lookup_.valid()) {
    if (now >= routine_at_ || is_urgent()) begin_lookup();
  } else if (lookup_.wait_for(0s) == std::future_status::ready) {
    const Found found = lookup_.get();
    for (size_t i = 0; i < found.size(); ++i) {
      if (found[i]) take(names_[i], *found[i]);
    }
    routine_at_ = now + kRoutinePause;
  }
  check_at_ = now + (lookup_.valid() ? kAnswerCheck : kUrgentPause);
}

// The thread is detached, so that the agent's end does not wait for it either.
void CouncilNames::begin_lookup() {
  const auto is_numeric = [](const ListedName& name) {
    return name.host.find_first_not_of("0123456789.:") == std::string::npos;
  };
  if (std::ranges::all_of(names_, is_numeric)) return;
  std::packaged_task<Found()> look_up([names = names_] {
    Found found;
    for (const ListedName& name : names) {
      try {
        found.emplace_back(transport::resolve(name.host, transport::kDefaultPort));
      } catch (const std::runtime_error&) {
        found.emplace_back();
      }
    }
    return found;
  });
  std::future<Found> answer = look_up.get_future();
  try {
    std::thread(std::move(look_up)).detach();
    lookup_ = std::move(answer);
  } catch (const std::system_error&) {
    return;  // no task can be had now
  }
}

// An address that the agent would have refused at its start is no answer.
void CouncilNames::take(ListedName& name, const Address& address) {
  const auto clashes = [&](const Address& other) {
    return other == address || (!other.is_nowhere() && is_loopback(other) != is_loopback(address));
  };
  if (std::ranges::any_of(names_, clashes, &ListedName::address)) return;
  spdlog::info("council: {} is at {}", name.host, to_string(address));
  node_.council().move_listed_address(std::exchange(name.address, address), address);
}

}  // namespace keyspan::agent
