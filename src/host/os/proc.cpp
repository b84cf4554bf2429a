#include "os/proc.h"

#include <dirent.h>
#include <elf.h>
#include <fmt/format.h>

#include <array>
#include <cstring>
#include <memory>

namespace keyspan::os {

Fd open_proc(pid_t thread, std::string_view name, int access) {
  return Fd(open(fmt::format("/proc/{}/{}", thread, name).c_str(), access | O_CLOEXEC));
}

std::string read_proc(pid_t thread, std::string_view name) {
  const Fd file = open_proc(thread, name);
  std::string text;
  std::array<char, 4096> block;
  for (ssize_t size = 0; (size = read(file.get(), block.data(), block.size())) > 0;) {
    text.append(block.data(), size);
  }
  return text;
}

std::vector<pid_t> ids_in(int base, const char* path) {
  std::vector<pid_t> found;
  const std::unique_ptr<DIR, int (*)(DIR*)> folder(
      fdopendir(openat(base, path, O_RDONLY | O_DIRECTORY | O_CLOEXEC)), closedir);
  while (const dirent* entry = folder ? readdir(folder.get()) : nullptr) {
    if (const pid_t id = atoi(entry->d_name); id > 0) found.push_back(id);
  }
  return found;
}

std::vector<pid_t> threads_of(pid_t thread) {
  return ids_in(AT_FDCWD, fmt::format("/proc/{}/task", thread).c_str());
}

int flags_of(pid_t thread, int descriptor) {
  const std::string info = read_proc(thread, "fdinfo/" + std::to_string(descriptor));
  constexpr std::string_view kLabel = "flags:";
  const size_t label = info.find(kLabel);
  return label == std::string::npos ? 0
                                    : static_cast<int>(std::strtol(&info[label + kLabel.size()], nullptr, 8));
}

bool is_direct(pid_t thread, int descriptor) { return (flags_of(thread, descriptor) & O_DIRECT) != 0; }

std::optional<uint64_t> auxiliary_value(pid_t thread, uint64_t type) {
  const std::string vector = read_proc(thread, "auxv");
  for (size_t at = 0; at + sizeof(Elf64_auxv_t) <= vector.size(); at += sizeof(Elf64_auxv_t)) {
    Elf64_auxv_t entry;
    std::memcpy(&entry, vector.data() + at, sizeof(entry));
    if (entry.a_type == type) return entry.a_un.a_val;
  }
  return std::nullopt;
}

}  // namespace keyspan::os
