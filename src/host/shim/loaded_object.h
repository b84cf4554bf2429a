#pragma once

#include <dlfcn.h>
#include <link.h>

#include <algorithm>
#include <cstring>
#include <span>

namespace keyspan::shim {

// The dynamic symbols of the executable or of a library.
class LoadedObject {
 public:
  // The one that has this code. It has no symbols if the code is generated.
  template <class Code>
  explicit LoadedObject(Code* inside) {
    Dl_info info{};
    void* object = nullptr;
    if (dladdr1(reinterpret_cast<void*>(inside), &info, &object, RTLD_DL_LINKMAP) != 0)
      read(*static_cast<const link_map*>(object));
  }

  static LoadedObject executable() { return LoadedObject(_r_debug.r_map->l_ld); }

  bool imports(const char* name) const {
    const auto names_it = [&](const Elf64_Rela& relocation) {
      const Elf64_Sym& symbol = symbols[ELF64_R_SYM(relocation.r_info)];
      return symbol.st_shndx == SHN_UNDEF && std::strcmp(names + symbol.st_name, name) == 0;
    };
    return std::ranges::any_of(calls_, names_it) || std::ranges::any_of(references_, names_it);
  }

  // Exports are found through the GNU hash table.
  template <class Visit>
  void for_each_export(Visit visit) const {
    for (uint32_t bucket = 0; table_ != nullptr && bucket < table_->buckets; ++bucket) walk(bucket, visit);
  }

  // Every version of a name.
  template <class Visit>
  void for_each_export(const char* name, Visit visit) const {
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

  void read(const link_map& object) {
    const auto value = [&](Elf64_Sxword tag) -> uintptr_t {
      const Elf64_Dyn* entry = object.l_ld;
      while (entry->d_tag != tag && entry->d_tag != DT_NULL) ++entry;
      return entry->d_tag == tag ? entry->d_un.d_val : 0;
    };
    // The loader adds the base to these, unless the section is read-only.
    const auto address = [&](Elf64_Sxword tag) {
      const uintptr_t given = value(tag);
      return given != 0 && given < base ? base + given : given;
    };
    const auto relocations = [&](Elf64_Sxword start, Elf64_Sxword size) {
      return std::span(reinterpret_cast<const Elf64_Rela*>(address(start)), value(size) / sizeof(Elf64_Rela));
    };
    base = object.l_addr;
    symbols = reinterpret_cast<Elf64_Sym*>(address(DT_SYMTAB));
    names = reinterpret_cast<const char*>(address(DT_STRTAB));
    table_ = reinterpret_cast<const Table*>(address(DT_GNU_HASH));
    calls_ = relocations(DT_JMPREL, DT_PLTRELSZ);
    references_ = relocations(DT_RELA, DT_RELASZ);
  }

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
  std::span<const Elf64_Rela> calls_;
  std::span<const Elf64_Rela> references_;
};

}  // namespace keyspan::shim
