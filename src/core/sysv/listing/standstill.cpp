#include "sysv/listing/standstill.h"

#include <sys/ipc.h>

#include <algorithm>

#include "sysv/rules.h"

namespace keyspan::sysv {
namespace {

bool removes(const Call& call) {
  const auto* control = std::get_if<Control>(&call.request);
  return control != nullptr && control->command == IPC_RMID;
}

}  // namespace

std::list<Call> Standstill::on_survey(const Origin& from, const Survey& survey, const StepContext& context) {
  if (survey.hold != Survey::Hold::Begin) {
    counts_.erase({survey.space, from, survey.call});
  } else if (!context.suspects.contains(from)) {
    counts_.insert({survey.space, from, survey.call});
  }
  return release();
}

std::list<Call> Standstill::set_standing(const Origin& origin, Standing standing) {
  if (standing == Standing::Trusted) return {};
  if (standing == Standing::Expelled) held_.remove_if([&](const Call& call) { return call.from == origin; });
  absl::erase_if(counts_, [&](const Count& count) { return count.counter == origin; });
  return release();
}

bool Standstill::hold(Call& call) {
  if (!is_counted(call) || !(may_create(call.request) || removes(call))) return false;
  held_.push_back(std::move(call));
  return true;
}

bool Standstill::hold_detach(Call& call, KeySpaceId space) {
  call.subject.credentials.space = space;  // a node's own call names none
  if (!is_counted(call)) return false;
  held_.push_back(std::move(call));
  return true;
}

bool Standstill::withdraw(const Origin& from, CallId call, const StepContext& context) {
  const auto found = std::ranges::find_if(
      held_, [&](const Call& held) { return held.from == from && held.id == call && removes(held); });
  if (found == held_.end()) return false;
  context.reply(*found, -kNeverSlept);
  held_.erase(found);
  return true;
}

bool Standstill::is_counted(const Call& call) const {
  const KeySpaceId space = call.subject.credentials.space;
  const auto first = counts_.lower_bound({space, Origin(), 0});
  return first != counts_.end() && first->space == space;
}

std::list<Call> Standstill::release() {
  std::list<Call> free;
  for (Call& call : std::exchange(held_, {})) (is_counted(call) ? held_ : free).push_back(std::move(call));
  return free;
}

}  // namespace keyspan::sysv
