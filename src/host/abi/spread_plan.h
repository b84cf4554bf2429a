#pragma once

// What the shim knows of a job's plan; see spread/plan.h. Needs no C++ runtime.

#include <string_view>

namespace keyspan::spread {

// Holds a Plan's text, in the environment of a job's processes.
inline constexpr char kPlanVariable[] = "KEYSPAN_SPREAD";

inline constexpr char kSpreadSocket[] = "spread.sock";  // in the run directory

// Between a program's name and the reason why it is not spread.
inline constexpr char kStays[] = "runs on the node that started it: ";

// The text's fields are separated by slashes. So many come before the programs, and an empty one follows
// those if there are masters.
inline constexpr int kFieldsBeforePrograms = 5;
inline constexpr char kBeforeMasters[] = "//";

constexpr bool names_master(std::string_view plan, std::string_view name) {
  bool is_among_masters = false;
  for (int field = 0; !plan.empty(); ++field) {
    size_t size = 0;
    while (size < plan.size() && plan[size] != '/') ++size;
    if (is_among_masters && size != 0 && size == name.size() && plan.starts_with(name)) return true;
    is_among_masters |= field >= kFieldsBeforePrograms && size == 0;
    plan.remove_prefix(size < plan.size() ? size + 1 : size);
  }
  return false;
}

}  // namespace keyspan::spread
