#include "cli/spread/program.h"

#include <sys/stat.h>

#include <cstring>
#include <fstream>

#include "cli/spread/parts.h"
#include "os/proc.h"
#include "shim/runtime/kernel.h"
#include "shim/runtime/questions.h"
#include "spread/channel.h"

namespace keyspan::spread {
namespace {

std::string join(char** words) {
  std::string text;
  for (; *words != nullptr; ++words) text.append(*words) += '\0';
  return text;
}

ProgramId program_id_of(int file) {
  const struct stat status = status_of(file);
  return {id_of(file), status.st_size, status.st_mtim.tv_sec, status.st_mtim.tv_nsec};
}

bool is_at_its_path(const Program& program) {
  const struct stat own = status_of(program.file.get());
  struct stat found{};
  return shim::marked(SYS_stat, program.path, &found) == 0 && found.st_dev == own.st_dev &&
         found.st_ino == own.st_ino;
}

// The kernel has put a script's interpreter in front of its path, and will do so again. Null for no script.
char** script_arguments(const Program& program) {
  std::array<char, 2> start{};
  std::ifstream(program.path).read(start.data(), start.size());
  if (start != std::array{'#', '!'}) return nullptr;
  for (char** word = program.arguments + 1; *word != nullptr; ++word) {
    if (strcmp(*word, program.path) == 0) return word;
  }
  return nullptr;
}

}  // namespace

void Program::describe(Launch& launch) const {
  char** const scripts = script_arguments(*this);
  launch.is_script = scripts != nullptr;
  if (!launch.is_script && !is_at_its_path(*this))
    throw std::runtime_error("the file that it runs is not at that path");
  launch.program_id = launch.is_script ? program_id_of(os::Fd(open(path, O_PATH | O_CLOEXEC)).get())
                                       : program_id_of(file.get());
  launch.arguments = join(launch.is_script ? scripts : arguments);
  launch.environment = join(environment);
  if (launch.arguments.size() + launch.environment.size() > Channel::kLargestMessage / 2)
    throw std::runtime_error("its arguments and environment are too large");
}

// Only an exec by the path gives the process its name and AT_EXECFN.
void Program::run_here() const {
  if (char** const scripts = script_arguments(*this)) execve(path, scripts, environment);
  const os::Fd readable = os::open_proc(getpid(), "fd/" + std::to_string(file.get()));
  shim::ask_tracer(shim::Question::KeepProgram, readable.get());
  if (is_at_its_path(*this)) execve(path, arguments, environment);
  fexecve(file.get(), arguments, environment);
}

void check_program(int file, const ProgramId& wanted) {
  const ProgramId found = program_id_of(file);
  const bool is_copy = found.file.file_system != wanted.file.file_system && found.size == wanted.size &&
                       found.seconds == wanted.seconds;
  if (found != wanted && !is_copy)
    throw std::runtime_error("the program has been replaced, or has another size or time of change");
}

}  // namespace keyspan::spread
