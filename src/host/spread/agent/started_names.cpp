#include "spread/agent/started_names.h"

#include <fmt/format.h>

namespace keyspan::agent {
namespace {

constexpr size_t kMostStartedNames = 1 << 16;
constexpr std::hash<std::string_view> kNameHash;

}  // namespace

bool StartedNames::note(uint64_t job, std::string_view name) {
  const auto [entry, is_new] = entries_.emplace(job, kNameHash(name));
  if (is_new) by_age_.push_back(*entry);
  if (by_age_.size() > kMostStartedNames) {
    entries_.erase(by_age_.front());
    by_age_.pop_front();
  }
  return is_new;
}

std::string StartedNames::missing_from(const spread::Plan& plan) const {
  const auto line = [&](const std::vector<std::string>& names, bool are_masters) -> std::string {
    std::string list;
    for (const std::string& name : names) {
      if (!entries_.contains({plan.job, kNameHash(are_masters ? child_of(name) : name)}))
        list += fmt::format("{}{:?}", list.empty() ? "" : ", ", name);
    }
    if (list.empty()) return "";
    return fmt::format("keyspan: {} names {}, but the job {} that could be spread\n",
                       are_masters ? "--spread-forks" : "--spread", list,
                       are_masters ? "forked no child of such a program" : "started no such program");
  };
  return line(plan.programs, false) + line(plan.masters, true);
}

}  // namespace keyspan::agent
