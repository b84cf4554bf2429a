#pragma once

#include <link.h>

#include <cstdint>
#include <cstring>
#include <span>

namespace keyspan::shim {

// The dynamic symbols of the executable or of a library. It does without dlsym and dladdr, which before glibc
// 2.34 are in a library that a program need not have.
class LoadedObject {
 public:
  // The one that has this code. It has no symbols if the code is generated.
  static LoadedObject around(const void* code);
  template <class Function>
  static LoadedObject around(Function* function) {
    return around(reinterpret_cast<const void*>(function));
  }
  static LoadedObject executable();

  // Whether this is the only thread of a threaded program's child. Another may have held the loader's lock at
  // the fork, so around() then does without it.
  static void set_lone_child(bool is_lone);

  // The first definition of a name in the loader's order, or null. After the shim, one with a meaning of its
  // own is passed over.
  enum class Among : uint8_t { All, ThoseAfterTheShim };
  static void* find(const char* name, Among among);

  struct Import {
    const char* name;
    uintptr_t* slot;
    int protection;     // of the slot's page
    uint32_t type = 0;  // of the relocation
    int64_t addend = 0;

    void overwrite(const void* bytes, size_t size) const;
  };
  // What any object imports without a version, by a name that this one exports.
  void for_each_unversioned_import(void (*visit)(const Import&, uintptr_t exported)) const;

  // Every object's references by this name, except this one's own and those that ask for a version of libc's.
  void for_each_reference(const char* name, void (*visit)(const Import&, const void* context),
                          const void* context) const;

  // Those between the shim and libc in the loader's order, whose definitions would win without the shim.
  static void for_each_before_libc(void (*visit)(const LoadedObject&));

  // For a name of libc's that this library defines: whether that is a variable, or a routine that is called
  // by a common word and has no way to reach libc's. Anything else is taken for a wrapper of libc's function.
  bool has_own_meaning_for(const char* name) const;

  bool is_first_after_shim_with(const char* name) const;

  bool imports(const char* name) const { return imports_any({&name, 1}); }
  bool imports_any(std::span<const char* const> wanted) const;
  bool imports_at(const char* name, const char* version) const;
  void* default_version_of(const char* name) const;
  void* older_version_of(const char* name) const;

  // Needs a GNU hash table.
  template <class Visit>
  void for_each_export(Visit visit) const {
    for (uint32_t bucket = 0; table_ != nullptr && bucket < table_->buckets; ++bucket) walk(bucket, visit);
  }

  // Every version of a name.
  template <class Visit>
  void for_each_export(const char* name, Visit visit) const {
    const auto if_named = [&](Elf64_Sym& symbol) {
      if (symbol.st_shndx != SHN_UNDEF && std::strcmp(names + symbol.st_name, name) == 0) visit(symbol);
    };
    if (table_ != nullptr) return walk(gnu_hash(name) % table_->buckets, if_named);
    for (Elf64_Sym& symbol : std::span(symbols, old_table_size_)) if_named(symbol);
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

  LoadedObject() = default;
  explicit LoadedObject(const dl_phdr_info& object);
  LoadedObject(uintptr_t start, const Elf64_Dyn* dynamic);

  static uint32_t gnu_hash(const char* name);
  bool is_variable(const char* name) const;
  const char* needed_version(size_t symbol) const;  // "" if it names none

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
  uint32_t old_table_size_ = 0;  // in symbols
  const Elf64_Versym* versions_ = nullptr;
  const Elf64_Verneed* needs_ = nullptr;
  std::span<const Elf64_Rela> calls_;
  std::span<const Elf64_Rela> references_;
};

}  // namespace keyspan::shim
