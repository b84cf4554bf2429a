#pragma once

#include "os/fd.h"
#include "spread/protocol.h"

namespace keyspan::spread {

// What a process had executed when it became a stand-in. By now the path may lead to something else.
struct Program {
  const char* path;
  os::Fd file;       // of a script, the interpreter
  char** arguments;  // as that file got them
  char** environment;

  // Throws if another node could not run it by its path.
  void describe(Launch& launch) const;

  // Whether it may map a file that it inherits, or take a record lock on one. Libraries are not examined.
  bool may_map_or_lock() const;

  // Returns only if that fails.
  void run_here() const;
};

ProgramId program_id_of(int file);

// Throws unless the file is that program, or looks like another machine's copy of it.
void check_program(int file, const ProgramId& wanted);

}  // namespace keyspan::spread
