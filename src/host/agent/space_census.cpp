#include "agent/space_census.h"

#include <set>

#include "abi/entry_protocol.h"
#include "agent/agent.h"

namespace keyspan::agent {
namespace {

using Json = Broadcast::Json;

constexpr Duration kPatience = 30s;  // before it asks again

}  // namespace

bool SpaceCensus::is_request(const programs::Signal& signal) {
  return signal.mirror && signal.target == signal.sender && signal.value == warden::kWholeKeySpace;
}

void SpaceCensus::ask(const programs::Signal& request, std::function<void(int)> done) {
  const warden::Warden* warden = agent_.warden();
  if (warden == nullptr) return done(EIO);
  const absl::StatusOr<warden::KeySpace> space =
      warden->space_tags().space_of(warden->node_proc(), request.sender);
  if (!space.ok()) return done(EIO);
  const auto [line, is_new] = lines_.try_emplace(space->id);
  line->second.waiting.push_back({request.sender, std::move(done)});
  if (is_new) start_round(space->id);
}

// The asker may have heard of a process on a node that has only just joined.
void SpaceCensus::start_round(sysv::KeySpaceId space) {
  Line& line = lines_.at(space);
  std::ranges::move(std::exchange(line.waiting, {}), std::back_inserter(line.served));
  agent_.node().council().when_map_is_current([this, space] {
    const Time end = os::SystemClock().now() + kPatience;
    agent_.broadcast().ask_suspects_too({{"command", "pids"}, {"user", 0}, {"space", space}}, kPatience,
                                        [this, space, end](const Json& answers) {
                                          os::SystemClock().now() < end ? finish_round(space, answers)
                                                                        : start_round(space);
                                        });
  });
}

void SpaceCensus::finish_round(sysv::KeySpaceId space, const Json& answers) {
  std::set<int32_t> pids;  // a spread worker is on two nodes
  for (const Json& answer : answers) {
    for (const Json& pid : answer.value("pids", Json::array())) pids.insert(pid.get<int32_t>());
  }
  Line& line = lines_.at(space);
  const std::vector<Asker> served = std::exchange(line.served, {});
  if (line.waiting.empty()) {
    lines_.erase(space);
  } else {
    start_round(space);
  }
  for (const Asker& asker : served)
    mirror_.show_pids(asker.pid, warden::kKeySpaceEnding, {pids.begin(), pids.end()}, asker.done);
}

}  // namespace keyspan::agent
