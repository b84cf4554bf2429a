#include "pager/code_reader.h"

#include <array>
#include <charconv>
#include <csignal>

#include "os/proc.h"
#include "x86/foresee.h"

namespace keyspan::pager {
namespace {

using pages::kPageSize;

constexpr size_t kMaxThreads = 256;
constexpr size_t kMaxKnown = 4096;
constexpr Duration kForgetting = 500ns;

// Of code around the faulting instruction.
constexpr uint64_t kBytesBefore = 192;
constexpr uint64_t kBytesAfter = 320;

bool is_writable(ProcessMappings& mappings, uint64_t address) {
  return mappings.at(address).value_or(KernelMapping{}).writable != 0;
}

// A neighbouring page is known to be executable only if it is in the same mapping.
std::pair<uint64_t, uint64_t> code_around(ProcessMappings& mappings, uint64_t rip) {
  const uint64_t page = rip / kPageSize * kPageSize;
  KernelMapping code{.start = page, .end = page + kPageSize};
  if (rip - code.start < kBytesBefore || code.end - rip < kBytesAfter) {
    if (const auto found = mappings.at(rip); found && found->end != 0) code = *found;
  }
  return {rip - std::min<uint64_t>(rip - code.start, kBytesBefore),
          rip + std::min<uint64_t>(code.end - rip, kBytesAfter)};
}

// The file reads "-1 SP PC" for a thread that sleeps outside any system call.
std::optional<uint64_t> rip_outside_call(const os::Fd& syscall) {
  std::array<char, 256> buffer;
  const ssize_t size = pread(syscall.get(), buffer.data(), buffer.size(), 0);
  const std::string_view line(buffer.data(), std::max<ssize_t>(size, 0));
  if (!line.starts_with("-1 0x")) return std::nullopt;
  uint64_t rip = 0;
  std::from_chars(line.begin() + line.rfind('x') + 1, line.end(), rip, 16);
  return rip;
}

}  // namespace

bool CodeReader::maps_page(SpaceId space, HostThread host, uint64_t address, const FileId& file,
                           pages::PageIndex page) {
  return tgkill(host.process, host.thread, 0) == 0 &&
         files_of(space, host).mappings.shows(address, file, page).value_or(false);
}

std::optional<CodeReader::Site> CodeReader::locate(Space& space, Files& files) {
  const auto find_rip = [guarded = files.guarded] {
    if (!guarded->memory) {
      guarded->syscall = os::open_proc(guarded->thread, "syscall");
      guarded->memory = os::open_proc(guarded->thread, "mem");
    }
    return rip_outside_call(guarded->syscall);
  };
  const std::optional<uint64_t> rip = space.userfault().attempt(find_rip).value_or(std::nullopt);
  if (!rip) return std::nullopt;

  // Unlike process_vm_readv, a read of this file never waits for a userfaultfd. But a neighbouring page may
  // have to come from a file system.
  const auto [start, end] = code_around(files.mappings, *rip);
  const auto read_code = [guarded = files.guarded, start = start, size = end - start] {
    std::string code(size, 0);
    code.resize(
        std::max<ssize_t>(0, pread(guarded->memory.get(), code.data(), size, static_cast<off_t>(start))));
    return code;
  };
  const bool one_page = start / kPageSize == (end - 1) / kPageSize;
  code_ =
      (one_page ? space.userfault().attempt(read_code) : space.userfault().bounded()(read_code)).value_or("");
  if (code_.empty()) return std::nullopt;
  return Site{{start, code_}, *rip};
}

bool CodeReader::loads_to_update(Space& space, HostThread host, uint64_t address) {
  Files& files = files_of(space.id(), host);
  const std::optional<Site> site = locate(space, files);
  return site && x86::loads_to_update(site->code, site->rip) && is_writable(files.mappings, address);
}

std::optional<CodeReader::Reading> CodeReader::read(Space& space, HostThread host, const Mapping& mapping,
                                                    uint64_t address) {
  Files& files = files_of(space.id(), host);
  const std::optional<Site> site = locate(space, files);
  if (!site) return std::nullopt;
  const auto& [code, rip] = *site;
  auto translation = translate(code, rip, !mapping.read_only);
  if (x86::stores(translation->program) && !is_writable(files.mappings, address))
    translation = translate(code, rip, false);
  if (translation->program.empty()) return std::nullopt;
  const Duration worked = worked_since_last(files);
  return Reading{rip, std::move(translation), worked - std::min(worked, files.least_to_stop)};
}

// Stopping costs a thread about what going on and faulting do, and that depends on where it runs.
void CodeReader::on_stop(SpaceId space, HostThread host) {
  Files& files = files_of(space, host);
  files.least_to_stop = std::min(worked_since_last(files), files.least_to_stop + kForgetting);
}

// Unlike the time on the clock, this does not grow when the machine is slow to wake the thread.
Duration CodeReader::worked_since_last(Files& files) {
  std::array<char, 80> buffer{};
  if (pread(files.schedstat.get(), buffer.data(), buffer.size() - 1, 0) <= 0) return Duration::max();
  char* next = buffer.data();
  std::array<int64_t, 3> fields{};
  for (int64_t& field : fields) field = std::strtoll(next, &next, 10);
  const auto [run_time, waited, turns] = fields;
  const Duration worked(run_time - std::exchange(files.run_time, run_time));
  return turns - std::exchange(files.turns, turns) == 1 ? worked : Duration::max();
}

CodeReader::Files& CodeReader::files_of(SpaceId space, HostThread host) {
  const pid_t thread = host.thread;
  if (threads_.size() >= kMaxThreads && !threads_.contains({space, thread})) threads_.erase(threads_.begin());
  Files& files = threads_[{space, thread}];
  if (!files.guarded) {
    files = {std::make_shared<Guarded>(Guarded{thread}), ProcessMappings(host.process),
             os::open_proc(thread, "schedstat")};
  }
  files.used = true;
  return files;
}

std::shared_ptr<const x86::Translation> CodeReader::translate(const x86::Code& code, uint64_t rip,
                                                              bool may_store) {
  if (known_.size() >= kMaxKnown) known_.clear();
  Known& known = known_[{rip, may_store}];
  if (known.code != code.bytes) {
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
