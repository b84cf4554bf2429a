#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace keyspan::spread {

// Holds a Plan's text, in the environment of a job's processes.
inline constexpr char kPlanVariable[] = "KEYSPAN_SPREAD";

// The stand-in and the guest's runner are both this program, which is installed beside `keyspan`.
inline constexpr char kSpreadProgram[] = "keyspan-spread";

// Between a program's name and the reason why it is not spread.
inline constexpr char kStays[] = "runs on the node that started it: ";

// What `keyspan run --spread` was asked for. It is the user's word, and grants nothing.
struct Plan {
  uint64_t job = 0;
  uint32_t per_node = 0;  // 0 for no limit
  // Spreads workers that inherit a file whose offset is shared, or that they could map and change. Off
  // because two that then write without seeking may overwrite each other, and a mapping may fail. Turn it on
  // if they seek first and map nothing, or never use the file. See journal/decisions/spreading-workers.md.
  bool loose_files = false;
  // Lets a write to a forwarded pipe return before its bytes have arrived, which saves it a round trip. Off
  // because a file or a segment can then announce output that is not there. Turn it on if readers always
  // wait, and the order among writers does not matter. See journal/bugs/spread-output.md.
  bool fast_pipes = false;
  std::string nodes;                    // a host list; empty for all
  std::vector<uint64_t> outside_files;  // inodes of what the job was given open, and shares with its caller
  std::vector<std::string> programs;    // file names, without folders

  std::string text() const;
  static std::optional<Plan> parse(std::string_view text);
};

// The names in a list of Slurm's form, such as "io,n[01-04,7]". Nothing if it is malformed or too long.
std::optional<std::vector<std::string>> expand_host_list(std::string_view list);

// A host name without its domain.
inline std::string_view short_name(std::string_view name) { return name.substr(0, name.find('.')); }

}  // namespace keyspan::spread
