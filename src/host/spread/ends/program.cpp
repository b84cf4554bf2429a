#include "spread/ends/program.h"

#include <elf.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstring>
#include <fstream>

#include "os/proc.h"
#include "shim/runtime/kernel.h"
#include "shim/runtime/questions.h"
#include "spread/channel.h"
#include "spread/ends/parts.h"

namespace keyspan::spread {
namespace {

std::string join(char** words) {
  std::string text;
  for (; *words != nullptr; ++words) text.append(*words) += '\0';
  return text;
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

// Empty if the file has no such part.
template <class Item>
std::vector<Item> read_items(const os::Fd& file, uint64_t offset, uint64_t count) {
  std::vector<Item> items(std::min<uint64_t>(count, 16 << 20));
  const size_t size = count * sizeof(Item);
  if (items.size() != count || std::cmp_not_equal(pread(file.get(), items.data(), size, offset), size))
    items.clear();
  return items;
}

// The table of names of an executable's dynamic symbols. Empty if it has none, or no loader.
std::vector<char> dynamic_names(const os::Fd& file) {
  const auto header = read_items<Elf64_Ehdr>(file, 0, 1);
  if (header.empty()) return {};
  const auto segments = read_items<Elf64_Phdr>(file, header[0].e_phoff, header[0].e_phnum);
  const auto sections = read_items<Elf64_Shdr>(file, header[0].e_shoff, header[0].e_shnum);
  const auto symbols = std::ranges::find(sections, SHT_DYNSYM, &Elf64_Shdr::sh_type);
  if (std::ranges::count(segments, PT_INTERP, &Elf64_Phdr::p_type) == 0 || symbols == sections.end() ||
      symbols->sh_link >= sections.size())
    return {};
  return read_items<char>(file, sections[symbols->sh_link].sh_offset, sections[symbols->sh_link].sh_size);
}

}  // namespace

// A name may be stored as the end of a longer one.
bool Program::may_map_or_lock() const {
  const std::vector<char> table = dynamic_names(os::open_proc(getpid(), "fd/" + std::to_string(file.get())));
  const auto has = [names = std::string_view(table.data(), table.size())](const std::string& name) {
    return names.find(name + '\0') != names.npos || names.find(name + "64" + '\0') != names.npos;
  };
  return table.empty() || script_arguments(*this) != nullptr || has("mmap") || has("lockf") || has("fcntl");
}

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

ProgramId program_id_of(int file) {
  const struct stat status = status_of(file);
  return {id_of(file), status.st_size, status.st_mtim.tv_sec, status.st_mtim.tv_nsec};
}

void check_program(int file, const ProgramId& wanted) {
  const ProgramId found = program_id_of(file);
  const bool is_copy = found.file.file_system != wanted.file.file_system && found.size == wanted.size &&
                       found.seconds == wanted.seconds;
  if (found != wanted && !is_copy)
    throw std::runtime_error("the program has been replaced, or has another size or time of change");
}

}  // namespace keyspan::spread
