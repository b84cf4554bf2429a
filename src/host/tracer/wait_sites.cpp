#include "tracer/wait_sites.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <set>
#include <utility>

#include "os/proc.h"
#include "shim/locks/libc_waits.h"
#include "tracer/call_sites.h"

namespace keyspan::tracer {
namespace {

using namespace std::string_view_literals;

constexpr std::string_view kFutexNumber = "\xca\0\0\0"sv;
constexpr std::string_view kJump = "\xe9";
constexpr std::string_view kShortJump = "\xeb";
constexpr std::string_view kAddressToRcx = "\x48\x8d\x0d";
constexpr std::string_view kAddressToR10 = "\x4c\x8d\x15";
constexpr std::string_view kAddressToR11 = "\x4c\x8d\x1d";
constexpr char kUnused = '\xcc';
constexpr uint64_t kCallSize = 2;
constexpr uint64_t kFunctionCallSize = 5;

// Instructions for one place in the process.
struct Patch {
  uint64_t end() const { return start + bytes.size(); }

  // Adds one that ends with its distance from `target`.
  template <class Distance = int32_t>
  Patch& add(std::string_view opcode, uint64_t target) {
    bytes += opcode;
    const auto distance = static_cast<int64_t>(target - end() - sizeof(Distance));
    reaches &= std::in_range<Distance>(distance);
    bytes.append(reinterpret_cast<const char*>(&distance), sizeof(Distance));
    return *this;
  }

  bool write(const os::Fd& memory) const {
    return reaches && pwrite(memory.get(), bytes.data(), bytes.size(), start) == std::ssize(bytes);
  }

  uint64_t start = 0;
  std::string bytes;
  bool reaches = true;
};

// See libc_waits.h. `start` and `code` are those of the site's function.
Patch detour_for(const WaitSite& site, uint64_t start, const std::string& code, uint64_t room,
                 uint64_t entries) {
  Patch detour{room, code.substr(site.from, site.call - site.from)};
  if (site.maker) {
    detour.add(kAddressToR10, start + *site.maker)
        .add(kAddressToR11, start + site.call + kFunctionCallSize)
        .add(kJump, entries);
  } else {
    detour.add(kAddressToRcx, start + site.call + kCallSize).add(kJump, entries + shim::kDetourSize);
  }
  const uint64_t caller = start + site.from + 1;  // an unwinder looks at the byte before
  detour.reaches &= room < entries && detour.bytes.size() <= shim::kDetourSize - sizeof(caller);
  detour.bytes.resize(shim::kDetourSize - sizeof(caller), kUnused);
  detour.bytes.append(reinterpret_cast<const char*>(&caller), sizeof(caller));
  return detour;
}

struct Found {
  size_t function = 0;
  WaitSite site;
};

std::vector<Found> decode_sites(const std::vector<Code>& functions, bool has_one_thread) {
  std::set<uint64_t> fatal;
  for (const auto& [start, code] : functions) {
    if (const std::optional<size_t> last = find_last_call(code)) fatal.insert(start + *last);
  }
  std::vector<Found> found;
  for (size_t i = 0; i < functions.size(); ++i) {
    const auto never_returns = [&](size_t offset) { return fatal.contains(functions[i].start + offset); };
    for (const WaitSite& site : find_waits_in_function(functions[i].bytes, has_one_thread, never_returns))
      found.push_back({i, site});
  }
  return found;
}

// Decoding takes most of a first shmat's time. Its result depends only on the functions' bytes and distances,
// which are the same wherever a library is loaded.
std::vector<Found> sites_in(const std::vector<Code>& functions, bool has_one_thread, Findings findings) {
  std::string question = fmt::format("waits {}", has_one_thread);
  for (const auto& [start, code] : functions)
    question += fmt::format(" {} {} ", start - functions[0].start, code.size()) + code;
  if (const std::optional<std::string> known = findings.find(question)) {
    std::vector<Found> found(known->size() / sizeof(Found));
    known->copy(reinterpret_cast<char*>(found.data()), known->size());
    return found;
  }
  std::vector<Found> found = decode_sites(functions, has_one_thread);
  findings.keep(question, {reinterpret_cast<const char*>(found.data()), found.size() * sizeof(Found)});
  return found;
}

}  // namespace

std::optional<uint64_t> divert_waits(pid_t thread, const os::Fd& memory, std::span<const Library> libc,
                                     uint64_t room, Findings findings) {
  if (char first = 0; pread(memory.get(), &first, 1, room) != 1 || first != kUnused) return std::nullopt;
  const uint64_t entries = room + shim::kDetourRoom;
  std::vector<Code> functions;
  for (const Library& library : libc)
    std::ranges::move(library.functions_with(kFutexNumber), std::back_inserter(functions));
  for (const auto& [function, site] : sites_in(functions, os::threads_of(thread).size() == 1, findings)) {
    const auto& [start, code] = functions[function];
    if (!detour_for(site, start, code, room, entries).write(memory) ||
        !Patch{start + site.padding.value_or(site.from)}.add(kJump, room).write(memory))
      return start + site.call;
    if (site.padding) Patch{start + site.from}.add<int8_t>(kShortJump, start + *site.padding).write(memory);
    room += shim::kDetourSize;
  }
  return std::nullopt;
}

}  // namespace keyspan::tracer
