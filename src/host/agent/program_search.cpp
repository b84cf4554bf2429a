#include "agent/program_search.h"

#include <bit>

#include "abi/name_pattern.h"
#include "agent/agent.h"

namespace keyspan::agent {
namespace {

using Json = Broadcast::Json;

constexpr Duration kSearchPatience = 1s;

// A search serves only a warning, so those beyond this budget find nothing. However many nodes ask, each then
// answers at most 50 a second.
constexpr Duration kCostOfEachNode = 20ms;
constexpr Duration kBurst = 5s;

}  // namespace

void ProgramSearch::ask(const programs::Signal& request, const std::function<void(int)>& done) {
  const Time now = os::SystemClock().now();
  const warden::Warden* warden = agent_.warden();
  if (warden == nullptr || paid_until_ > now) return done(ESRCH);
  const absl::StatusOr<warden::KeySpace> space =
      warden->space_tags().space_of(warden->node_proc(), request.sender);
  if (!space.ok()) return done(ESRCH);
  paid_until_ =
      std::max(paid_until_, now - kBurst) + std::ssize(agent_.node().map().members) * kCostOfEachNode;
  const Json question{{"command", "programs"},
                      {"user", request.effective_uid},
                      {"asker", agent_.node().id()},
                      {"space", space->id},
                      {"name", request.value}};
  agent_.broadcast().ask(question, kSearchPatience, [done](const Json& answers) {
    const auto has_one = [](const Json& answer) { return answer.contains("found"); };
    done(std::ranges::any_of(answers, has_one) ? 0 : ESRCH);
  });
}

Json ProgramSearch::answer(const Json& question) const {
  const uint32_t user = question.at("user");
  const sysv::KeySpaceId space = question.at("space");
  const auto name = std::bit_cast<programs::NamePattern>(question.at("name").get<uint64_t>());
  Json answer = Json::object();
  if (question.at("asker") == agent_.node().id()) return answer;
  agent_.server()->visit_threads([&](const programs::Wait& thread) {
    if (answer.empty() && thread.space == space && (user == 0 || thread.uid == user) &&
        name.matches(profile::command_of(thread.host_pid)))
      answer["found"] = true;
  });
  return answer;
}

}  // namespace keyspan::agent
