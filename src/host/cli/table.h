#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <string>
#include <vector>

namespace keyspan::cli {

// The first few of `count` things, which `list` starts with.
template <class List, class Text>
std::string first_few(const List& list, size_t count, Text text) {
  constexpr size_t kMostNamed = 3;
  std::vector<std::string> words;
  for (size_t i = 0; i < std::min(list.size(), kMostNamed); ++i) words.push_back(text(list[i]));
  const size_t rest = count - words.size();
  return fmt::format("{}{}", fmt::join(words, ", "), rest > 0 ? fmt::format(" and {} more", rest) : "");
}

// Rows of text, printed in aligned columns under their headings.
class Table {
 public:
  using Row = std::vector<std::string>;

  explicit Table(Row headings) : widths_(headings.size()) { add(std::move(headings)); }

  void add(Row row) {
    for (size_t i = 0; i < row.size(); ++i) widths_.at(i) = std::max(widths_.at(i), row[i].size());
    rows_.push_back(std::move(row));
  }

  void print() const {
    for (const Row& row : rows_) {
      std::string line;
      for (size_t i = 0; i < row.size(); ++i) line += fmt::format("{:{}}  ", row[i], widths_[i]);
      fmt::print("{}\n", line.erase(line.find_last_not_of(' ') + 1));
    }
  }

 private:
  std::vector<size_t> widths_;
  std::vector<Row> rows_;
};

}  // namespace keyspan::cli
