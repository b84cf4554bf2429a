#pragma once

#include <elf.h>

#include <optional>
#include <span>
#include <vector>

#include "shim/memory/foreign_code.h"
#include "tracer/process.h"

namespace keyspan::tracer {

// A mapping of a shared library's code, read from the process that has it.
class Library {
 public:
  // Nothing if `code`, which is one of `all`, is not what an ELF file's headers call code.
  static std::optional<Library> at(pid_t thread, const Mapping& code, std::span<const Mapping> all);

  // The address of a call that is sought, or of code that cannot be read.
  std::optional<uint64_t> find_call(shim::Sought sought) const;

  // Those that have these bytes. None if there is no unwind table to tell where they start.
  std::vector<Code> functions_with(std::string_view bytes) const;

 private:
  // A row of the unwind table. Both are distances from its header.
  struct Function {
    int32_t start;
    int32_t description;
  };

  Library(pid_t thread, const Mapping& code) : thread_(thread), start_(code.start), end_(code.end) {}
  void read_functions(uint64_t header);
  void leave_out_data(uint64_t base, const Elf64_Phdr& dynamic);
  std::pair<uint64_t, uint64_t> function_around(uint64_t address) const;

  pid_t thread_;
  uint64_t start_;
  uint64_t end_;
  uint64_t table_header_ = 0;
  std::vector<Function> functions_;  // in order
};

}  // namespace keyspan::tracer
