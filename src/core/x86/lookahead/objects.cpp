#include "x86/lookahead/objects.h"

#include <cstring>
#include <utility>

namespace keyspan::x86::ahead {

namespace {

Import import_named(std::string_view library, std::string_view name) {
  const auto among = [](std::string_view word, std::string_view list) {
    return list.find(" " + std::string(word) + " ") != std::string_view::npos;
  };
  if (among(name,
            " semop semtimedop semctl semget msgsnd msgrcv msgctl msgget shmat shmdt shmctl shmget "
            "write printf fprintf __printf_chk __fprintf_chk puts fputs fwrite fflush perror unlink close "
            "_exit _Exit abort longjmp _longjmp siglongjmp __longjmp_chk setcontext swapcontext pthread_exit "
            "thrd_exit __cxa_throw exit _gfortran_stop_string _gfortran_stop_numeric kill raise syscall "
            "sigaction __sigaction sigvec "))
    return Import::Leaves;
  if (name == "__stack_chk_fail") return Import::Unreached;
  if (among(name, " alarm getpid ")) return Import::Harmless;
  if (among(name, " signal __sysv_signal sysv_signal bsd_signal ssignal sigset ")) return Import::SetsHandler;
  if (library == "libgcc_s.so.1" && among(name, " __mulsc3 __muldc3 __divsc3 __divdc3 __powisf2 __powidf2 "))
    return Import::Pure;
  if (library == "libc.so.6")
    return among(name, " memcpy memmove ") ? Import::Copy : name == "memset" ? Import::Fill : Import::None;
  if (library == "libmvec.so.1")
    return name.find("sincos") == std::string_view::npos ? Import::Pure : Import::None;
  if (library != "libm.so.6") return Import::None;
  if (name == "sincos") return Import::SinCos;
  if (name == "sincosf") return Import::SinCosFloat;
  constexpr std::string_view kPure =
      " sin cos tan asin acos atan atan2 sinh cosh tanh exp exp2 expm1 log log2 log10 log1p pow sqrt cbrt "
      "hypot "
      "fmod floor ceil round lround llround rint lrint trunc nearbyint fmin fmax cabs carg cexp csqrt clog "
      "cpow erf erfc ";
  return among(name, kPure) || (name.ends_with('f') && among(name.substr(0, name.size() - 1), kPure))
             ? Import::Pure
             : Import::None;
}

std::string string_at(View& view, uint64_t address) {
  std::string text;
  for (char c = 0; text.size() < 64 && view.copy(address++, &c, 1) && c != 0;) text += c;
  return text;
}

void read_tags(View& view, Object& object, uint64_t address) {
  Elf64_Dyn entry;
  for (unsigned n = 0;
       n < 128 && view.copy(address + n * sizeof entry, &entry, sizeof entry) && entry.d_tag != 0; ++n) {
    if (entry.d_tag > 0 && entry.d_tag < DT_NUM) object.tags[entry.d_tag] = entry.d_un.d_val;
    if (entry.d_tag == DT_GNU_HASH) object.tags[DT_NULL] = entry.d_un.d_val;
  }
}

std::string name_of(View& view, const Object& object) {
  return string_at(view, object.address(DT_STRTAB) + object.tags[DT_SONAME]);
}

// The library to which the loader will bind a name that has not been called yet, such as the sqrt that only
// a negative argument needs.
std::string library_of(View& view, const Object& caller, const std::string& name) {
  struct {
    uint64_t bias, name, dynamic, next, previous;
  } link{};
  link.previous = view.original(caller.address(DT_PLTGOT) + 8, 8).now;
  uint32_t hash = 5381;
  for (const unsigned char c : name) hash = hash * 33 + c;
  int left = 1000;
  while (link.previous != 0 && --left > 0 && view.copy(link.previous, &link, sizeof link)) {
  }
  do {
    Object object{link.bias};
    read_tags(view, object, link.dynamic);
    std::array<uint32_t, 4> head{};  // buckets, the first symbol that is hashed, words of the filter
    if (object.tags[DT_NULL] == 0 || !view.copy(object.address(DT_NULL), &head, sizeof head) || head[0] == 0)
      break;
    const uint64_t buckets = object.address(DT_NULL) + sizeof head + uint64_t{8} * head[2];
    for (uint64_t i = view.original(buckets + uint64_t{4} * (hash % head[0]), 4).now; i != 0 && --left > 0;
         ++i) {
      const uint64_t chained = view.original(buckets + 4 * (head[0] + i - head[1]), 4).now;
      Elf64_Sym symbol;
      if ((chained | 1) == (hash | 1) &&
          view.copy(object.address(DT_SYMTAB) + i * sizeof symbol, &symbol, sizeof symbol) &&
          symbol.st_shndx != SHN_UNDEF && string_at(view, object.address(DT_STRTAB) + symbol.st_name) == name)
        return name_of(view, object);
      if (chained % 2 != 0) break;
    }
  } while (link.next != 0 && --left > 0 && view.copy(link.next, &link, sizeof link));
  return "";
}

// By the name that the caller's relocation gives the slot, and that of the library that it now leads to.
Import import_of(View& view, uint64_t rip, uint64_t slot, uint64_t target) {
  const std::optional<Object> caller = object_at(view, rip), callee = object_at(view, target);
  if (!caller || !callee) return Import::None;
  for (const auto& [table, size] : {std::pair(DT_JMPREL, DT_PLTRELSZ), {DT_RELA, DT_RELASZ}}) {
    Elf64_Rela entry;
    for (uint64_t at = 0; at < std::min<uint64_t>(caller->tags[size], 1 << 17) &&
                          view.copy(caller->address(table) + at, &entry, sizeof entry);
         at += sizeof entry) {
      Elf64_Sym symbol;
      if (caller->bias + entry.r_offset != slot ||
          !view.copy(caller->address(DT_SYMTAB) + ELF64_R_SYM(entry.r_info) * sizeof symbol, &symbol,
                     sizeof symbol))
        continue;
      if (ELF64_R_TYPE(entry.r_info) != R_X86_64_JUMP_SLOT && ELF64_R_TYPE(entry.r_info) != R_X86_64_GLOB_DAT)
        break;
      const std::string name = string_at(view, caller->address(DT_STRTAB) + symbol.st_name);
      return import_named(
          callee->bias == caller->bias ? library_of(view, *caller, name) : name_of(view, *callee), name);
    }
  }
  return Import::None;
}

}  // namespace

std::optional<Object> object_at(View& view, uint64_t code) {
  const uint64_t base = view.region(code).file_start;
  Elf64_Ehdr head;
  if (view.region(base).kind != Kind::Steady || !view.copy(base, &head, sizeof head) ||
      std::memcmp(head.e_ident, ELFMAG, SELFMAG) != 0)
    return std::nullopt;
  Object object{head.e_type == ET_DYN ? base : 0};
  Elf64_Phdr part;
  for (unsigned i = 0; i < std::min<unsigned>(head.e_phnum, 32) &&
                       view.copy(base + head.e_phoff + i * sizeof part, &part, sizeof part);
       ++i) {
    if (part.p_type == PT_GNU_EH_FRAME) object.unwind_table = object.bias + part.p_vaddr;
    if (part.p_type == PT_DYNAMIC) read_tags(view, object, object.bias + part.p_vaddr);
  }
  return object;
}

void name_import(View& view, Op& op, uint64_t target) {
  if (std::exchange(op.import_target, target) != target)
    op.import = import_of(view, op.rip, op.displacement, target);
}

}  // namespace keyspan::x86::ahead
