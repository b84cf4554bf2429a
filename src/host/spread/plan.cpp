#include "spread/plan.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

namespace keyspan::spread {
namespace {

using Names = std::vector<std::string>;

constexpr size_t kMostNames = 4096;
constexpr size_t kLongestName = 255;

std::vector<std::string_view> split(std::string_view text, char separator) {
  std::vector<std::string_view> parts;
  for (size_t end = 0; end != text.npos; text.remove_prefix(end + 1)) {
    end = text.find(separator);
    parts.push_back(text.substr(0, end));
  }
  return parts;
}

template <class Number>
bool read_number(std::string_view text, Number& number) {
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc() && end == text.end();
}

// Of what stands between brackets. Empty if it is malformed.
Names expand_ranges(std::string_view ranges) {
  Names numbers;
  for (const std::string_view range : split(ranges, ',')) {
    const std::vector<std::string_view> ends = split(range, '-');
    uint32_t first = 0;
    uint32_t last = 0;
    if (ends.size() > 2 || ends[0].size() > kLongestName || !read_number(ends[0], first) ||
        !read_number(ends.back(), last) || last < first || numbers.size() + (last - first) >= kMostNames)
      return {};
    for (uint64_t number = first; number <= last; ++number)
      numbers.push_back(fmt::format("{:0{}}", number, ends[0].size()));
  }
  return numbers;
}

// Takes one entry from the front of the list. Empty if it is malformed.
Names expand_entry(std::string_view& list) {
  constexpr int kMostParts = 8;
  Names names{""};
  for (int parts = 0; !list.empty() && list[0] != ','; ++parts) {
    const bool is_range = list[0] == '[';
    const size_t end = is_range ? list.find(']') : std::min(list.find_first_of(",[]"), list.size());
    if (end == 0 || end == list.npos || parts == kMostParts) return {};
    const Names tails = is_range ? expand_ranges(list.substr(1, end - 1)) : Names{std::string(list, 0, end)};
    list.remove_prefix(is_range ? end + 1 : end);
    Names longer;
    for (const std::string& name : names) {
      for (const std::string& tail : tails) {
        if (longer.size() == kMostNames || name.size() + tail.size() > kLongestName) return {};
        longer.push_back(name + tail);
      }
    }
    names = std::move(longer);
  }
  return names;
}

}  // namespace

std::string Plan::text() const {
  return fmt::format("{}/{}/{:d}/{}/{}/{}{}{}", job, per_node, loose_files, nodes,
                     fmt::join(outside_files, ","), fmt::join(programs, "/"),
                     masters.empty() ? "" : kBeforeMasters, fmt::join(masters, "/"));
}

std::optional<Plan> Plan::parse(std::string_view text) {
  const std::vector<std::string_view> fields = split(text, '/');
  Plan plan;
  if (fields.size() <= kFieldsBeforePrograms || !read_number(fields[0], plan.job) ||
      !read_number(fields[1], plan.per_node))
    return std::nullopt;
  plan.loose_files = fields[2].starts_with('1');
  plan.nodes = fields[3];
  for (const std::string_view word : split(fields[4], ',')) {
    if (uint64_t inode = 0; read_number(word, inode)) plan.outside_files.push_back(inode);
  }
  const auto gap = std::find(fields.begin() + kFieldsBeforePrograms, fields.end(), "");
  plan.programs = {fields.begin() + kFieldsBeforePrograms, gap};
  plan.masters = {gap, fields.end()};
  std::erase(plan.masters, "");
  return plan;
}

std::optional<Names> expand_host_list(std::string_view list) {
  for (Names all;; list.remove_prefix(1)) {
    const Names names = expand_entry(list);
    if (names.empty() || names[0].empty() || all.size() + names.size() > kMostNames) return std::nullopt;
    all.insert(all.end(), names.begin(), names.end());
    if (list.empty()) return all;
  }
}

}  // namespace keyspan::spread
