// A recorded run, and what the checks find in it.
#pragma once

#include <filesystem>
#include <istream>
#include <map>
#include <string>
#include <vector>

#include "history/checker/faults.h"
#include "history/record.h"

namespace history {

struct Process {
  Header header;
  std::vector<Record> records;

  bool finished() const { return header.finished != 0; }
  Nanos last_sign_of_life() const;
};

struct Assumptions {
  Nanos skew = 20'000;              // the most that two clocks differ
  Nanos save_within = kSecond;      // a page left alone this long, with no fault, is saved
  Nanos wake_within = 5 * kSecond;  // a sleeper that could go on this long, with no fault, has woken
  bool strict_saves = true;         // a release saves its whole node's pages
};

struct History {
  Plan plan;
  std::vector<Process> processes;
  Faults faults;
  Assumptions assumed;
};

// Reads every *.history file in and below the folders. Throws if one is damaged or from another run.
void read_processes(const std::vector<std::filesystem::path>& folders, History& history);

// Each line is `NODE MILLISECONDS`: how far that node's clock was ahead. Throws unless every node has one.
void subtract_offsets(std::istream& offsets, History& history);

std::string describe(const Process& process);
std::string describe(const Process& process, const Record& record);
const char* name_of(Kind kind);

// Counts the violations of each rule, and keeps the first few.
class Findings {
 public:
  struct Rule {
    size_t count = 0;
    std::vector<std::string> examples;
  };

  void add(const std::string& rule, std::string evidence) {
    Rule& found = rules_[rule];
    if (++found.count <= kExamples) found.examples.push_back(std::move(evidence));
  }
  const std::map<std::string, Rule>& rules() const { return rules_; }

 private:
  static constexpr size_t kExamples = 4;
  std::map<std::string, Rule> rules_;
};

}  // namespace history
