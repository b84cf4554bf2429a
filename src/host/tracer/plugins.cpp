#include "tracer/plugins.h"

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <utility>

#include "tracer/routes.h"

namespace keyspan::tracer {
namespace {

// What glibc loads by itself, for names and character sets, makes no keys.
bool is_of_glibc(const Mapping& code) {
  constexpr std::array kNames{"/libc.so", "/libc-", "/ld-", "/libnss_", "/libresolv", "/libnsl", "/gconv/"};
  return std::ranges::any_of(kNames,
                             [&](const char* name) { return code.name.find(name) != code.name.npos; });
}

}  // namespace

void doubt_key(pid_t thread, const programs::SystemCall& call, uint64_t address, Space& space) {
  if (!space.is_resident() || space.is_stepped()) return;
  if (call.number == SYS_mmap && (call.arguments[2] & PROT_EXEC) != 0) space.has_new_code = true;
  const bool is_get = call.number == SYS_semget || call.number == SYS_msgget || call.number == SYS_shmget;
  if (!is_get || static_cast<key_t>(call.arguments[0]) == IPC_PRIVATE) return;
  if (!std::exchange(space.has_new_code, false) && is_in_executable(address)) return;
  for (const Mapping& code : mappings_of(thread)) {
    if (!code.executable || code.is_anonymous() || is_of_glibc(code)) continue;
    if (code.name.find(".so") == code.name.npos) continue;
    return tell(thread,
                "this static program has loaded " + code.name +
                    ". A key that it made with ftok or stat may differ between nodes; link dynamically");
  }
}

}  // namespace keyspan::tracer
