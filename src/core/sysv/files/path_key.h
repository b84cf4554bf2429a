#pragma once

// Gives the local files that machines have at one path one ftok key in a key space. The shim runs this, so
// it needs no C++ runtime. See journal/decisions/one-key-for-one-path.md.
//
// A *claim* is a key and the path for which it was first made. Memos hold the claims of paths, files and
// keys. While one machine alone uses a path, its claim is that of the file there, as on Linux. A second
// machine fixes it, and fixes the key's too, so that no file that gets the same inode later has that key.

#include <cerrno>
#include <cstdint>

#include "sysv/files/memo.h"
#include "sysv/files/memo_names.h"
#include "sysv/files/sighting.h"

namespace keyspan::sysv {

inline constexpr uint32_t kFileKeyMask = 0xffffff;  // a key without its project

struct PathKey {
  int error = 0;
  uint32_t key = 0;
  bool has_other_key = false;  // the file was given another, under another name
  bool is_shared = false;      // this machine last gave the key to another file, under another name
  bool record_lost = false;
};

// `Ask` takes a Memo to the cluster, and returns the answer or -errno.
template <class Ask>
class PathKeySearch {
 public:
  PathKeySearch(const Sighting& file, Ask ask) : file_(file), ask_(ask) {}

  // `own_key` is what FileKeys has for the file.
  PathKey run(uint32_t own_key) {
    Memo of_file{.name = digest(Topic::FilesKey, identity()), .author = file_.device, .expendable = 1};
    const uint64_t known = ask(of_file).claim;
    of_file.value = claim_of_path(known, own_key);
    if (of_file.value != known) ask(of_file);
    result_.key = of_file.value & kFileKeyMask;
    result_.has_other_key = known != 0 && (known & kFileKeyMask) != result_.key;
    result_.is_shared = follows_another_file(of_file.value);
    return result_;
  }

 private:
  static constexpr int kMaxTries = 64;

  struct Answer {
    uint64_t claim = 0;
    bool is_fixed = false;
  };

  uint64_t identity() const { return digest(file_.device, file_.inode, file_.born); }
  uint64_t path_name() const { return digest(Topic::PathsKey, file_.path, file_.bound_from); }

  // After an error it asks no more.
  Answer ask(const Memo& memo) {
    const int64_t answer = result_.error == 0 ? ask_(memo) : -result_.error;
    if (answer < 0) return {fail(static_cast<int>(-answer))};
    result_.record_lost |= (answer & Memo::kRecordLost) != 0;
    return {static_cast<uint64_t>(answer & Memo::kValueMask), (answer & Memo::kFixed) != 0};
  }

  uint64_t fail(int error) {
    if (result_.error == 0) result_.error = error;
    return 0;
  }

  // As after `mv a old; touch a` on a fixed path. Either file may come second, so both uses are noted.
  bool follows_another_file(uint64_t claim) {
    constexpr uint64_t kPathBits = (uint64_t{1} << 30) - 1;
    constexpr uint64_t kFileBits = Memo::kValueMask & ~kPathBits;
    Memo use{
        .name = digest(Topic::KeysLastUse, claim, file_.device), .author = file_.device, .expendable = 1};
    const uint64_t last = ask(use).claim;
    use.value = (digest(file_.inode) & kFileBits) | (path_name() & kPathBits);
    const uint64_t change = use.value ^ last;
    if (change != 0) ask(use);
    return last != 0 && (change & kFileBits) != 0 && (change & kPathBits) != 0;
  }

  bool holds_key(uint64_t claim, uint64_t author) {
    return ask({digest(Topic::KeysFile, claim & kFileKeyMask), claim, author}).claim == claim;
  }

  // A file takes a key only from an earlier one with its inode, which must be gone.
  uint64_t new_claim(uint32_t key) {
    for (int tries = 0; tries < kMaxTries; ++tries) {
      const uint64_t claim = (path_name() * (kFileKeyMask + 1) & Memo::kValueMask) | key;
      if (holds_key(claim, digest(file_.device, file_.inode))) return claim;
      key = digest(file_.device, file_.inode, tries) >> 40;
    }
    return fail(ENOSPC);
  }

  uint64_t claim_of_path(uint64_t known, uint32_t own_key) {
    uint64_t name = path_name();
    for (int tries = 0; tries < kMaxTries; ++tries) {
      Answer path = ask({name, known, file_.device});
      if (!path.is_fixed && known == 0) path = ask({name, new_claim(own_key), file_.device});
      if (!path.is_fixed || holds_key(path.claim, Memo::kNobody)) return path.claim;
      // Its key had passed to another file. Every machine finds that, and goes on to the same new name.
      name = digest(name, path.claim);
    }
    return fail(ENOSPC);
  }

  const Sighting& file_;
  Ask ask_;
  PathKey result_;
};

}  // namespace keyspan::sysv
