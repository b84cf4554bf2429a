#include "pager/remote_exec/code_reader.h"

#include <linux/rseq.h>

#include <array>
#include <csignal>

#include "os/proc.h"

namespace keyspan::pager {
namespace {

using pages::kPageSize;

constexpr size_t kMaxThreads = 256;
constexpr size_t kMaxKnown = 4096;

// Of code around the faulting instruction.
constexpr uint64_t kBytesBefore = 192;
constexpr uint64_t kBytesAfter = 320;

bool is_writable(ProcessMappings& mappings, uint64_t address) {
  return mappings.at(address).value_or(KernelMapping{}).writable != 0;
}

}  // namespace

bool CodeReader::maps_page(AddressSpaceId space, HostThread host, uint64_t address, const FileId& file,
                           pages::PageIndex page) {
  const std::optional<bool> shows = tgkill(host.process, host.thread, 0) == 0
                                        ? files_of(space, host).mappings.shows(address, file, page)
                                        : false;
  was_hindered_ = !shows;
  return shows.value_or(false);
}

// Unlike process_vm_readv, a read of this file never waits for a userfaultfd. But a page may have to come
// from a file system. The result is cut short where the memory cannot be read.
std::string CodeReader::read_memory(Space& space, Files& files, x86::ahead::Span span) {
  const auto read = [thread = files.thread, memory = files.memory, span] {
    if (!*memory) *memory = os::open_proc(thread, "mem");
    std::string bytes(span.end - span.start, 0);
    bytes.resize(std::max<ssize_t>(
        0, pread(memory->get(), bytes.data(), bytes.size(), static_cast<off_t>(span.start))));
    return bytes;
  };
  std::optional<std::string> bytes = space.userfault().bounded()(read);
  was_hindered_ |= !bytes;
  return std::move(bytes).value_or("");
}

// Narrows `span` to what is known to be executable: the page at `rip`, and others of the same mapping.
std::string CodeReader::read_code(Space& space, Files& files, x86::ahead::Span& span, uint64_t rip) {
  const uint64_t page = rip / kPageSize * kPageSize;
  KernelMapping code{.start = page, .end = page + kPageSize};
  if (span.start < code.start || span.end > code.end) {
    if (const auto found = files.mappings.at(rip); found && found->end != 0) code = *found;
  }
  span = {std::clamp<uint64_t>(span.start, code.start, rip),
          std::clamp<uint64_t>(span.end, rip + 1, code.end)};
  return read_memory(space, files, span);
}

bool CodeReader::stores_soon(Space& space, HostThread host, uint64_t address) {
  Files& files = files_of(space.id(), host);
  const std::optional<SleepingThread> thread = files.registers.read();
  if (!thread) return false;
  x86::ahead::ThreadStart start{.flags = thread->flags, .rip = thread->rip, .fs_base = thread->fs_base};
  std::ranges::copy(thread->general, start.general.begin());
  x86::ahead::Span around{thread->rip, thread->rip + kBytesAfter};
  return x86::ahead::stores_soon(read_code(space, files, around, thread->rip), start, address) &&
         is_writable(files.mappings, address);
}

// The kernel restarts a restartable sequence in which its thread has slept, so no shard may finish it.
bool CodeReader::may_be_in_sequence(Space& space, Files& files, const SleepingThread& thread) {
  if (thread.rseq_start == 0) return false;
  const uint64_t pointer = thread.rseq_start + offsetof(rseq, rseq_cs);
  return read_memory(space, files, {pointer, pointer + sizeof(uint64_t)}) != std::string(sizeof(uint64_t), 0);
}

std::optional<CodeReader::Reading> CodeReader::read(Space& space, HostThread host, const Mapping& mapping,
                                                    uint64_t address) {
  Files& files = files_of(space.id(), host);
  const std::optional<SleepingThread> thread = files.registers.read_fully(address);
  was_hindered_ = !thread;
  if (!thread || thread->in_call != 0 || (thread->users != 1 && thread->is_addressee != 0))
    return std::nullopt;
  const std::optional<KernelMapping> found = files.mappings.at(address);
  was_hindered_ = !found;
  const KernelMapping page = found.value_or(KernelMapping{});
  if (page.readable == 0 || page.protection_key != 0 || may_be_in_sequence(space, files, *thread))
    return std::nullopt;
  const uint64_t rip = thread->rip;
  x86::ahead::Span around{rip - kBytesBefore, rip + kBytesAfter};
  const std::string bytes = read_code(space, files, around, rip);
  if (bytes.empty()) return std::nullopt;  // the read failed or is late
  const x86::Code code{around.start, bytes};
  auto translation = translate(code, rip, !mapping.read_only);
  if (x86::stores(translation->program) && page.writable == 0) translation = translate(code, rip, false);
  if (translation->program.empty()) return std::nullopt;
  return Reading{rip, std::move(translation), thread->users != 1};
}

// Another process or a device can write any memory that the thread can. A private mapping of a file shows
// others' changes to it, as a read-only attachment does, so of those only static data will do.
bool CodeReader::add_own_words(Space& space, HostThread host, const Reading& reading,
                               pages::RemoteExecution& execution) {
  Files& files = files_of(space.id(), host);
  const bool uses_variables = !reading.translation->fences || x86::has_loop(execution.program);
  // A sibling's membarrier is a fence at any point, so no load may be made ahead of a plain store.
  const bool may_pass_barrier =
      reading.has_siblings && !reading.translation->fences && x86::stores(execution.program);
  KernelMapping mapping{};
  for (const uint8_t number : reading.translation->fixed_loads) {
    const x86::Instruction& load = reading.translation->program[number];
    const uint64_t place = x86::address_of(load, execution.registers);
    const uint64_t end = place + load.memory()->size;
    if (place - execution.page_address < kPageSize) continue;
    if (place < mapping.start || place >= mapping.end)
      mapping = files.mappings.at(place).value_or(KernelMapping{});
    const bool is_static =
        load.base == x86::kNone && load.index == x86::kNone && space.layout().find(place) == nullptr;
    const bool is_own =
        mapping.shared == 0 && mapping.protection_key == 0 && (mapping.inode == 0 || is_static);
    if (end > mapping.end || mapping.readable == 0 || !is_own ||
        (mapping.writable != 0 && (!uses_variables || may_pass_barrier)))
      continue;
    auto& words = mapping.writable != 0 ? execution.variables : execution.registers.constants;
    if (words.size() == x86::kMaxConstants ||
        std::ranges::find(words, place, &x86::Constant::address) != words.end())
      continue;
    const std::string bytes = read_memory(space, files, {place, end});
    words.push_back({place, {bytes.begin(), bytes.end()}});
  }
  if (reading.translation->fences || execution.variables.empty()) return false;
  // If the others are still the same, they were so as the last was read.
  return std::all_of(execution.variables.begin(), execution.variables.end() - 1,
                     [&](const x86::Constant& word) {
                       return read_memory(space, files, {word.address, word.address + word.bytes.size()}) ==
                              std::string(word.bytes.begin(), word.bytes.end());
                     });
}

CodeReader::Files& CodeReader::files_of(AddressSpaceId space, HostThread host) {
  const pid_t thread = host.thread;
  if (threads_.size() >= kMaxThreads && !threads_.contains({space, thread})) threads_.erase(threads_.begin());
  Files& files = threads_[{space, thread}];
  if (files.thread == 0) {
    files = {thread, std::make_shared<os::Fd>(), ThreadRegisters(thread), ProcessMappings(host.process)};
  }
  files.used = true;
  return files;
}

std::shared_ptr<const x86::Translation> CodeReader::translate(const x86::Code& code, uint64_t rip,
                                                              bool may_store) {
  if (known_.size() >= kMaxKnown) known_.clear();
  Known& known = known_[{rip, may_store}];
  if (known.translation == nullptr || known.code != code.bytes) {
    known = {std::string(code.bytes),
             std::make_shared<x86::Translation>(x86::translate(code, rip, may_store))};
  }
  return known.translation;
}

void CodeReader::sweep() {
  absl::erase_if(threads_, [](const auto& entry) { return !entry.second.used; });
  for (auto& [key, files] : threads_) files.used = false;
}

}  // namespace keyspan::pager
