#include "pager/code_reader.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/ioctl.h>
#include <sys/sysmacros.h>

#include <array>
#include <charconv>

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

// PROCMAP_QUERY, which is newer than Debian 12's headers.
struct MappingQuery {
  uint64_t size = sizeof(MappingQuery);
  uint64_t wanted_flags = 0;
  uint64_t address = 0;
  uint64_t start = 0;
  uint64_t end = 0;
  std::array<uint64_t, 2> flags_and_page_size{};
  uint64_t offset = 0;
  uint64_t inode = 0;
  uint32_t device_major = 0;
  uint32_t device_minor = 0;
  std::array<uint64_t, 3> names{};
};
constexpr unsigned long kQueryMapping = _IOWR('f', 17, MappingQuery);
constexpr uint64_t kWritable = 2;

bool is_writable(const os::Fd& maps, uint64_t address) {
  MappingQuery query{.wanted_flags = kWritable, .address = address};
  return ioctl(maps.get(), kQueryMapping, &query) == 0;
}

// A neighbouring page is known to be executable only if it is in the same mapping.
std::pair<uint64_t, uint64_t> code_around(const os::Fd& maps, uint64_t rip) {
  const uint64_t page = rip / kPageSize * kPageSize;
  MappingQuery query{.address = rip, .start = page, .end = page + kPageSize};
  if (rip - query.start < kBytesBefore || query.end - rip < kBytesAfter)
    ioctl(maps.get(), kQueryMapping, &query);
  return {rip - std::min(rip - query.start, kBytesBefore), rip + std::min(query.end - rip, kBytesAfter)};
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

bool maps_page(pid_t thread, uint64_t address, const FileId& file, pages::PageIndex page) {
  return maps_page(os::open_proc(thread, "maps"), address, file, page);
}

bool maps_page(const os::Fd& maps, uint64_t address, const FileId& file, pages::PageIndex page) {
  MappingQuery query{.address = address};
  return ioctl(maps.get(), kQueryMapping, &query) == 0 && query.inode == file.inode &&
         makedev(query.device_major, query.device_minor) == file.device &&
         (query.offset + address - query.start) / kPageSize == page;
}

std::optional<CodeReader::Site> CodeReader::locate(const Files& files) {
  const std::optional<uint64_t> rip = rip_outside_call(files.syscall);
  if (!rip) return std::nullopt;

  // Unlike process_vm_readv, a read of this file never waits for a userfaultfd.
  const auto [start, end] = code_around(files.maps, *rip);
  const ssize_t size = pread(files.memory.get(), buffer_.data(), end - start, static_cast<off_t>(start));
  if (size <= 0) return std::nullopt;
  return Site{{start, {buffer_.data(), static_cast<size_t>(size)}}, *rip};
}

bool CodeReader::loads_to_update(SpaceId space, pid_t thread, uint64_t address) {
  const Files& files = files_of(space, thread);
  const std::optional<Site> site = locate(files);
  return site && x86::loads_to_update(site->code, site->rip) && is_writable(files.maps, address);
}

std::optional<CodeReader::Reading> CodeReader::read(SpaceId space, pid_t thread, const Mapping& mapping,
                                                    uint64_t address) {
  Files& files = files_of(space, thread);
  const std::optional<Site> site = locate(files);
  if (!site) return std::nullopt;
  const auto& [code, rip] = *site;
  auto translation = translate(code, rip, !mapping.read_only);
  if (x86::stores(translation->program) && !is_writable(files.maps, address))
    translation = translate(code, rip, false);
  if (translation->program.empty()) return std::nullopt;
  const Duration worked = worked_since_last(files);
  return Reading{rip, std::move(translation), worked - std::min(worked, files.least_to_stop)};
}

// Stopping costs a thread about what going on and faulting do, and that depends on where it runs.
void CodeReader::on_stop(SpaceId space, pid_t thread) {
  Files& files = files_of(space, thread);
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

CodeReader::Files& CodeReader::files_of(SpaceId space, pid_t thread) {
  if (threads_.size() >= kMaxThreads && !threads_.contains({space, thread})) threads_.erase(threads_.begin());
  Files& files = threads_[{space, thread}];
  if (!files.maps) {
    files = {os::open_proc(thread, "syscall"), os::open_proc(thread, "mem"), os::open_proc(thread, "maps"),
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
