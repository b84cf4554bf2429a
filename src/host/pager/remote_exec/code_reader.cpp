#include "pager/remote_exec/code_reader.h"

#include <linux/rseq.h>

#include <array>
#include <csignal>

#include "os/proc.h"
#include "x86/rehearsal/step.h"

namespace keyspan::pager {
namespace {

using pages::kPageSize;

constexpr size_t kMaxKnown = 4096;

// Of code around the faulting instruction.
constexpr uint64_t kBytesBefore = 192;
constexpr uint64_t kBytesAfter = 320;

bool is_writable(ProcessMappings& mappings, uint64_t address) {
  return mappings.at(address).value_or(KernelMapping{}).writable != 0;
}

}  // namespace

bool CodeReader::maps_page(ThreadAccess& access, uint64_t address, const FileId& file,
                           pages::PageIndex page) {
  const std::optional<bool> shows = tgkill(access.host.process, access.host.thread, 0) == 0
                                        ? access.mappings.shows(address, file, page)
                                        : false;
  was_hindered_ = !shows;
  return shows.value_or(false);
}

// Unlike process_vm_readv, a read of this file never waits for a userfaultfd. But a page may have to come
// from a file system. Each result is cut short where the memory cannot be read.
std::vector<std::string> CodeReader::read_memory(ThreadAccess& access, std::vector<x86::ahead::Span> spans) {
  const size_t count = spans.size();
  const auto read = [thread = access.host.thread, memory = access.memory, spans = std::move(spans)] {
    if (!*memory) *memory = os::open_proc(thread, "mem");
    std::vector<std::string> all;
    for (const x86::ahead::Span& span : spans) {
      std::string& bytes = all.emplace_back(span.end - span.start, 0);
      bytes.resize(std::max<ssize_t>(
          0, pread(memory->get(), bytes.data(), bytes.size(), static_cast<off_t>(span.start))));
    }
    return all;
  };
  std::optional<std::vector<std::string>> all = access.bounded(read);
  was_hindered_ |= !all;
  return std::move(all).value_or(std::vector<std::string>(count));
}

// Narrows `span` to what is known to be executable: the page at `rip`, and others of the same mapping.
x86::ahead::Span CodeReader::code_within(ThreadAccess& access, x86::ahead::Span span, uint64_t rip) {
  const uint64_t page = rip / kPageSize * kPageSize;
  KernelMapping code{.start = page, .end = page + kPageSize};
  if (span.start < code.start || span.end > code.end) {
    if (const auto found = access.mappings.at(rip); found && found->end != 0) code = *found;
  }
  return {std::clamp<uint64_t>(span.start, code.start, rip),
          std::clamp<uint64_t>(span.end, rip + 1, code.end)};
}

bool CodeReader::stores_soon(ThreadAccess& access, uint64_t address) {
  const std::optional<SleepingThread> thread = access.registers.read();
  if (!thread) return false;
  x86::ahead::ThreadStart start{.flags = thread->flags, .rip = thread->rip, .fs_base = thread->fs_base};
  std::ranges::copy(thread->general, start.general.begin());
  const x86::ahead::Span around = code_within(access, {thread->rip, thread->rip + kBytesAfter}, thread->rip);
  return x86::ahead::stores_soon(read_memory(access, {around}).front(), start, address) &&
         is_writable(access.mappings, address);
}

std::optional<CodeReader::Reading> CodeReader::read(ThreadAccess& access, bool read_only, uint64_t address,
                                                    absl::FunctionRef<void(bool)> on_likely) {
  const std::optional<SleepingThread> thread = access.registers.read_fully(address);
  was_hindered_ = !thread;
  if (!thread || thread->in_call != 0 || (thread->users != 1 && thread->is_addressee != 0))
    return std::nullopt;
  const std::optional<KernelMapping> found = access.mappings.at(address);
  was_hindered_ = !found;
  const KernelMapping page = found.value_or(KernelMapping{});
  if (page.readable == 0 || page.protection_key != 0) return std::nullopt;
  const uint64_t rip = thread->rip;
  if (const auto known = known_.find(std::pair(rip, !read_only && page.writable != 0));
      known != known_.end() && !known->second.translation->program.empty())
    on_likely(thread->users != 1);
  const x86::ahead::Span around = code_within(access, {rip - kBytesBefore, rip + kBytesAfter}, rip);
  const uint64_t pointer = thread->rseq_start + offsetof(rseq, rseq_cs);
  const size_t pointer_size = thread->rseq_start == 0 ? 0 : sizeof(uint64_t);
  const std::vector<std::string> both = read_memory(access, {around, {pointer, pointer + pointer_size}});
  const std::string& bytes = both.front();
  if (bytes.empty()) return std::nullopt;  // the read failed or is late
  // The kernel restarts a restartable sequence in which its thread has slept, so no shard may finish it.
  if (both.back() != std::string(pointer_size, 0)) return std::nullopt;
  const x86::Code code{around.start, bytes};
  auto translation = translate(code, rip, !read_only);
  if (x86::stores(translation->program) && page.writable == 0) translation = translate(code, rip, false);
  const bool may_rehearse = !read_only && page.writable != 0 && translation->can_be_rehearsed;
  if (translation->program.empty() && !may_rehearse) return std::nullopt;
  return Reading{.rip = rip,
                 .translation = std::move(translation),
                 .has_siblings = thread->users != 1,
                 .may_rehearse = may_rehearse,
                 .rsp = thread->general[x86::kRsp]};
}

// Another process or a device can write any memory that the thread can. A private mapping of a file shows
// others' changes to it, as a read-only attachment does, so of those only static data will do.
bool CodeReader::add_own_words(ThreadAccess& access, const Reading& reading,
                               pages::RemoteExecution& execution) {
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
      mapping = access.mappings.at(place).value_or(KernelMapping{});
    const bool is_static = load.base == x86::kNone && load.index == x86::kNone && mapping.has_userfault == 0;
    const bool is_own =
        mapping.shared == 0 && mapping.protection_key == 0 && (mapping.inode == 0 || is_static);
    if (end > mapping.end || mapping.readable == 0 || !is_own ||
        (mapping.writable != 0 && (!uses_variables || may_pass_barrier)))
      continue;
    auto& words = mapping.writable != 0 ? execution.variables : execution.registers.constants;
    if (words.size() == x86::kMaxConstants ||
        std::ranges::find(words, place, &x86::Constant::address) != words.end())
      continue;
    words.push_back({place, std::vector<uint8_t>(end - place)});
  }
  return fill_words(access, execution) && !reading.translation->fences;
}

// Returns whether there are variables, and they all had those values at one moment.
bool CodeReader::fill_words(ThreadAccess& access, pages::RemoteExecution& execution) {
  std::vector<x86::ahead::Span> spans;
  for (const auto* words : {&execution.registers.constants, &execution.variables, &execution.variables}) {
    for (const x86::Constant& word : *words)
      spans.push_back({word.address, word.address + word.bytes.size()});
  }
  if (spans.empty()) return false;
  const std::vector<std::string> found = read_memory(access, std::move(spans));
  auto next = found.begin();
  for (auto* words : {&execution.registers.constants, &execution.variables}) {
    for (x86::Constant& word : *words) {
      word.bytes.assign(next->begin(), next->end());
      ++next;
    }
  }
  // If they are still the same, they were so as the last was first read.
  return next != found.end() && std::equal(next, found.end(), next - std::ssize(execution.variables));
}

std::shared_ptr<const x86::Translation> CodeReader::translate(const x86::Code& code, uint64_t rip,
                                                              bool may_store) {
  if (known_.size() >= kMaxKnown) known_.clear();
  Known& known = known_[{rip, may_store}];
  if (known.translation == nullptr || known.code != code.bytes) {
    auto translation = std::make_shared<x86::Translation>(x86::translate(code, rip, may_store));
    translation->can_be_rehearsed = rip - code.address < code.bytes.size() &&
                                    x86::rehearsal::decode_step(code.bytes.substr(rip - code.address));
    known = {std::string(code.bytes), std::move(translation)};
  }
  return known.translation;
}

}  // namespace keyspan::pager
