#include "history/checker/faults.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <set>

namespace history {
namespace {

bool parse_time(absl::string_view text, Nanos& time) {
  double seconds = 0;
  if (!absl::SimpleAtod(text, &seconds) || !(seconds >= 0 && seconds < 4e9)) return false;
  time = static_cast<Nanos>(seconds * kSecond);
  return true;
}

std::optional<Fault> parse(const std::vector<std::string>& words) {
  static const std::set<std::string> kKinds{"crash",   "isolate", "deafen", "endanger",
                                            "disturb", "heal",    "calm"};
  if (words.size() < 2 || words.size() > 3 || !kKinds.contains(words[1])) return std::nullopt;
  Fault fault{.kind = words[1]};
  const std::vector<std::string> times = absl::StrSplit(words[0], absl::MaxSplits("..", 1));
  if (!parse_time(times.front(), fault.begin) || !parse_time(times.back(), fault.end)) return std::nullopt;
  if (words.size() == 3) {
    for (const absl::string_view node : absl::StrSplit(words[2], ',')) {
      if (!absl::SimpleAtoi(node, &fault.nodes.emplace_back())) return std::nullopt;
    }
  }
  if (fault.end < fault.begin || (fault.ends_hearing() && fault.nodes.empty())) return std::nullopt;
  return fault;
}

}  // namespace

Faults::Faults(std::istream& log) {
  for (std::string line; std::getline(log, line);) {
    const std::vector<std::string> words =
        absl::StrSplit(line.substr(0, line.find('#')), absl::ByAnyChar(" \t\r"), absl::SkipEmpty());
    if (words.empty()) continue;
    const std::optional<Fault> fault = parse(words);
    if (!fault)
      throw std::runtime_error("expected TIME[..TIME] KIND [NODE,...] in the fault log, not: " + line);
    faults_.push_back(*fault);
  }
  std::ranges::sort(faults_, {}, [](const Fault& fault) { return std::pair(fault.begin, !fault.is_calm()); });
}

Nanos Faults::first(bool (Fault::*is_wanted)() const, uint32_t node, Nanos began) const {
  for (const Fault& fault : faults_) {
    if ((fault.*is_wanted)() && fault.names(node) && fault.end >= began) return fault.end;
  }
  return kNever;
}

Nanos Faults::death(uint32_t node, Nanos began) const { return first(&Fault::is_fatal, node, began); }

Nanos Faults::end_of_hearing(uint32_t node, Nanos began) const {
  return first(&Fault::ends_hearing, node, began);
}

const Fault* Faults::first_danger(uint32_t node, Nanos began) const {
  const auto first = std::ranges::find_if(faults_, [&](const Fault& fault) {
    return (fault.ends_hearing() || fault.kind == "endanger") && fault.names(node) && fault.end >= began;
  });
  return first == faults_.end() ? nullptr : &*first;
}

Nanos Faults::longest_calm(Nanos from, Nanos to) const {
  Nanos longest = 0;
  Nanos calm_since = from;
  for (const Fault& fault : faults_) {
    longest = std::max(longest, std::min(fault.begin, to) - calm_since);
    calm_since = fault.is_calm() ? std::max(fault.end, from) : kNever;
  }
  return std::max(longest, to - calm_since);
}

}  // namespace history
