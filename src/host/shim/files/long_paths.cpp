#include "shim/files/long_paths.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <cstring>
#include <utility>

#include "shim/runtime/kernel.h"
#include "shim/runtime/numbered_path.h"

namespace keyspan::shim {
namespace {

using devices::PathHash;
using Buffer = char[PATH_MAX];

// Once a step has failed, all later ones do.
class Folder {
 public:
  Folder(long from, const char* path, int flags = O_PATH)
      : descriptor_(raw(SYS_openat, from, path, flags | O_DIRECTORY | O_CLOEXEC)) {}
  Folder(const Folder&) = delete;
  ~Folder() {
    if (is_open()) raw(SYS_close, descriptor_);
  }

  bool is_open() const { return descriptor_ >= 0; }
  long get() const { return is_open() ? descriptor_ : -1; }

  void enter(const char* path) {
    Folder next(get(), path);
    std::swap(descriptor_, next.descriptor_);
  }

  // These two give nothing if they fail.
  std::string_view path(Buffer& buffer) const {
    const long size =
        marked(SYS_readlink, NumberedPath("/proc/thread-self/fd/", get(), "").text, buffer, sizeof(buffer));
    return failed(size) ? std::string_view() : std::string_view(buffer, size);
  }

  std::string_view name(Buffer& buffer) const {
    struct stat own{};
    marked(SYS_fstat, get(), &own);
    const Folder parent(get(), "..", O_RDONLY);
    for (long size = 0; (size = raw(SYS_getdents64, parent.get(), buffer, sizeof(buffer))) > 0;) {
      decltype(dirent64::d_reclen) length = 0;
      for (const char* entry = buffer; entry < buffer + size; entry += length) {
        std::memcpy(&length, entry + offsetof(dirent64, d_reclen), sizeof(length));
        const char* name = entry + offsetof(dirent64, d_name);
        struct stat other{};
        if (marked(SYS_newfstatat, parent.get(), name, &other, AT_SYMLINK_NOFOLLOW) == 0 &&
            other.st_ino == own.st_ino && other.st_dev == own.st_dev)
          return name;
      }
    }
    return {};
  }

 private:
  long descriptor_;
};

// Goes to the folder that a path names, and leaves `leaf` empty, or else to the one that has its file.
bool go_to(Folder& folder, const char* given, Buffer& buffer, char (&leaf)[NAME_MAX + 1]) {
  constexpr int kMostLinks = 40;
  size_t size = std::strlen(given);
  if (size >= sizeof(buffer)) return false;
  std::memcpy(buffer, given, size + 1);
  for (int links = 0; links <= kMostLinks; ++links) {
    if (Folder(folder.get(), buffer).is_open()) {
      folder.enter(buffer);
      leaf[0] = '\0';
      return true;
    }
    const size_t start = std::string_view(buffer, size).rfind('/') + 1;
    if (size - start > NAME_MAX) return false;
    std::memcpy(leaf, buffer + start, size - start + 1);
    buffer[start] = '\0';
    if (start != 0) folder.enter(buffer);
    const long target = marked(SYS_readlinkat, folder.get(), leaf, buffer, sizeof(buffer) - 1);
    if (failed(target)) return target == -EINVAL;
    size = target;
    buffer[size] = '\0';
  }
  return false;
}

}  // namespace

// The kernel names the nearest folder whose path fits. Each one below that is looked up in its parent.
std::optional<PathHash> hash_long_path(const char* given, Buffer& buffer) {
  char leaf[NAME_MAX + 1];
  Folder folder(AT_FDCWD, ".");
  if (Folder(AT_FDCWD, "/").path(buffer).empty() || !go_to(folder, given, buffer, leaf)) return std::nullopt;
  PathHash hash;
  size_t levels = 0;
  for (Folder above(folder.get(), ".");; above.enter(".."), ++levels) {
    if (!above.is_open()) return std::nullopt;
    const std::string_view path = above.path(buffer);
    hash.add(path);
    if (!path.empty()) break;
  }
  while (levels-- != 0) {
    Folder above(folder.get(), ".");
    for (size_t level = 0; level < levels; ++level) above.enter("..");
    const std::string_view name = above.name(buffer);
    if (name.empty()) return std::nullopt;
    hash.add(name);
  }
  return hash.add(leaf);
}

}  // namespace keyspan::shim
