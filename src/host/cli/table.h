#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <string>
#include <vector>

namespace keyspan::cli {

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
