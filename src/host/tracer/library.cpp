#include "tracer/library.h"

#include <sys/user.h>

#include <algorithm>
#include <cstring>

#include "tracer/call_sites.h"

namespace keyspan::tracer {
namespace {

constexpr uint64_t kChunk = 256 << 10;
constexpr uint64_t kLongestFunction = 64 << 20;
constexpr uint32_t kMostFunctions = 1 << 22;

// The start of .eh_frame_hdr.
struct TableHeader {
  uint32_t format;
  int32_t frames;
  uint32_t count;
};
constexpr uint32_t kUsualFormat = 0x3b031b01;  // version 1, and 32 bits for every field

}  // namespace

std::optional<Library> Library::at(pid_t thread, const Mapping& code, std::span<const Mapping> all) {
  uint64_t base = 0;
  for (const Mapping& other : all) {
    if (other.file == code.file && other.offset == 0 && other.start <= code.start) base = other.start;
  }
  Elf64_Ehdr header{};
  if (code.is_anonymous() || code.shared || !peek(thread, base, &header, sizeof(header)) ||
      std::memcmp(header.e_ident, ELFMAG, SELFMAG) != 0) {
    return std::nullopt;
  }
  std::vector<Elf64_Phdr> parts(header.e_phnum);
  peek(thread, base + header.e_phoff, parts.data(), parts.size() * sizeof(Elf64_Phdr));
  const auto first = std::ranges::find(parts, PT_LOAD, &Elf64_Phdr::p_type);
  if (first == parts.end()) return std::nullopt;
  base -= first->p_vaddr & PAGE_MASK;
  const auto holds_the_code = [&](const Elf64_Phdr& part) {
    return part.p_type == PT_LOAD && (part.p_flags & PF_X) != 0 &&
           code.start >= ((base + part.p_vaddr) & PAGE_MASK) &&
           code.end < base + part.p_vaddr + part.p_memsz + PAGE_SIZE;
  };
  if (std::ranges::none_of(parts, holds_the_code)) return std::nullopt;
  Library library(thread, code);
  const auto table = std::ranges::find(parts, PT_GNU_EH_FRAME, &Elf64_Phdr::p_type);
  const auto dynamic = std::ranges::find(parts, PT_DYNAMIC, &Elf64_Phdr::p_type);
  if (table != parts.end()) library.read_functions(base + table->p_vaddr);
  if (dynamic != parts.end() && code.holds(library.table_header_)) library.leave_out_data(base, *dynamic);
  return library;
}

// Older linkers map tables and constants with the code, which they put between _init and _fini.
void Library::leave_out_data(uint64_t base, const Elf64_Phdr& dynamic) {
  std::vector<Elf64_Dyn> entries(std::min(dynamic.p_memsz, kChunk) / sizeof(Elf64_Dyn));
  if (functions_.empty() ||
      !peek(thread_, base + dynamic.p_vaddr, entries.data(), entries.size() * sizeof(Elf64_Dyn)))
    return;
  for (const Elf64_Dyn& entry : entries) {
    const uint64_t address = base + entry.d_un.d_ptr;
    if (entry.d_tag == DT_INIT && address < table_header_ + functions_.front().start)
      start_ = std::max(start_, address);
    if (entry.d_tag == DT_FINI && address > table_header_ + functions_.back().start)
      end_ = std::min(end_, address);
  }
}

void Library::read_functions(uint64_t header) {
  TableHeader table{};
  if (!peek(thread_, header, &table, sizeof(table)) || table.format != kUsualFormat) return;
  table_header_ = header;
  functions_.resize(table.count <= kMostFunctions ? table.count : 0);
  if (!peek(thread_, header + sizeof(table), functions_.data(), functions_.size() * sizeof(Function)))
    functions_.clear();
}

// It runs to the start of the next.
std::pair<uint64_t, uint64_t> Library::function_around(uint64_t address) const {
  const auto start_of = [&](const Function& function) { return table_header_ + function.start; };
  const auto next = std::ranges::upper_bound(functions_, address, {}, start_of);
  return {next == functions_.begin() ? start_ : std::clamp(start_of(next[-1]), start_, address),
          next == functions_.end() ? end_ : std::clamp(start_of(*next), address + 1, end_)};
}

std::vector<Code> Library::functions_with(std::string_view bytes) const {
  std::vector<Code> found;
  std::string code(std::min(end_ - start_, kLongestFunction), '\0');
  if (functions_.empty() || !peek(thread_, start_, code.data(), code.size())) return found;
  for (size_t at = 0; (at = code.find(bytes, at)) != code.npos;) {
    const auto [start, end] = function_around(start_ + at);
    found.push_back({start, code.substr(start - start_, end - start)});
    at = end - start_;
  }
  return found;
}

// Only the few functions that have the instruction's two bytes are decoded.
std::optional<uint64_t> Library::find_call(Sought sought) const {
  std::string chunk;
  std::string function;
  uint64_t judged = start_;
  for (uint64_t from = start_; from < end_; from += kChunk) {
    chunk.resize(std::min(kChunk + 1, end_ - from));
    if (!peek(thread_, from, chunk.data(), chunk.size())) return from;
    for (size_t at = 0; (at = find_system_call_code(chunk, at)) != chunk.npos; ++at) {
      if (from + at < judged) continue;
      const auto [start, end] = function_around(from + at);
      function.resize(std::min(end - start, kLongestFunction));
      if (function.size() < end - start || !peek(thread_, start, function.data(), function.size()))
        return start;
      const auto find = functions_.empty() ? find_call_in_bytes : find_call_in_function;
      if (const std::optional<size_t> call = find(function, sought)) return start + *call;
      judged = end;
    }
  }
  return std::nullopt;
}

}  // namespace keyspan::tracer
