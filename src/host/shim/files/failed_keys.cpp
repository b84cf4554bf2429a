#include "shim/files/failed_keys.h"

#include <algorithm>
#include <atomic>
#include <cstring>

#include "abi/path_hash.h"
#include "shim/files/sightings.h"
#include "shim/runtime/agent.h"

namespace keyspan::shim {
namespace {

// A path stays after its review, so that a program that polls asks all nodes only once.
struct MissingFile {
  std::atomic<uint64_t> hash;  // set last
  std::atomic<bool> needs_review;
  char real_path[PATH_MAX];
};

constinit MissingFile missing_files[8] = {};
constinit std::atomic<uint32_t> files_noted = 0;
constinit std::atomic<bool> has_keyless_file = false;

}  // namespace

[[gnu::noinline]] void note_missing_file(const char* path) {
  char buffer[PATH_MAX];
  const std::string_view real = follow_path(path, buffer);
  const uint64_t hash = devices::PathHash().add(real).whole() | 1;
  if (std::ranges::any_of(missing_files, [&](const MissingFile& file) { return file.hash == hash; })) return;
  MissingFile& file = missing_files[files_noted++ % std::size(missing_files)];
  *std::ranges::copy(real, file.real_path).out = '\0';
  file.needs_review = true;
  file.hash = hash;
}

void note_keyless_file() { has_keyless_file = true; }

void review_failed_key() {
  if (has_keyless_file)
    die("the key -1 is refused: it comes from an ftok that failed for the reason above, and not on every "
        "machine");
  for (MissingFile& file : missing_files) {
    if (!file.needs_review) continue;
    if (is_on_node(file.real_path, kAnyOtherNode)) {
      die("the key -1 is refused: it comes from an ftok that failed, since only other machines have its "
          "file. "
          "Make that on every machine, or use a shared file system: ",
          file.real_path);
    }
    file.needs_review = false;
  }
}

}  // namespace keyspan::shim
