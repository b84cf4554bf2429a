// The fault log: one line for each thing done to the cluster. See the README for the format.
#pragma once

#include <istream>
#include <optional>
#include <string>
#include <vector>

#include "history/record.h"

namespace history {

inline constexpr Nanos kNever = INT64_MAX / 2;

struct Fault {
  Nanos begin = 0;  // it took effect between these times
  Nanos end = 0;
  std::string kind;
  std::vector<uint32_t> nodes;

  bool is_calm() const { return kind == "calm"; }
  bool is_repair() const { return is_calm() || kind == "heal"; }
  bool is_fatal() const { return kind == "crash" || kind == "isolate"; }
  bool ends_hearing() const { return is_fatal() || kind == "deafen"; }
  bool names(uint32_t node) const { return std::ranges::count(nodes, node) != 0; }
};

class Faults {
 public:
  Faults() = default;
  explicit Faults(std::istream& log);  // throws on a line that it cannot read

  const std::vector<Fault>& all() const { return faults_; }

  // From when a process that began on `node` at `began` can affect no other machine, or kNever.
  Nanos death(uint32_t node, Nanos began) const;

  // From when no message's text can reach such a process's machine, or kNever.
  Nanos end_of_hearing(uint32_t node, Nanos began) const;

  // The first fault that may have ended such a process, or null.
  const Fault* first_danger(uint32_t node, Nanos began) const;
  bool may_have_killed(uint32_t node, Nanos began) const { return first_danger(node, began) != nullptr; }

  // The longest time within [from, to] in which the cluster was undisturbed.
  Nanos longest_calm(Nanos from, Nanos to) const;

 private:
  Nanos first(bool (Fault::*is_wanted)() const, uint32_t node, Nanos began) const;

  std::vector<Fault> faults_;
};

}  // namespace history
