#include "pager/sections.h"

#include <sys/ipc.h>

#include <algorithm>
#include <map>

#include "pages/layout.h"

namespace keyspan::pager {
namespace {

using pages::kPageSize;
using programs::CallerState;

constexpr size_t kMostPages = 16;
constexpr size_t kR12 = 12;

static_assert(x86::kMaxSectionBytes + x86::kMaxSectionConstants * sizeof(programs::Patch) <=
              programs::kMostPatchBytes);

// The memory of a process that has one thread.
class ProcessMemory final : public x86::ThreadMemory {
 public:
  ProcessMemory(CodeReader& code, Space& space, HostThread host) : code_(code), space_(space), host_(host) {}

  Page own_page(uint64_t address) override {
    const uint64_t start = address - address % kPageSize;
    if (start != last_start_) {
      auto found = pages_.find(start);
      if (found == pages_.end()) found = pages_.emplace(start, read(start)).first;
      const auto& [bytes, mapping] = found->second;
      last_start_ = start;
      last_ = {bytes, mapping.writable != 0, mapping.executable != 0};
    }
    return last_;
  }

  std::optional<x86::Window> window_at(uint64_t address) override {
    const Mapping* mapping = space_.layout().find(address);
    if (mapping == nullptr || mapping->page_at(address) >= mapping->segment_pages) return std::nullopt;
    const KernelMapping kernel = mapping_at(address);
    if (kernel.readable == 0) return std::nullopt;
    const Mapping part = mapping->slice(std::max<uint64_t>(mapping->start, kernel.start),
                                        std::min<uint64_t>(mapping->end, kernel.end));
    const auto extent = pages::ExtentId::of(part.segment, part.page_at(address));
    const pages::PageIndex first = std::max(part.first, extent.first_page());
    const pages::PageIndex end =
        std::min({part.pages().end(), extent.first_page() + pages::kExtentPages, part.segment_pages});
    return x86::Window{part.address_of(first), (end - first) * kPageSize,
                       !part.read_only && kernel.writable != 0};
  }

 private:
  KernelMapping mapping_at(uint64_t address) {
    const auto known = std::ranges::find_if(
        mappings_, [&](const KernelMapping& one) { return one.start <= address && address < one.end; });
    if (known != mappings_.end()) return *known;
    return mappings_.emplace_back(code_.mapping_at(space_.id(), host_, address).value_or(KernelMapping{}));
  }

  // A private mapping of a file shows others' changes to it. So of those, only a program's own will do.
  bool is_own(const KernelMapping& mapping) const {
    const auto is_its_code = [&](const KernelMapping& other) {
      return other.executable != 0 && other.inode == mapping.inode && other.device == mapping.device;
    };
    return mapping.readable != 0 && mapping.shared == 0 &&
           (mapping.inode == 0 || std::ranges::any_of(mappings_, is_its_code));
  }

  std::pair<std::string, KernelMapping> read(uint64_t start) {
    if (pages_.size() >= kMostPages || space_.layout().find(start) != nullptr) return {};
    const KernelMapping mapping = mapping_at(start);
    std::string bytes = is_own(mapping) ? code_.read_page(space_, host_, start) : "";
    if (bytes.size() != kPageSize) return {};
    return {std::move(bytes), mapping};
  }

  CodeReader& code_;
  Space& space_;
  HostThread host_;
  std::vector<KernelMapping> mappings_;
  std::map<uint64_t, std::pair<std::string, KernelMapping>> pages_;
  uint64_t last_start_ = 1;
  Page last_;
};

x86::Surroundings surroundings_of(const programs::Locker& locker) {
  const CallerState& state = locker.state;
  const uint64_t rsp = state.frame + sizeof(uint64_t);
  const auto [number, change, flags] = locker.unlock;
  x86::Surroundings around{
      .registers = {.mxcsr = static_cast<uint32_t>(state.mxcsr)},
      .thread_pointer = state.thread_pointer,
      .forbidden_start = rsp - programs::kStackForSection - programs::kStackForShim,
      .forbidden_end = rsp - programs::kStackForSection,
      .function = state.semop,
      .handle = static_cast<uint32_t>(locker.set),
      .count = 1,
      .fields = {{number}, {static_cast<uint16_t>(change)}, {static_cast<uint16_t>(flags), IPC_NOWAIT}}};
  auto& general = around.registers.general;
  general[x86::kRbx] = state.rbx;
  general[x86::kRbp] = state.rbp;
  general[x86::kRsp] = rsp;
  std::ranges::copy(state.r12_to_r15, &general[kR12]);
  return around;
}

// What the process holds now in place of the writable constants.
std::string originals_of(const x86::Section& section, ProcessMemory& memory) {
  std::string bytes;
  for (const x86::Constant& constant : section.registers.constants) {
    for (uint64_t at = constant.address; constant.writable && at < constant.address + constant.bytes.size();
         ++at)
      bytes.push_back(memory.own_page(at).bytes[at % kPageSize]);
  }
  return bytes;
}

programs::SectionOutcome outcome_of(const pages::SectionEnd& end, const std::string& originals) {
  const auto& general = end.registers.general;
  programs::SectionOutcome outcome{.state = {.rbx = general[x86::kRbx],
                                             .rbp = general[x86::kRbp],
                                             .frame = general[x86::kRsp] - sizeof(uint64_t),
                                             .mxcsr = end.registers.mxcsr},
                                   .at = end.at};
  std::copy(&general[kR12], general.end(), outcome.state.r12_to_r15);
  std::string patches;
  size_t place = 0;
  for (const x86::Constant& constant : end.registers.constants) {
    const programs::Patch patch{constant.address, constant.bytes.size()};
    patches.append(reinterpret_cast<const char*>(&patch), sizeof(patch));
    for (const uint8_t byte : constant.bytes)
      patches.push_back(static_cast<char>(byte ^ originals.at(place++)));
  }
  outcome.patches = copy_bytes(patches.data(), patches.size());
  return outcome;
}

}  // namespace

programs::FoundSection Sections::find(const programs::Locker& locker) {
  Space* space = spaces_.space_of(locker.process);
  if (!wiring_.cache->options().pin || space == nullptr || space->layout().size() == 0 ||
      space->userfault().state().users != 1)
    return nullptr;
  const HostThread host{locker.host_pid, locker.host_tid};
  ProcessMemory memory(code_, *space, host);
  std::optional<x86::Section> code = x86::explore(surroundings_of(locker), memory, notes_);
  if (!code) return nullptr;
  const uint64_t address = code->window.address;
  const Mapping& mapping = *space->layout().find(address);
  std::string originals = originals_of(*code, memory);
  pages::Section section{mapping.segment, mapping.page_at(address), std::move(*code)};
  // What was read may be a set-user-ID program's, which the process has run since it called.
  if (!code_.maps_page(space->id(), host, address, segments_.file(section.segment).id(), section.first))
    return nullptr;
  return [cache = wiring_.cache, thread = locker.tid, section = std::move(section),
          originals = std::move(originals)](auto done) mutable {
    cache->run_section(thread, std::move(section),
                       [done = std::move(done),
                        originals = std::move(originals)](const std::optional<pages::SectionEnd>& end) {
                         done(end ? std::optional(outcome_of(*end, originals)) : std::nullopt);
                       });
  };
}

}  // namespace keyspan::pager
