#include "spread/ends/child_memory.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstring>
#include <set>

#include "abi/own_area.h"
#include "os/proc_stat.h"
#include "shim/runtime/kernel.h"
#include "spread/ends/likeness.h"
#include "spread/ends/parts.h"
#include "tracer/process.h"

namespace keyspan::spread {
namespace {

using shim::kPageSize;
using Flags = std::set<std::string, std::less<>>;

constexpr int64_t kPieceSize = 256 << 10;
constexpr uint64_t kEntriesAtATime = 512;
constexpr uint64_t kLargestSearch = uint64_t{1} << 40;  // of address space, for the pages that are in use

// These are as in /proc/PID/smaps. The first need nothing done, and an area with any other flag stays.
constexpr std::string_view kPlainFlags[] = {"rd", "wr", "ex", "mr", "mw", "me", "ms", "sh",
                                            "ac", "sd", "gd", "nr", "dp", "um", "uw", "ui"};
constexpr std::pair<std::string_view, int> kAdvice[] = {
    {"dc", MADV_DONTFORK},   {"dd", MADV_DONTDUMP}, {"wf", MADV_WIPEONFORK}, {"hg", MADV_HUGEPAGE},
    {"nh", MADV_NOHUGEPAGE}, {"rr", MADV_RANDOM},   {"sr", MADV_SEQUENTIAL}, {"mg", MADV_MERGEABLE}};

// What smaps has beside maps.
struct Details {
  Flags flags;
  bool has_pages = false;
  bool has_key = false;
};

std::vector<Details> details_of(pid_t process) {
  std::vector<Details> all;
  Details next;
  for (const absl::string_view text : absl::StrSplit(os::read_proc(process, "smaps"), '\n')) {
    const std::string_view line(text.data(), text.size());
    const auto is_set = [&](std::string_view label) {
      return line.starts_with(label) && line.find_first_of("123456789") != line.npos;
    };
    next.has_pages |= is_set("Anonymous:") || is_set("Swap:");
    next.has_key |= is_set("ProtectionKey:");
    if (!line.starts_with("VmFlags:")) continue;
    next.flags = absl::StrSplit(text.substr(text.find(':') + 1), ' ', absl::SkipEmpty());
    all.push_back(std::exchange(next, {}));
  }
  return all;
}

void require(bool holds, std::string_view otherwise) {
  if (!holds) throw std::runtime_error(std::string(otherwise));
}

void identify_file(Area& area, uint64_t inode) {
  struct stat named{};
  require(shim::marked(SYS_stat, area.path.c_str(), &named) == 0 && S_ISREG(named.st_mode) &&
              named.st_ino == inode,
          fmt::format("it maps {:?}, which is no file at that path", area.path));
  const os::Fd file(os::must(shim::to_libc(shim::marked(SYS_open, area.path.c_str(), O_RDONLY | O_CLOEXEC)),
                             fmt::format("cannot open {:?}, which it maps", area.path)));
  area.file = program_id_of(file.get());
  if (!area.file.file.is_on_network) area.contents = digest_of(file.get(), area);
}

Area area_of(const tracer::Mapping& mapping, const Details& details) {
  const Flags& flags = details.flags;
  Area area{.start = mapping.start, .end = mapping.end, .kind = Area::Kind::Kernels, .path = mapping.name};
  require(area.end <= kStage || (area.start >= kStage + kStageSize && area.end <= kEndOfMemory),
          "it has memory at addresses that a move needs");
  if (is_kernels(mapping.name)) return area;
  require(!mapping.shared || !flags.contains("mw"), "it has shared memory that is no System V segment");
  require(!details.has_key, "it has a protection key on its memory");
  for (const std::string& flag : flags) {
    if (std::ranges::count(kPlainFlags, flag) != 0) continue;
    const auto* advice = std::ranges::find(kAdvice, flag, [](const auto& each) { return each.first; });
    require(advice != std::end(kAdvice),
            fmt::format("it has locked, sealed or other special memory, which smaps marks {:?}", flag));
    area.advice.push_back(advice->second);
  }
  area.kind = mapping.is_anonymous() ? Area::Kind::Anonymous : Area::Kind::File;
  area.access = (mapping.readable ? PROT_READ : 0) | (mapping.writable ? PROT_WRITE : 0) |
                (mapping.executable ? PROT_EXEC : 0);
  area.is_shared = mapping.shared;
  area.grows_down = flags.contains("gd");
  area.is_unreserved = flags.contains("nr");
  // The shim's door and seats come empty, as after a fork. So may whatever the kernel may drop.
  area.has_pages = details.has_pages && !flags.contains("um") && !flags.contains("dp") &&
                   !(flags.contains("wf") && is_in_own_area(area.start));
  if (area.kind == Area::Kind::File) {
    area.offset = mapping.offset;
    identify_file(area, mapping.file.second);
  }
  return area;
}

// Present or swapped, and no file's.
bool is_own(uint64_t entry) { return entry >> 62 != 0 && (entry >> 61 & 1) == 0; }

bool is_zeros(std::string_view page) {
  return page[0] == 0 && memcmp(page.data(), &page[1], page.size() - 1) == 0;
}

}  // namespace

ChildMemory::ChildMemory(const Departure& departure)
    : departure_(departure), page_map_(os::open_proc(departure.pid, "pagemap")) {
  require(page_map_ && departure.memory >= 0, "its memory cannot be read");
  image_.machine = describe_machine();
  list_areas();
  describe_layout();
}

// The shim makes its own mappings of files anew, and so are the attachments, which must be as shmat made
// them.
void ChildMemory::list_areas() {
  const std::vector<tracer::Mapping> mappings = tracer::mappings_of(departure_.pid);
  const std::vector<Details> details = details_of(departure_.pid);
  require(!mappings.empty() && mappings.size() == details.size(), "its memory cannot be read");
  uint64_t searched = 0;
  uint32_t attachments = 0;
  uint32_t read_only = 0;
  bool are_plain = true;
  for (size_t i = 0; i < mappings.size(); ++i) {
    const tracer::Mapping& mapping = mappings[i];
    if (mapping.name == "[vsyscall]" || (is_in_own_area(mapping.start) && !mapping.is_anonymous())) continue;
    if (mapping.is_segment()) {
      const auto has = [&](const char* flag) { return details[i].flags.contains(flag); };
      ++attachments;
      read_only += mapping.writable ? 0 : 1;
      are_plain &= mapping.readable && !mapping.executable && !details[i].has_key &&
                   std::ranges::none_of(std::array{"lo", "dc", "sl"}, has);
      continue;
    }
    require(image_.areas.size() < kMostAreas, "it has too many mappings");
    const Area& area = image_.areas.emplace_back(area_of(mapping, details[i]));
    searched += area.has_pages ? area.size() : 0;
  }
  require(searched <= kLargestSearch, "it uses over a terabyte of addresses");
  require(are_plain && attachments == departure_.attachments && read_only == departure_.read_only_attachments,
          "it has an attachment that is executable, or that it has changed since shmat");
}

void ChildMemory::describe_layout() {
  // The fields of /proc/PID/stat, in the order of prctl_mm_map. None has the heap's end.
  constexpr std::array<uint8_t, 11> kFields{26, 27, 45, 46, 47, 0, 28, 48, 49, 50, 51};
  const os::ProcStat stat(departure_.pid);
  std::ranges::transform(kFields, image_.layout.begin(), [&](uint8_t field) {
    return field == 0 ? departure_.heap_end : stat.number(os::ProcStat::Field{field});
  });
  image_.name = stat.name();
  image_.auxiliary_vector = os::read_proc(departure_.pid, "auxv");
  image_.stack = departure_.stack;
  image_.code = departure_.code;
  image_.thread_pointer = departure_.thread_pointer;
}

// `end` if there is none before it.
uint64_t ChildMemory::next_own_page(uint64_t address, uint64_t end) {
  for (; address < end; address += kPageSize) {
    if (address - entries_start_ >= entries_.size() * kPageSize) {
      entries_start_ = address;
      entries_.resize(std::min(kEntriesAtATime, (kEndOfMemory - address) / kPageSize));
      const size_t size = entries_.size() * sizeof(uint64_t);
      const auto offset = static_cast<off_t>(address / kPageSize * sizeof(uint64_t));
      require(std::cmp_equal(pread(page_map_.get(), entries_.data(), size, offset), size),
              "its memory cannot be read");
    }
    if (is_own(entries_[(address - entries_start_) / kPageSize])) break;
  }
  return address;
}

// /proc/PID/mem leaves a page shared with the master, where process_vm_readv would have it copied.
Chunk ChildMemory::read_chunk(uint64_t start, const Area& area) {
  const uint64_t end = Chunk::end_of(start, area);
  Chunk chunk{.start = start, .bytes = std::string(end - start, '\0')};
  char* const bytes = chunk.bytes.data();
  require(
      std::cmp_equal(pread(departure_.memory, bytes, end - start, static_cast<off_t>(start)), end - start),
      "its memory cannot be read");
  size_t size = 0;
  for (uint64_t at = start; (at = next_own_page(at, end)) < end; at += kPageSize) {
    if (area.kind == Area::Kind::Anonymous && is_zeros({bytes + (at - start), kPageSize})) continue;
    chunk.pages |= 1 << (at - start) / kPageSize;
    if (size != at - start) memcpy(bytes + size, bytes + (at - start), kPageSize);
    size += kPageSize;
  }
  chunk.bytes.resize(size);
  return chunk;
}

// A chunk that the runner has is looked at even if the child has no page there any more.
Pages ChildMemory::read(const Fetch& fetch) {
  Pages pages{.next = fetch.until};
  auto held = std::ranges::lower_bound(fetch.held, fetch.from, {}, &HeldChunk::start);
  int64_t size = 0;
  for (const Area& area : image_.areas) {
    const uint64_t end = area.has_pages ? std::min(area.end, fetch.until) : 0;
    for (uint64_t at = std::max(fetch.from, area.start); at < end; at = Chunk::end_of(at, area)) {
      const uint64_t next_held = held != fetch.held.end() ? held->start : end;
      at = next_own_page(at, std::min(next_held, end));
      if (at >= end) break;
      at = std::max(at - at % Chunk::kSize, area.start);
      if (size >= kPieceSize) {
        pages.next = at;
        return pages;
      }
      Chunk chunk = read_chunk(at, area);
      if (at == next_held ? (held++)->digest == digest_of(chunk) : chunk.pages == 0) continue;
      size += std::ssize(chunk.bytes);
      pages.chunks.push_back(std::move(chunk));
    }
  }
  return pages;
}

}  // namespace keyspan::spread
