// Preloading wins only a search that starts at the program. One that starts at libc, as with Python's ctypes,
// dlsym on libc's handle or RTLD_DEEPBIND, would find libc's own ftok and the rest. So libc's symbol table is
// pointed at the shim's functions too. That waits for the first dlopen, or another sign of such a search.

#include <dlfcn.h>
#include <gnu/libc-version.h>
#include <link.h>
#include <sys/mman.h>

#include <cstdlib>
#include <string_view>

#include "abi/entry_protocol.h"
#include "shim/loader/loaded_object.h"
#include "shim/memory/foreign_code.h"
#include "shim/runtime/agent.h"
#include "shim/runtime/kernel.h"
#include "shim/runtime/next.h"
#include "shim/runtime/process_lock.h"

namespace keyspan::shim {
namespace {

KS_NEXT(dlopen, void*(const char*, int))
KS_NEXT(dlmopen, void*(Lmid_t, const char*, int))

// Something of libpthread's, which is a library of its own before glibc 2.34, if the program started with it.
constinit const void* in_libpthread = nullptr;

bool set_symbols_writable(const LoadedObject& library, bool writable) {
  // The symbols are in the first segment, and the names follow them.
  const auto* file = reinterpret_cast<const Elf64_Ehdr*>(library.base);
  const auto* segment = reinterpret_cast<const Elf64_Phdr*>(library.base + file->e_phoff);
  while (segment->p_type != PT_LOAD) ++segment;
  const int access =
      PROT_READ | ((segment->p_flags & PF_X) != 0 ? PROT_EXEC : 0) | (writable ? PROT_WRITE : 0);
  return marked(SYS_mprotect, library.base, reinterpret_cast<uintptr_t>(library.names) - library.base,
                access) == 0;
}

void redirect_libc() {
  const LoadedObject own = LoadedObject::around(&redirect_libc);
  const LoadedObject both[] = {LoadedObject::around(&gnu_get_libc_version),
                               LoadedObject::around(in_libpthread)};
  const std::span parts(both, in_libpthread != nullptr && both[0].base != both[1].base ? 2 : 1);
  for (const LoadedObject& part : parts) {
    if (!set_symbols_writable(part, true))
      return warn(
          "functions that are looked up in libc itself, such as ftok, will act on this machine alone");
  }
  own.for_each_export([&](const Elf64_Sym& replacement) {
    const char* name = own.names + replacement.st_name;
    // A library in between may yet look for libc's function, and the shim would call it back for ever.
    const uintptr_t next =
        LoadedObject::around(LoadedObject::find(name, LoadedObject::Among::ThoseAfterTheShim)).base;
    if (next != parts.front().base && next != parts.back().base) return;
    for (const LoadedObject& part : parts) {
      const void* current = part.default_version_of(name);
      part.for_each_export(name, [&](Elf64_Sym& symbol) {
        if (reinterpret_cast<uintptr_t>(current) == part.base + symbol.st_value)
          symbol.st_value = own.base + replacement.st_value - part.base;
      });
    }
  });
  for (const LoadedObject& part : parts) set_symbols_writable(part, false);
}

constinit std::atomic<bool> started = false;
constinit std::atomic<bool> is_needed = false;  // a search may find libc's table

// A library that was linked without libc names no versions, so the loader gave it none of the functions of
// KS_REPLACE_FOR_LIBC. What it has yet to bind will find them in libc's table.
void rebind(const LoadedObject::Import& import, uintptr_t replacement) {
  const void* found = LoadedObject::find(import.name, LoadedObject::Among::All);
  const uintptr_t owner = LoadedObject::around(found).base;
  const auto owns = [&](auto* code) { return code != nullptr && LoadedObject::around(code).base == owner; };
  if (!owns(&gnu_get_libc_version) && !owns(in_libpthread)) return;
  is_needed = true;
  if (*import.slot == reinterpret_cast<uintptr_t>(found)) import.overwrite(&replacement, sizeof(replacement));
}

// Another library's constructor can call dlopen before the shim has found libc's functions.
[[gnu::noinline]] void redirect_when(std::atomic<bool>& condition) {
  static constinit ProcessLock lock;
  static constinit std::atomic<bool> done = false;
  condition = true;
  if (done || !started || !is_needed) return;
  const ProcessLock::Held held(lock);
  if (!done) redirect_libc();
  done = true;
}

// Their dlsym(RTLD_NEXT) does not find the functions of KS_REPLACE_FOR_LIBC, except in libc's table.
bool follows_other_preloads() {
  const char* preloads = getenv("LD_PRELOAD");
  return preloads != nullptr && !std::string_view(preloads).starts_with(warden::kShimPath);
}

__attribute__((constructor)) void start() {
  in_libpthread = LoadedObject::find("_pthread_cleanup_push", LoadedObject::Among::ThoseAfterTheShim);
  LoadedObject::around(&start).for_each_unversioned_import(rebind);
  if (follows_other_preloads()) is_needed = true;
  redirect_when(started);
}

}  // namespace

// These two end in a jump, so that the loader sees the real caller and searches its RUNPATH.
KS_EXPORT void* dlopen(const char* path, int flags) noexcept {
  redirect_when(is_needed);
  note_new_library();
  return next_dlopen.get()(path, flags);
}

KS_EXPORT void* dlmopen(Lmid_t space, const char* path, int flags) noexcept {
  redirect_when(is_needed);
  if (space == LM_ID_NEWLM) {
    warn(
        "dlmopen loads a second libc. System V calls through it work, but its ftok gives keys that other "
        "nodes "
        "do not, and its robust mutexes must stay out of shared memory.");
  }
  return next_dlmopen.get()(space, path, flags);
}

}  // namespace keyspan::shim
