#include "shim/proc/searches.h"

#include <algorithm>
#include <atomic>
#include <cstring>
#include <span>

#include "shim/proc/absence.h"
#include "shim/process/process.h"
#include "shim/runtime/agent.h"

namespace keyspan::shim {
namespace {

using Words = std::span<char* const>;

constexpr const char* kFindByName[] = {"pgrep", "pkill", "pidwait", "pidof", "killall"};

std::string_view file_name(const char* path) {
  std::string_view name;
  while (*path != '\0') name = take_name(path);
  return name;
}

// A process's children, group and session are all on its node.
bool selects_relatives(std::string_view word) {
  constexpr const char* kOptions[] = {"-P", "--parent", "-g", "--pgroup", "-s", "--session"};
  return std::ranges::any_of(kOptions, [&](const char* option) { return word.starts_with(option); });
}

// Whether ps's first argument is one such as -ef, -u or aux.
bool selects_widely(std::string_view options) {
  if (options.starts_with("--")) return false;
  for (const char letter : options) {
    if (letter == 'o' || letter == 'O' || letter == 'C') return false;  // the rest is its value
    if (letter == 'x' || letter == 'A' || letter == 'U') return true;
    if (options[0] == '-' && (letter == 'e' || letter == 'u')) return true;
  }
  return false;
}

bool names_program_elsewhere(const char* word) {
  if (*word == '-') return false;
  std::string_view name = file_name(word);
  if (name.starts_with('^')) name.remove_prefix(1);
  if (name.ends_with('$')) name.remove_suffix(1);
  return !name.empty() && runs_elsewhere(name);
}

bool has_missed(std::string_view tool, Words words) {
  if (tool == "ps") {
    for (size_t i = 1; i < words.size(); ++i) {
      if (words[i - 1][0] == '-' && std::string_view(words[i - 1]).ends_with('C'))
        return names_program_elsewhere(words[i]);
    }
    return !words.empty() && selects_widely(words[0]) && runs_elsewhere("");
  }
  if (std::ranges::count(kFindByName, tool) == 0) return false;
  if (tool != "pidof" && tool != "killall" && std::ranges::any_of(words, selects_relatives)) return false;
  return std::ranges::any_of(words, names_program_elsewhere);
}

}  // namespace

void warn_of_missed_programs(char* const* command) {
  static constinit std::atomic<bool> asked = false;
  if (command[0] == nullptr || asked.exchange(true)) return;
  size_t count = 0;
  while (command[count + 1] != nullptr) ++count;
  if (has_missed(file_name(command[0]), {command + 1, count})) {
    warn(
        "this command saw only its own node's processes, and missed some of this key space on other nodes. "
        "Use `kill -0 PID` or `ps -p PID`, or run it on every node");
  }
}

}  // namespace keyspan::shim
