// libc's functions that give a device number.

#include <fcntl.h>
#include <fts.h>
#include <ftw.h>

#include <utility>

#include "shim/files/devices.h"
#include "shim/proc/absence.h"
#include "shim/runtime/kernel.h"
#include "shim/runtime/next.h"

namespace keyspan::shim {
namespace {

using Visitor = int(const char*, const struct stat*, int, FTW*);
using PlainVisitor = int(const char*, const struct stat*, int);

// Before glibc 2.33, libc has these only as __xstat and its kin.
template <long Number, class... Arguments>
int by_kernel(Arguments... arguments) {
  return to_libc(marked(Number, arguments...));
}

constexpr const char* kLikeStat[] = {"__xstat", "__xstat64"};
constexpr const char* kLikeLstat[] = {"__lxstat", "__lxstat64"};
constexpr const char* kLikeFstat[] = {"__fxstat", "__fxstat64"};
constexpr const char* kLikeFstatat[] = {"__fxstatat", "__fxstatat64"};

KS_NEXT_OF_ALIASES(stat, by_kernel<SYS_stat>, kLikeStat, int(const char*, struct stat*))
KS_NEXT_OF_ALIASES(lstat, by_kernel<SYS_lstat>, kLikeLstat, int(const char*, struct stat*))
KS_NEXT_OF_ALIASES(fstat, by_kernel<SYS_fstat>, kLikeFstat, int(int, struct stat*))
KS_NEXT_OF_ALIASES(fstatat, by_kernel<SYS_newfstatat>, kLikeFstatat, int(int, const char*, struct stat*, int))
KS_NEXT(statx, int(int, const char*, int, unsigned, struct statx*))
KS_NEXT(nftw, int(const char*, Visitor*, int, int))
KS_NEXT(ftw, int(const char*, PlainVisitor*, int))
KS_NEXT(fts_read, FTSENT*(FTS*))

// `call` fills in `file` for the path that it is given.
template <class Status, class Call>
int corrected(FileName name, Status* file, Call call) {
  return on_any_node(name.folder, name.path, [&](const char* path) {
    const int result = call(path);
    if (result == 0) correct({name.folder, path != nullptr ? path : "", name.flags}, *file);
    return result;
  });
}

int stat_path(const char* path, struct stat* file) {
  return corrected({AT_FDCWD, path, 0}, file, [&](const char* name) { return next_stat.get()(name, file); });
}

int stat_link(const char* path, struct stat* file) {
  return corrected({AT_FDCWD, path, AT_SYMLINK_NOFOLLOW}, file,
                   [&](const char* name) { return next_lstat.get()(name, file); });
}

int stat_descriptor(int descriptor, struct stat* file) {
  return corrected({descriptor, "", AT_EMPTY_PATH}, file,
                   [&](const char*) { return next_fstat.get()(descriptor, file); });
}

int stat_at(int folder, const char* path, struct stat* file, int flags) {
  return corrected({folder, path, flags}, file,
                   [&](const char* name) { return next_fstatat.get()(folder, name, file, flags); });
}

struct Walk {
  Visitor* visitor = nullptr;
  PlainVisitor* plain = nullptr;
  int flags = 0;
};

constinit thread_local const Walk* walk = nullptr;

int visit(const char* path, const struct stat* found, int kind, FTW* where) {
  const Walk* own = walk;
  struct stat file = *found;
  const char* reachable = (own->flags & FTW_CHDIR) != 0 ? path + where->base : path;
  if (kind != FTW_NS)
    correct({AT_FDCWD, reachable, (own->flags & FTW_PHYS) != 0 ? AT_SYMLINK_NOFOLLOW : 0}, file);
  const int result =
      own->plain != nullptr ? own->plain(path, &file, kind) : own->visitor(path, &file, kind, where);
  walk = own;  // the visitor may have walked another tree
  return result;
}

int visit_plainly(const char* path, const struct stat* found, int kind) {
  return visit(path, found, kind, nullptr);
}

}  // namespace

KS_TWINS(int, stat, stat64, const char* path, struct stat* file) { return stat_path(path, file); }

KS_TWINS(int, lstat, lstat64, const char* path, struct stat* file) { return stat_link(path, file); }

KS_TWINS(int, fstat, fstat64, int descriptor, struct stat* file) { return stat_descriptor(descriptor, file); }

KS_TWINS(int, fstatat, fstatat64, int folder, const char* path, struct stat* file, int flags) {
  return stat_at(folder, path, file, flags);
}

KS_REPLACE(int, statx, int folder, const char* path, int flags, unsigned mask, struct statx* file) {
  return corrected({folder, path, flags}, file,
                   [&](const char* name) { return next_statx.get()(folder, name, flags, mask, file); });
}

// What programs built before glibc 2.33 call. x86-64 has versions 0 and 1 of the structure, which are the
// same.

KS_TWINS(int, __xstat, __xstat64, unsigned version, const char* path, struct stat* file) {
  return version > 1 ? to_libc(-EINVAL) : stat_path(path, file);
}

KS_TWINS(int, __lxstat, __lxstat64, unsigned version, const char* path, struct stat* file) {
  if (version > 1) return to_libc(-EINVAL);
  return stat_link(path, file);
}

KS_TWINS(int, __fxstat, __fxstat64, unsigned version, int descriptor, struct stat* file) {
  if (version > 1) return to_libc(-EINVAL);
  return stat_descriptor(descriptor, file);
}

KS_TWINS(int, __fxstatat, __fxstatat64, unsigned version, int folder, const char* path, struct stat* file,
         int flags) {
  if (version > 1) return to_libc(-EINVAL);
  return stat_at(folder, path, file, flags);
}

// These call stat from inside libc, and pass on what it gave.

KS_TWINS(int, nftw, nftw64, const char* root, Visitor* visitor, int descriptors, int flags) {
  const Walk own{.visitor = visitor, .flags = flags};
  walk = &own;
  return next_nftw.get()(root, visit, descriptors,
                         flags);  // NOLINT(*StackAddressEscape): used only meanwhile
}

KS_TWINS(int, ftw, ftw64, const char* root, PlainVisitor* visitor, int descriptors) {
  const Walk own{.plain = visitor};
  walk = &own;
  return next_ftw.get()(root, visit_plainly, descriptors);  // NOLINT(*StackAddressEscape): as above
}

// libc compares only fts_dev, which stays the kernel's. A directory comes again as FTS_DP, FTS_DNR or
// FTS_ERR.
KS_TWINS(FTSENT*, fts_read, fts64_read, FTS* tree) {
  FTSENT* entry = next_fts_read.get()(tree);
  if (entry == nullptr || (tree->fts_options & FTS_NOSTAT) != 0) return entry;
  const int kind = entry->fts_info;
  if (kind == FTS_DP || kind == FTS_DNR || kind == FTS_ERR || kind == FTS_NS || kind == FTS_NSOK)
    return entry;
  correct({AT_FDCWD, entry->fts_accpath, kind == FTS_SL || kind == FTS_SLNONE ? AT_SYMLINK_NOFOLLOW : 0},
          *entry->fts_statp);
  return entry;
}

}  // namespace keyspan::shim
