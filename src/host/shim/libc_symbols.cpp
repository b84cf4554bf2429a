// Preloading wins only a search that starts at the program. One that starts at libc, as with Python's ctypes,
// dlsym on libc's handle or RTLD_DEEPBIND, would find libc's own ftok and the rest. So libc's symbol table is
// pointed at the shim's functions too. That waits for the first dlopen, which such a search needs.

#include <dlfcn.h>
#include <gnu/libc-version.h>
#include <link.h>
#include <pthread.h>
#include <sys/mman.h>

#include "shim/agent.h"
#include "shim/foreign_code.h"
#include "shim/kernel.h"
#include "shim/loaded_object.h"
#include "shim/next.h"

namespace keyspan::shim {
namespace {

KS_NEXT(dlopen, void*(const char*, int))
KS_NEXT(dlmopen, void*(Lmid_t, const char*, int))

void redirect_libc() {
  const LoadedObject own(&redirect_libc);
  const LoadedObject libc(&gnu_get_libc_version);
  // The symbols are in libc's first segment, and the names follow them.
  const auto* file = reinterpret_cast<const Elf64_Ehdr*>(libc.base);
  const auto* segment = reinterpret_cast<const Elf64_Phdr*>(libc.base + file->e_phoff);
  while (segment->p_type != PT_LOAD) ++segment;
  const int access = PROT_READ | ((segment->p_flags & PF_X) != 0 ? PROT_EXEC : 0);
  const uintptr_t length = reinterpret_cast<uintptr_t>(libc.names) - libc.base;
  if (marked(SYS_mprotect, libc.base, length, access | PROT_WRITE) != 0)
    return warn("functions that are looked up in libc itself, such as ftok, will act on this machine alone");
  own.for_each_export([&](const Elf64_Sym& replacement) {
    const char* name = own.names + replacement.st_name;
    void* next = nullptr;
    libc.for_each_export(name, [&](Elf64_Sym& symbol) {
      if (next == nullptr) next = dlsym(RTLD_NEXT, name);
      // A library in between may yet look for libc's function, and the shim would call it back for ever.
      if (reinterpret_cast<uintptr_t>(next) == libc.base + symbol.st_value)
        symbol.st_value = own.base + replacement.st_value - libc.base;
    });
  });
  marked(SYS_mprotect, libc.base, length, access);
}

constinit std::atomic<bool> started = false;
constinit std::atomic<bool> has_opened = false;

// Another library's constructor can call dlopen before the shim has found libc's functions.
[[gnu::noinline]] void redirect_when(std::atomic<bool>& condition) {
  static constinit pthread_once_t once = PTHREAD_ONCE_INIT;
  condition = true;
  if (started && has_opened) pthread_once(&once, redirect_libc);
}

__attribute__((constructor)) void start() { redirect_when(started); }

}  // namespace

// These two end in a jump, so that the loader sees the real caller and searches its RUNPATH.
KS_EXPORT void* dlopen(const char* path, int flags) noexcept {
  redirect_when(has_opened);
  note_new_library();
  return next_dlopen.get()(path, flags);
}

KS_EXPORT void* dlmopen(Lmid_t space, const char* path, int flags) noexcept {
  redirect_when(has_opened);
  if (space == LM_ID_NEWLM) {
    warn(
        "dlmopen loads a second libc. System V calls through it work, but its ftok gives keys that other "
        "nodes "
        "do not, and its robust mutexes must stay out of shared memory.");
  }
  return next_dlmopen.get()(space, path, flags);
}

}  // namespace keyspan::shim
