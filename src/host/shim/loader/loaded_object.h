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

  // The first definition of a name in the loader's order, or null.
  enum class Among : uint8_t { All, ThoseAfterTheShim };
  static void* find(const char* name, Among among);

  struct Import {
    const char* name;
    uintptr_t* slot;
    int protection;  // of the slot's page
  };
  // What any object imports without a version, by a name that this one exports.
  void for_each_unversioned_import(void (*visit)(const Import&, uintptr_t exported)) const;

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
