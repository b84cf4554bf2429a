#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "abi/spread_plan.h"

namespace keyspan::spread {

// The stand-in and the guest's runner are both this program, which is installed beside `keyspan`.
inline constexpr char kSpreadProgram[] = "keyspan-spread";

// What `keyspan run --spread` was asked for. It is the user's word, and grants nothing.
struct Plan {
  uint64_t job = 0;
  uint32_t per_node = 0;  // 0 for no limit
  // Spreads workers that inherit a file for reading and writing, though they may map or lock it. Off because
  // those calls would then fail. Turn it on if they make none. See journal/decisions/spread-streams.md.
  bool loose_files = false;
  std::string nodes;                    // a host list; empty for all
  std::vector<uint64_t> outside_files;  // inodes of what the job was given open, and shares with its caller
  std::vector<std::string> programs;    // file names, without folders
  std::vector<std::string> masters;     // likewise, of the programs whose forked children are spread

  std::string text() const;
  static std::optional<Plan> parse(std::string_view text);
};

// The names in a list of Slurm's form, such as "io,n[01-04,7]". Nothing if it is malformed or too long.
std::optional<std::vector<std::string>> expand_host_list(std::string_view list);

// A host name without its domain.
inline std::string_view short_name(std::string_view name) { return name.substr(0, name.find('.')); }

}  // namespace keyspan::spread
