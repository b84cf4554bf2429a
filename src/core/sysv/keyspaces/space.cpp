#include "sysv/keyspaces/space.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>

namespace keyspan::sysv {

bool is_space_name(std::string_view name) {
  const auto is_allowed = [](char letter) {
    return absl::ascii_isalnum(letter) || std::string_view("_.:-").find(letter) != std::string_view::npos;
  };
  return !name.empty() && name.size() <= kMaxSpaceName && absl::ascii_isalnum(name[0]) &&
         std::ranges::all_of(name, is_allowed);
}

std::string bad_name_text(std::string_view name) {
  return fmt::format(
      "{:?} is no name for a space: use up to {} letters, digits and _.:-, from a letter or digit",
      name.substr(0, 2 * kMaxSpaceName), kMaxSpaceName);
}

}  // namespace keyspan::sysv
