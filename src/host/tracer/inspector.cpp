#include "tracer/inspector.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <thread>

#include "os/proc.h"
#include "shim/memory/foreign_code.h"
#include "tracer/call_sites.h"
#include "tracer/library.h"
#include "tracer/routes.h"
#include "tracer/wait_sites.h"

namespace keyspan::tracer {
namespace {

constexpr size_t kStackSize = 1 << 20;
constexpr size_t kMostKnown = 4096;
constexpr uint64_t kMostGeneratedCode = 256 << 20;
constexpr uint64_t kLargestLoader = 4 << 20;

// These map memory, or take a call's number or flags from variables. But they use only memory of their own,
// and private futexes.
constexpr std::string_view kSelfContained[] = {"/libgomp",  "/libitm.",   "/libasan.",     "/liblsan.",
                                               "/libtsan.", "/libubsan.", "/libclang_rt.", "/liburing."};

// Parts of libc until glibc 2.34.
constexpr std::string_view kRestOfLibc[] = {"/libpthread-2.", "/libpthread.so.", "/librt-2.", "/librt.so."};

bool is_one_of(const Mapping& code, std::span<const std::string_view> libraries) {
  const size_t name = code.name.rfind('/');
  return name != std::string::npos && std::ranges::any_of(libraries, [&](std::string_view prefix) {
           return std::string_view(code.name).substr(name).starts_with(prefix);
         });
}

std::vector<Library> parts_of_libc(pid_t thread, std::span<const Mapping> all, uint64_t address_in_libc) {
  const auto libc =
      std::ranges::find_if(all, [&](const Mapping& code) { return code.holds(address_in_libc); });
  std::vector<Library> parts;
  if (libc == all.end()) return parts;
  for (const Mapping& code : all) {
    if (!code.executable || (code.file != libc->file && !is_one_of(code, kRestOfLibc))) continue;
    if (std::optional<Library> library = Library::at(thread, code, all)) parts.push_back(*std::move(library));
  }
  return parts;
}

// Old programs have executable stacks, for the few instructions by which GCC calls a nested function. A
// thread's stack has a guard below it.
bool is_stack(std::span<const Mapping> all, size_t index) {
  const Mapping& code = all[index];
  if (!code.is_anonymous() || !code.writable) return false;
  const auto first = std::ranges::find(all, "[stack]", &Mapping::name);
  const bool guarded = index > 0 && all[index - 1].end == code.start && !all[index - 1].readable;
  return first != all.end() && first->executable && (guarded || first->start == code.start);
}

// Turns the loader's calls of `function`, and its jumps to it, to `hook`. A debugger's breakpoint would hide
// a change to the function itself.
bool divert_loader(const os::Fd& memory, const Mapping& loader, uint64_t function, uint64_t hook) {
  std::string code(std::min(loader.end - loader.start, kLargestLoader), '\0');
  if (pread(memory.get(), code.data(), code.size(), loader.start) < 0) return false;
  bool diverted = false;
  for (size_t at = 1; at + sizeof(int32_t) <= code.size(); ++at) {
    if (code[at - 1] != '\xe8' && code[at - 1] != '\xe9') continue;
    const uint64_t next = loader.start + at + sizeof(int32_t);
    int32_t distance = 0;
    std::memcpy(&distance, &code[at], sizeof(distance));
    if (next + distance != function && next + distance != hook) continue;
    distance = static_cast<int32_t>(hook - next);
    diverted = next + distance == hook &&
               pwrite(memory.get(), &distance, sizeof(distance), loader.start + at) == sizeof(distance);
    if (!diverted) return false;
  }
  return diverted;
}

std::optional<uint64_t> find_call_in_generated(pid_t thread, const Mapping& code, uint64_t start,
                                               uint64_t end) {
  // What is there now says nothing if it can change.
  if (code.writable || code.shared || end - start > kMostGeneratedCode) return start;
  std::string bytes(end - start, '\0');
  if (!peek(thread, start, bytes.data(), bytes.size())) return start;
  const std::optional<size_t> call = find_call_in_bytes(bytes);
  return call ? std::optional(start + *call) : std::nullopt;
}

}  // namespace

os::Fd Inspector::start(int listener, Findings findings) try {
  // Old programs are run with stack limits of gigabytes, which would be the thread's size.
  pthread_attr_t modest;
  pthread_attr_init(&modest);
  pthread_attr_setstacksize(&modest, kStackSize);
  pthread_setattr_default_np(&modest);
  std::array<int, 2> ends{};
  os::must(pipe2(ends.data(), O_CLOEXEC), "cannot make a pipe");
  os::Fd writer(ends[1]);
  std::thread([listener, findings, requests = os::Fd(ends[0])] {
    Inspector inspector(listener, findings);
    for (Request request; read(requests.get(), &request, sizeof(request)) == sizeof(request);) {
      seccomp_notif_resp response{.id = request.notice.id, .val = inspector.verdict(request)};
      ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &response);
    }
  }).detach();
  return writer;
} catch (const std::system_error&) {
  return {};
}

long Inspector::verdict(const Request& request) try {
  const pid_t thread = request.notice.pid;
  const auto& [start, length, libc, announcer, hook, search] = request.notice.data.args;
  const auto sought = static_cast<Sought>(search);
  const uint64_t shim = request.notice.data.instruction_pointer;
  // The request may have waited long, and its id may now name another program, such as a set-user-ID one. If
  // the thread is still waiting, this descriptor is of its memory for good.
  const os::Fd memory = os::open_proc(thread, "mem", O_RDWR);
  if (ioctl(listener_, SECCOMP_IOCTL_NOTIF_ID_VALID, &request.notice.id) != 0) return shim::kHarmless;
  std::vector<Mapping> all = mappings_of(thread);
  if (sought == Sought::LibcWaits)
    return divert_waits(thread, memory, parts_of_libc(thread, all, libc), start, findings_)
        .value_or(shim::kHarmless);
  std::vector<Mapping::File> covered;  // their calls are the shim's business
  for (const Mapping& code : all) {
    if (!code.is_anonymous() && (code.holds(libc) || code.holds(announcer) || code.holds(shim)))
      covered.push_back(code.file);
    if (hook != 0 && code.holds(announcer) && !divert_loader(memory, code, announcer, hook)) return announcer;
  }
  if (hook != 0) all = mappings_of(thread);  // another thread may have loaded a library meanwhile

  for (size_t i = 0; i < all.size(); ++i) {
    const Mapping& code = all[i];
    if (!code.executable || are_in_executable(code.start, code.end) || code.name.starts_with("[v") ||
        std::ranges::count(covered, code.file) != 0 || is_one_of(code, kSelfContained) ||
        is_one_of(code, kRestOfLibc) || (length == shim::kAllMemory && is_stack(all, i))) {
      continue;
    }
    const uint64_t from = std::max<uint64_t>(code.start, start);
    const uint64_t to =
        std::min<uint64_t>(code.holds(shim) ? request.resident_shim : code.end, start + length);
    if (from >= to) continue;
    // A library that has just been made executable again may no longer be what its file is.
    const auto library = length == shim::kAllMemory ? std::nullopt : Library::at(thread, code, all);
    if (const auto call =
            library ? library->find_call(sought) : find_call(thread, code, all, from, to, sought))
      return *call;
  }
  const auto sets_handlers = [&](const Mapping& code) {
    return code.executable && !code.is_anonymous() && std::ranges::count(covered, code.file) == 0 &&
           !is_one_of(code, kSelfContained) && !is_one_of(code, kRestOfLibc) &&
           find_call(thread, code, all, code.start, code.end, Sought::SignalActions);
  };
  const bool seeks_handlers = sought == Sought::SegmentCalls && length == shim::kAllMemory && announcer != 0;
  return seeks_handlers && std::ranges::any_of(all, sets_handlers) ? shim::kSetsHandlers : shim::kHarmless;
} catch (const std::bad_alloc&) {
  return request.notice.data.instruction_pointer;
}

std::optional<uint64_t> Inspector::find_call(pid_t thread, const Mapping& code, std::span<const Mapping> all,
                                             uint64_t start, uint64_t end, Sought sought) {
  struct statx file{};
  const std::string path = fmt::format("/proc/{}/map_files/{:x}-{:x}", thread, code.start, code.end);
  const bool is_dated = statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_CTIME, &file) == 0 &&
                        (file.stx_mask & STATX_CTIME) != 0;
  const Version version{code.file,   file.stx_ctime.tv_sec, file.stx_ctime.tv_nsec,
                        code.offset, code.end - code.start, sought};
  if (harmless_.contains(version)) return std::nullopt;
  const std::optional<Library> library = Library::at(thread, code, all);
  if (!library && sought != Sought::SegmentCalls) return std::nullopt;
  if (!library) return find_call_in_generated(thread, code, start, end);
  const std::optional<uint64_t> call = library->find_call(sought);
  if (harmless_.size() >= kMostKnown) harmless_.clear();
  if (is_dated && !call) harmless_.insert(version);
  return call;
}

}  // namespace keyspan::tracer
