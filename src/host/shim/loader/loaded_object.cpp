#include "shim/loader/loaded_object.h"

#include <gnu/libc-version.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <string_view>

#include "shim/runtime/kernel.h"

namespace keyspan::shim {
namespace {

constexpr Elf64_Versym kNotDefault = 0x8000;

constinit std::atomic<bool> is_lone_child = false;

// In the loader's order, until `visit` returns true.
template <class Visit>
void for_each_object(Visit visit) {
  dl_iterate_phdr(
      [](dl_phdr_info* object, size_t, void* call) { return int{(*static_cast<Visit*>(call))(*object)}; },
      &visit);
}

std::span<const Elf64_Phdr> parts_of(const dl_phdr_info& object) {
  return {object.dlpi_phdr, object.dlpi_phnum};
}

bool holds(const dl_phdr_info& object, const void* code) {
  const uintptr_t offset = reinterpret_cast<uintptr_t>(code) - object.dlpi_addr;
  return std::ranges::any_of(parts_of(object), [&](const Elf64_Phdr& part) {
    return part.p_type == PT_LOAD && offset - part.p_vaddr < part.p_memsz;
  });
}

bool is_libc(const dl_phdr_info& object) {
  return holds(object, reinterpret_cast<const void*>(&gnu_get_libc_version));
}

const Elf64_Dyn* dynamic_section(const dl_phdr_info& object) {
  const std::span parts = parts_of(object);
  const auto dynamic = std::ranges::find(parts, PT_DYNAMIC, &Elf64_Phdr::p_type);
  return dynamic == parts.end() ? nullptr
                                : reinterpret_cast<const Elf64_Dyn*>(object.dlpi_addr + dynamic->p_vaddr);
}

// The list that debuggers read gives no sizes, but linkers put an object's dynamic section after its code.
const link_map* listed_around(uintptr_t code) {
  const auto dynamic = [](const link_map* object) { return reinterpret_cast<uintptr_t>(object->l_ld); };
  const link_map* next = nullptr;
  for (const link_map* object = _r_debug.r_map; object != nullptr; object = object->l_next) {
    if (dynamic(object) > code && (next == nullptr || dynamic(object) < dynamic(next))) next = object;
  }
  return next != nullptr && next->l_addr <= code ? next : nullptr;
}

// An offset of 0 ends a list.
template <class To>
const To* follow(const void* from, uint32_t offset) {
  return offset == 0 ? nullptr : reinterpret_cast<const To*>(static_cast<const char*>(from) + offset);
}

int protection_at(const dl_phdr_info& object, uintptr_t offset) {
  int protection = 0;
  for (const Elf64_Phdr& part : parts_of(object)) {
    const uintptr_t end = part.p_vaddr + part.p_memsz;
    if (offset / kPageSize < part.p_vaddr / kPageSize || offset >= end) continue;
    if (part.p_type == PT_GNU_RELRO && offset / kPageSize < end / kPageSize) return PROT_READ;
    if (part.p_type == PT_LOAD) {
      protection = PROT_READ | ((part.p_flags & PF_W) != 0 ? PROT_WRITE : 0) |
                   ((part.p_flags & PF_X) != 0 ? PROT_EXEC : 0);
    }
  }
  return protection;
}

}  // namespace

LoadedObject::LoadedObject(const dl_phdr_info& object)
    : LoadedObject(object.dlpi_addr, dynamic_section(object)) {}

LoadedObject::LoadedObject(uintptr_t start, const Elf64_Dyn* dynamic) : base(start) {
  if (dynamic == nullptr) return;
  // The loader has added the base to these, unless the section is read-only.
  const auto address = [&](uintptr_t given) { return given != 0 && given < base ? base + given : given; };
  std::array<uintptr_t, DT_NUM> values{};
  for (const Elf64_Dyn* entry = dynamic; entry->d_tag != DT_NULL; ++entry) {
    const uintptr_t value = entry->d_un.d_val;
    if (entry->d_tag > 0 && entry->d_tag < DT_NUM) values[entry->d_tag] = value;
    if (entry->d_tag == DT_GNU_HASH) table_ = reinterpret_cast<const Table*>(address(value));
    if (entry->d_tag == DT_VERSYM) versions_ = reinterpret_cast<const Elf64_Versym*>(address(value));
    if (entry->d_tag == DT_VERNEED)
      needs_ = reinterpret_cast<const Elf64_Verneed*>(base + value);  // never adjusted
  }
  const auto relocations = [&](size_t start, size_t size) {
    return std::span(reinterpret_cast<const Elf64_Rela*>(address(values[start])),
                     values[size] / sizeof(Elf64_Rela));
  };
  symbols = reinterpret_cast<Elf64_Sym*>(address(values[DT_SYMTAB]));
  names = reinterpret_cast<const char*>(address(values[DT_STRTAB]));
  if (table_ == nullptr && values[DT_HASH] != 0)
    old_table_size_ = reinterpret_cast<const uint32_t*>(address(values[DT_HASH]))[1];
  calls_ = relocations(DT_JMPREL, DT_PLTRELSZ);
  references_ = relocations(DT_RELA, DT_RELASZ);
}

void LoadedObject::set_lone_child(bool is_lone) { is_lone_child = is_lone; }

LoadedObject LoadedObject::around(const void* code) {
  if (is_lone_child) {
    const link_map* object = listed_around(reinterpret_cast<uintptr_t>(code));
    return object != nullptr ? LoadedObject(object->l_addr, object->l_ld) : LoadedObject();
  }
  LoadedObject found;
  for_each_object([&](const dl_phdr_info& object) {
    if (!holds(object, code)) return false;
    found = LoadedObject(object);
    return true;
  });
  return found;
}

LoadedObject LoadedObject::executable() { return {_r_debug.r_map->l_addr, _r_debug.r_map->l_ld}; }

void* LoadedObject::find(const char* name, Among among) {
  void* found = nullptr;
  bool searching = among == Among::All;
  for_each_object([&](const dl_phdr_info& object) {
    if (searching) found = LoadedObject(object).default_version_of(name);
    if (found != nullptr && among == Among::ThoseAfterTheShim && !is_libc(object) &&
        LoadedObject(object).has_own_meaning_for(name))
      found = nullptr;
    searching = searching || holds(object, reinterpret_cast<const void*>(&holds));
    return found != nullptr;
  });
  return found;
}

void LoadedObject::for_each_unversioned_import(void (*visit)(const Import&, uintptr_t exported)) const {
  for_each_object([&](const dl_phdr_info& loaded) {
    const LoadedObject object(loaded);
    for (const std::span relocations : {object.calls_, object.references_}) {
      for (const Elf64_Rela& relocation : relocations) {
        const size_t index = ELF64_R_SYM(relocation.r_info);
        if (index == 0 || object.symbols[index].st_shndx != SHN_UNDEF ||
            (object.versions_ != nullptr && object.versions_[index] > VER_NDX_GLOBAL))
          continue;
        const char* name = object.names + object.symbols[index].st_name;
        for_each_export(name, [&](const Elf64_Sym& exported) {
          visit({.name = name,
                 .slot = reinterpret_cast<uintptr_t*>(object.base + relocation.r_offset),
                 .protection = protection_at(loaded, relocation.r_offset)},
                base + exported.st_value);
        });
      }
    }
    return false;
  });
}

bool LoadedObject::imports_any(std::span<const char* const> wanted) const {
  const auto names_it = [&](const Elf64_Rela& relocation) {
    const Elf64_Sym& symbol = symbols[ELF64_R_SYM(relocation.r_info)];
    return symbol.st_shndx == SHN_UNDEF && symbol.st_name != 0 &&
           std::ranges::any_of(
               wanted, [&](const char* name) { return std::strcmp(names + symbol.st_name, name) == 0; });
  };
  return std::ranges::any_of(calls_, names_it) || std::ranges::any_of(references_, names_it);
}

const char* LoadedObject::needed_version(size_t symbol) const {
  for (const auto* library = versions_ != nullptr ? needs_ : nullptr; library != nullptr;
       library = follow<Elf64_Verneed>(library, library->vn_next)) {
    for (const auto* need = follow<Elf64_Vernaux>(library, library->vn_aux); need != nullptr;
         need = follow<Elf64_Vernaux>(need, need->vna_next)) {
      if (versions_[symbol] == need->vna_other) return names + need->vna_name;
    }
  }
  return "";
}

bool LoadedObject::imports_at(const char* name, const char* version) const {
  const auto names_it = [&](const Elf64_Rela& relocation) {
    const size_t index = ELF64_R_SYM(relocation.r_info);
    return std::strcmp(names + symbols[index].st_name, name) == 0 &&
           std::strcmp(needed_version(index), version) == 0;
  };
  return std::ranges::any_of(calls_, names_it) || std::ranges::any_of(references_, names_it);
}

void LoadedObject::for_each_reference(const char* name, void (*visit)(const Import&, const void*),
                                      const void* context) const {
  for_each_object([&](const dl_phdr_info& loaded) {
    const LoadedObject object(loaded);
    if (object.base == base) return false;
    for (const std::span relocations : {object.calls_, object.references_}) {
      for (const Elf64_Rela& relocation : relocations) {
        const size_t index = ELF64_R_SYM(relocation.r_info);
        if (index == 0 || std::strcmp(object.names + object.symbols[index].st_name, name) != 0 ||
            std::string_view(object.needed_version(index)).starts_with("GLIBC_"))
          continue;
        visit({.name = name,
               .slot = reinterpret_cast<uintptr_t*>(object.base + relocation.r_offset),
               .protection = protection_at(loaded, relocation.r_offset),
               .type = static_cast<uint32_t>(ELF64_R_TYPE(relocation.r_info)),
               .addend = relocation.r_addend},
              context);
      }
    }
    return false;
  });
}

void LoadedObject::for_each_before_libc(void (*visit)(const LoadedObject&)) {
  bool is_after_shim = false;
  for_each_object([&](const dl_phdr_info& object) {
    if (is_libc(object)) return true;
    if (is_after_shim) visit(LoadedObject(object));
    is_after_shim = is_after_shim || holds(object, reinterpret_cast<const void*>(&holds));
    return false;
  });
}

void LoadedObject::Import::overwrite(const void* bytes, size_t size) const {
  const uintptr_t page = reinterpret_cast<uintptr_t>(slot) / kPageSize * kPageSize;
  const size_t length = reinterpret_cast<uintptr_t>(slot) + size - page;
  const bool is_read_only = (protection & PROT_WRITE) == 0;
  if (is_read_only && marked(SYS_mprotect, page, length, protection | PROT_WRITE) != 0) return;
  std::memcpy(slot, bytes, size);
  if (is_read_only) marked(SYS_mprotect, page, length, protection);
}

bool LoadedObject::has_own_meaning_for(const char* name) const {
  if (is_variable(name)) return true;
  constexpr const char* kCommonWords[][2] = {
      {"read", "__read"}, {"write", "__write"}, {"open", "__open"}, {"stat", "__xstat"}, {"mmap", "__mmap"}};
  const auto* word =
      std::ranges::find_if(kCommonWords, [&](const auto& each) { return std::strcmp(each[0], name) == 0; });
  if (word == std::end(kCommonWords)) return false;
  // Beside an munmap it is libc's mmap that is meant, and one of the pair must not run without the other.
  if (std::strcmp(name, "mmap") == 0 && default_version_of("munmap") != nullptr) return false;
  const char* const ways_to_libc[] = {"dlsym", "dlvsym", (*word)[1]};
  // Before glibc 2.34, libpthread has some of them too.
  return default_version_of("_pthread_cleanup_push") == nullptr && !imports_any(ways_to_libc);
}

bool LoadedObject::is_first_after_shim_with(const char* name) const {
  bool is_after_shim = false;
  uintptr_t first = 0;
  for_each_object([&](const dl_phdr_info& object) {
    if (is_after_shim && LoadedObject(object).default_version_of(name) != nullptr) first = object.dlpi_addr;
    is_after_shim = is_after_shim || holds(object, reinterpret_cast<const void*>(&holds));
    return first != 0;
  });
  return first == base;
}

bool LoadedObject::is_variable(const char* name) const {
  bool found = false;
  for_each_export(name,
                  [&](const Elf64_Sym& symbol) { found |= ELF64_ST_TYPE(symbol.st_info) == STT_OBJECT; });
  return found;
}

void* LoadedObject::older_version_of(const char* name) const {
  void* found = nullptr;
  for_each_export(name, [&](const Elf64_Sym& symbol) {
    if (versions_ != nullptr && (versions_[&symbol - symbols] & kNotDefault) != 0)
      found = reinterpret_cast<void*>(base + symbol.st_value);
  });
  return found;
}

uint32_t LoadedObject::gnu_hash(const char* name) {
  uint32_t hash = 5381;
  for (; *name != '\0'; ++name) hash = hash * 33 + static_cast<uint8_t>(*name);
  return hash;
}

void* LoadedObject::default_version_of(const char* name) const {
  void* found = nullptr;
  for_each_export(name, [&](const Elf64_Sym& symbol) {
    if (versions_ != nullptr && (versions_[&symbol - symbols] & kNotDefault) != 0) return;
    found = reinterpret_cast<void*>(base + symbol.st_value);
    if (ELF64_ST_TYPE(symbol.st_info) == STT_GNU_IFUNC) found = reinterpret_cast<void* (*)()>(found)();
  });
  return found;
}

}  // namespace keyspan::shim
