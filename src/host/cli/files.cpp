#include "cli/files.h"

#include <elf.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/random.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <fstream>

#include "os/fd.h"

namespace keyspan::cli {

namespace fs = std::filesystem;

fs::path sibling_program(const char* name) {
  return fs::read_symlink("/proc/self/exe").replace_filename(name);
}

std::vector<char*> pointers_to(std::vector<std::string>& words) {
  std::vector<char*> pointers(words.size() + 1);
  std::ranges::transform(words, pointers.begin(), [](std::string& word) { return word.data(); });
  return pointers;
}

bool is_static_program(const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  Elf64_Ehdr header{};
  if (!file.read(reinterpret_cast<char*>(&header), sizeof header) ||
      memcmp(header.e_ident, ELFMAG, SELFMAG) != 0)
    return false;
  file.seekg(static_cast<std::streamoff>(header.e_phoff));
  Elf64_Phdr part{};
  for (int i = 0; i < header.e_phnum && file.read(reinterpret_cast<char*>(&part), sizeof part); ++i) {
    if (part.p_type == PT_INTERP) return false;
  }
  return true;
}

void write_new_key(const fs::path& file) {
  std::array<unsigned char, 32> secret{};
  os::must(getentropy(secret.data(), secret.size()), "cannot get random bytes");
  const std::string text = fmt::format("{:02x}\n", fmt::join(secret, ""));
  const std::string failure = fmt::format("cannot write a new key to {:?}", file.string());
  const os::Fd out(os::must(open(file.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600), failure));
  if (write(out.get(), text.data(), text.size()) != std::ssize(text) || fsync(out.get()) != 0) {
    const int error = errno;
    unlink(file.c_str());
    throw std::system_error(error, std::generic_category(), failure);
  }
}

}  // namespace keyspan::cli
