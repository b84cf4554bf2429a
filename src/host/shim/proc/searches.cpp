#include "shim/proc/searches.h"

#include <algorithm>
#include <atomic>
#include <climits>
#include <cstring>
#include <span>

#include "shim/proc/absence.h"
#include "shim/process/process.h"
#include "shim/runtime/agent.h"
#include "shim/runtime/kernel.h"
#include "shim/runtime/numbered_path.h"

namespace keyspan::shim {
namespace {

using Words = std::span<char* const>;

constexpr const char* kFindByName[] = {"pgrep", "pkill", "pidwait", "pidof", "killall"};

// A shorter start would match other programs too often.
constexpr size_t kTellingStart = 8;

std::string_view file_name(const char* path) {
  std::string_view name;
  while (*path != '\0') name = take_name(path);
  return name;
}

bool names_parents(std::string_view word) {
  const size_t past_flags = word.find_first_not_of("abcdefghijklmnopqrstuvwxyz", 1);  // as in -lP
  return (word.starts_with('-') && past_flags != word.npos && word[past_flags] == 'P') ||
         word.starts_with("--parent") || word.starts_with("--ppid");
}

// A process's group and session are on its node, unless it is spread.
bool selects_relatives(std::string_view word) {
  constexpr const char* kOptions[] = {"-g", "--pgroup", "-s", "--session"};
  return std::ranges::any_of(kOptions, [&](const char* option) { return word.starts_with(option); });
}

// As in 123, -P123 or --parent=123,456.
bool names_stand_in(std::string_view word) {
  constexpr char kDigits[] = "0123456789";
  for (size_t start = 0; (start = word.find_first_of(kDigits)) != word.npos;) {
    word.remove_prefix(start);
    const size_t length = std::min(word.find_first_not_of(kDigits), word.size());
    char program[PATH_MAX];
    const long size = marked(
        SYS_readlink, NumberedPath("/proc/", pid_named({word.begin(), word.begin() + length}), "/exe").text,
        program, sizeof program);
    if (size > 0 && std::string_view(program, size).ends_with("/keyspan-spread")) return true;
    word.remove_prefix(length);
  }
  return false;
}

bool asks_for_whole_name(std::string_view word) { return word == "-x" || word == "--exact"; }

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

bool names_program_elsewhere(const char* word, bool is_whole) {
  if (*word == '-') return false;
  std::string_view name = file_name(word);
  is_whole |= name.starts_with('^') && name.ends_with('$');
  if (name.starts_with('^')) name.remove_prefix(1);
  if (name.ends_with('$')) name.remove_suffix(1);
  // Of an expression, a list or a command line, only the plain start is looked for.
  if (const size_t plain = name.find_first_of(" ,.*+?|([{\\");
      plain != std::string_view::npos && plain >= kTellingStart) {
    name.remove_suffix(name.size() - plain);
    is_whole = false;
  }
  return !name.empty() && runs_elsewhere({name, is_whole});
}

bool has_missed(std::string_view tool, Words words) {
  if (tool == "ps") {
    for (size_t i = 1; i < words.size(); ++i) {
      if (words[i - 1][0] == '-' && std::string_view(words[i - 1]).ends_with('C'))
        return names_program_elsewhere(words[i], true);
    }
    return !words.empty() && selects_widely(words[0]) && runs_elsewhere({"", false});
  }
  if (std::ranges::count(kFindByName, tool) == 0) return false;
  const bool takes_pattern = tool != "pidof" && tool != "killall";
  if (takes_pattern && std::ranges::any_of(words, selects_relatives))
    return std::ranges::any_of(words, names_stand_in);
  if (takes_pattern && std::ranges::any_of(words, names_parents)) return false;
  const bool is_whole = !takes_pattern || std::ranges::any_of(words, asks_for_whole_name);
  return std::ranges::any_of(words,
                             [&](const char* word) { return names_program_elsewhere(word, is_whole); });
}

}  // namespace

bool selects_children(char* const* command) {
  const std::string_view tool = file_name(command[0]);
  if (tool != "ps" && std::ranges::count(kFindByName, tool) == 0) return false;
  while (*command != nullptr && !names_parents(*command)) ++command;
  return *command != nullptr;
}

void warn_of_miss() {
  warn(
      "this command saw only its own node's processes, and missed some of this key space on other nodes. "
      "Use `kill -0 PID` or `ps -p PID`, or run it on every node");
}

void warn_of_missed_programs(char* const* command) {
  static constinit std::atomic<bool> asked = false;
  if (command[0] == nullptr || asked.exchange(true)) return;
  size_t count = 0;
  while (command[count + 1] != nullptr) ++count;
  if (has_missed(file_name(command[0]), {command + 1, count})) warn_of_miss();
}

}  // namespace keyspan::shim
