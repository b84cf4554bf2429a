// A library may have a routine or variable of its own that is called `read` or `stat`. The loader gives its
// users the shim's function, which cannot have libc's version, since dlsym must find it. So they are bound
// again here.

#include "shim/loader/loaded_object.h"

namespace keyspan::shim {
namespace {

struct Definition {
  uintptr_t address;
  size_t size;
  bool is_hidden;  // by the executable's, which all references have found
};

void give_back(const LoadedObject::Import& reference, const void* context) {
  const auto& own = *static_cast<const Definition*>(context);
  if (reference.type == R_X86_64_COPY)
    return reference.overwrite(reinterpret_cast<void*>(own.address), own.size);
  const uintptr_t address = own.address + reference.addend;
  const bool is_address = reference.type == R_X86_64_JUMP_SLOT || reference.type == R_X86_64_GLOB_DAT ||
                          reference.type == R_X86_64_64;
  if (is_address && !own.is_hidden) reference.overwrite(&address, sizeof(address));
}

void give_back_names(const LoadedObject& library) {
  const LoadedObject shim = LoadedObject::around(&give_back_names);
  shim.for_each_export([&](const Elf64_Sym& replacement) {
    const char* name = shim.names + replacement.st_name;
    library.for_each_export(name, [&](const Elf64_Sym& symbol) {
      const void* taken = shim.default_version_of(name);
      if (taken == nullptr || !library.has_own_meaning_for(name) || !library.is_first_after_shim_with(name))
        return;
      const Definition own{library.base + symbol.st_value, symbol.st_size,
                           LoadedObject::find(name, LoadedObject::Among::All) != taken};
      shim.for_each_reference(name, give_back, &own);
    });
  });
}

__attribute__((constructor)) void give_back_all_names() {
  LoadedObject::for_each_before_libc(give_back_names);
}

}  // namespace
}  // namespace keyspan::shim
