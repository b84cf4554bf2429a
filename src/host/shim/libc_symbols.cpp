// Preloading wins only a search that starts at the program. One that starts at libc, as with Python's ctypes,
// dlsym on libc's handle or RTLD_DEEPBIND, would find libc's own ftok and the rest. So libc's symbol table is
// pointed at the shim's functions too. That waits for the first dlopen, which such a search needs.

#include <dlfcn.h>
#include <gnu/libc-version.h>
#include <link.h>
#include <pthread.h>
#include <sys/mman.h>

#include <cstring>

#include "shim/agent.h"
#include "shim/foreign_code.h"
#include "shim/kernel.h"
#include "shim/next.h"

namespace keyspan::shim {
namespace {

KS_NEXT(dlopen, void*(const char*, int))
KS_NEXT(dlmopen, void*(Lmid_t, const char*, int))

// What a loaded library exports, through its GNU hash table.
class Exports {
 public:
  template <class Function>
  explicit Exports(Function* inside) {
    dl_find_object found{};
    if (_dl_find_object(reinterpret_cast<void*>(inside), &found) != 0) return;
    base = found.dlfo_link_map->l_addr;
    for (const Elf64_Dyn* entry = found.dlfo_link_map->l_ld; entry->d_tag != DT_NULL; ++entry) {
      if (entry->d_tag == DT_SYMTAB) symbols = reinterpret_cast<Elf64_Sym*>(entry->d_un.d_ptr);
      if (entry->d_tag == DT_STRTAB) names = reinterpret_cast<const char*>(entry->d_un.d_ptr);
      if (entry->d_tag == DT_GNU_HASH) table_ = reinterpret_cast<const Table*>(entry->d_un.d_ptr);
    }
  }

  template <class Visit>
  void for_each(Visit visit) const {
    for (uint32_t bucket = 0; table_ != nullptr && bucket < table_->buckets; ++bucket) walk(bucket, visit);
  }

  // Every version of a name.
  template <class Visit>
  void for_each(const char* name, Visit visit) const {
    uint32_t hash = 5381;
    for (const char* letter = name; *letter != '\0'; ++letter)
      hash = hash * 33 + static_cast<uint8_t>(*letter);
    if (table_ == nullptr) return;
    walk(hash % table_->buckets, [&](Elf64_Sym& symbol) {
      if (std::strcmp(names + symbol.st_name, name) == 0) visit(symbol);
    });
  }

  uintptr_t base = 0;
  Elf64_Sym* symbols = nullptr;
  const char* names = nullptr;

 private:
  struct Table {  // followed by a filter, the buckets and the chains
    uint32_t buckets;
    uint32_t first_symbol;
    uint32_t filter_words;
    uint32_t filter_shift;
  };

  template <class Visit>
  void walk(uint32_t bucket, Visit visit) const {
    const uint32_t* buckets =
        reinterpret_cast<const uint32_t*>(table_ + 1) + size_t{2} * table_->filter_words;
    const uint32_t* chains = buckets + table_->buckets;
    for (uint32_t index = buckets[bucket]; index != 0; ++index) {
      visit(symbols[index]);
      if ((chains[index - table_->first_symbol] & 1) != 0) return;
    }
  }

  const Table* table_ = nullptr;
};

void redirect_libc() {
  const Exports own(&redirect_libc);
  const Exports libc(&gnu_get_libc_version);
  // The symbols are in libc's first segment, and the names follow them.
  const auto* file = reinterpret_cast<const Elf64_Ehdr*>(libc.base);
  const auto* segment = reinterpret_cast<const Elf64_Phdr*>(libc.base + file->e_phoff);
  while (segment->p_type != PT_LOAD) ++segment;
  const int access = PROT_READ | ((segment->p_flags & PF_X) != 0 ? PROT_EXEC : 0);
  const uintptr_t length = reinterpret_cast<uintptr_t>(libc.names) - libc.base;
  if (marked(SYS_mprotect, libc.base, length, access | PROT_WRITE) != 0)
    return warn("functions that are looked up in libc itself, such as ftok, will act on this machine alone");
  own.for_each([&](const Elf64_Sym& replacement) {
    const char* name = own.names + replacement.st_name;
    void* next = nullptr;
    libc.for_each(name, [&](Elf64_Sym& symbol) {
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
