#include "profile/stack_reader.h"

#include <absl/strings/str_split.h>
#include <elf.h>
#include <sys/stat.h>

#include <cinttypes>
#include <csignal>

#include "os/proc.h"
#include "x86/lookahead/guard_mark.h"

namespace keyspan::profile {
namespace {

constexpr size_t kStackWords = 2048;
constexpr size_t kMostWordsKept = 96;
constexpr size_t kMostModules = 256;

// Readings take one part in this many of the loop's time, after a burst.
constexpr int kTimeShare = 40;
constexpr Duration kBurst = 4ms;

struct Reading {
  programs::CallSite top;
  std::vector<uint64_t> words;
  CodeMap code;
};

CodeMap read_code_map(pid_t thread, const os::Fd& memory) {
  CodeMap code;
  Module file;
  const std::string maps = os::read_proc(thread, "maps");
  for (const absl::string_view view : absl::StrSplit(maps, '\n')) {
    const std::string line(view);
    uint64_t start = 0;
    uint64_t end = 0;
    uint64_t offset = 0;
    char rights[5] = {};
    int path = 0;
    // NOLINTNEXTLINE(cert-err34-c): the kernel wrote the numbers
    if (sscanf(line.c_str(), "%" SCNx64 "-%" SCNx64 " %4s %" SCNx64 " %*s %*s %n", &start, &end, rights,
               &offset, &path) != 4 ||
        line[path] != '/')
      continue;
    if (offset == 0) file = {line.substr(path), start};
    // Shared mappings include the segments.
    if (rights[2] != 'x' || rights[3] != 'p' || file.path != line.substr(path)) continue;
    code.executable.emplace_back(start, end);
    if (code.modules.empty() || code.modules.back().start != file.start) {
      std::array<char, kFingerprintBytes> head{};
      std::ignore = pread(memory.get(), head.data(), head.size(), static_cast<off_t>(file.start));
      file.fingerprint = fingerprint(head);
      file.bias = head[offsetof(Elf64_Ehdr, e_type)] == ET_EXEC ? 0 : file.start;
      code.modules.push_back(file);
    }
    code.modules.back().end = end;
    if (code.executable.size() == kMostModules) break;
  }
  return code;
}

// The file ends with the stack pointer and the program counter, unless the thread is running.
programs::CallSite site_of_sleeper(pid_t thread) {
  const std::vector<std::string> fields = absl::StrSplit(os::read_proc(thread, "syscall"), ' ');
  if (fields.size() < 3) return {};
  return {.pc = std::strtoull(fields.back().c_str(), nullptr, 16),
          .sp = std::strtoull(fields[fields.size() - 2].c_str(), nullptr, 16)};
}

// The program's own handler, if the kernel knows only the shim's guard for it.
uint64_t behind_guard(uint64_t handler, const os::Fd& memory) {
  struct [[gnu::packed]] {
    char nop[3];
    uint32_t mark;
    char load[3];
    int32_t distance;
  } guard{};
  if (pread(memory.get(), &guard, sizeof guard, static_cast<off_t>(handler)) == sizeof guard &&
      guard.mark == x86::ahead::kGuardMark)
    std::ignore = pread(memory.get(), &handler, sizeof handler,
                        static_cast<off_t>(handler + sizeof guard + guard.distance));
  return handler;
}

// Any of this may wait for the program.
std::optional<Reading> read_thread(const programs::Wait& wait, pid_t thread, uint32_t asker, bool with_code) {
  // The file is root's if the process has gained privileges, or has asked not to be examined.
  const os::Fd memory = os::open_proc(thread, "mem");
  struct stat status{};
  if (fstat(memory.get(), &status) != 0 || (asker != 0 && status.st_uid != asker)) return std::nullopt;
  Reading reading{wait.site, std::vector<uint64_t>(kStackWords)};
  if (wait.cause == Cause::Handler) {
    reading.top = {.pc = behind_guard(wait.code, memory)};
  } else if (reading.top.pc == 0) {
    reading.top = site_of_sleeper(thread);
  }
  if (reading.top.pc == 0) return std::nullopt;
  const ssize_t size = pread(memory.get(), reading.words.data(), kStackWords * sizeof(uint64_t),
                             static_cast<off_t>(reading.top.sp));
  reading.words.resize(std::max<ssize_t>(size, 0) / sizeof(uint64_t));
  if (with_code) reading.code = read_code_map(thread, memory);
  return reading;
}

// A saved frame pointer lies just below its frame's return address.
Stack without_data(const Reading& reading, const CodeMap& code) {
  const auto is_code = [&](uint64_t word) {
    const auto next = std::ranges::upper_bound(code.executable, std::pair(word, UINT64_MAX));
    return next != code.executable.begin() && word < std::prev(next)->second;
  };
  const auto is_frame = [&](uint64_t word) {
    const uint64_t above = (word - reading.top.sp) / sizeof(uint64_t) + 1;
    return above < reading.words.size() && is_code(reading.words[above]);
  };
  Stack stack{reading.top};
  if (!is_frame(stack.top.bp)) stack.top.bp = 0;
  if (stack.top.sp == 0 && !is_code(stack.top.pc)) stack.top.pc = 0;  // a false guard could point at data
  for (size_t i = 0; i < reading.words.size() && stack.words.size() < kMostWordsKept; ++i) {
    const uint64_t word = reading.words[i];
    if (is_code(word) || is_frame(word)) stack.words[i * sizeof(uint64_t)] = word;
  }
  return stack;
}

}  // namespace

std::optional<Stack> StackReader::read(const programs::Wait& wait, pid_t host_tid, uint32_t asker,
                                       CodeMap& code) {
  const Time start = clock_.now();
  // In a pid namespace of its own making, a thread can have the id of another user's.
  if (paid_until_ > start + kBurst * kTimeShare || tgkill(wait.host_pid, host_tid, 0) != 0)
    return std::nullopt;
  const auto call = [host_tid, asker, wait, with_code = code.modules.empty()] {
    return read_thread(wait, host_tid, asker, with_code);
  };
  std::optional<Reading> reading = callers_[wait.host_pid](call).value_or(std::nullopt);
  std::optional<Stack> stack;
  if (reading) {
    if (code.modules.empty()) code = std::move(reading->code);
    stack = without_data(*reading, code);
  }
  paid_until_ = std::max(paid_until_, start) + (clock_.now() - start) * kTimeShare;
  return stack;
}

void StackReader::tidy() {
  absl::erase_if(callers_, [](const auto& entry) { return !entry.second.is_late(); });
}

}  // namespace keyspan::profile
