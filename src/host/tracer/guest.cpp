#include "tracer/guest.h"

#include <asm/termbits.h>
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <linux/audit.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>

#include <new>
#include <sstream>

#include "os/proc.h"
#include "tracer/filter.h"

namespace keyspan::tracer {
namespace {

using programs::SystemCall;

constexpr uint8_t kExactPipe = Guest::kInput | Guest::kOutput;
constexpr uint8_t kPipe = kExactPipe | Guest::kFastOutput;
constexpr uint8_t kSource = Guest::kRegular | Guest::kInput;
constexpr uint8_t kExact = kSource | Guest::kOutput;

enum class Family : uint8_t { Other, Poll, Splice, Process };

struct Hold {
  Route route;
  uint8_t kinds = 0;  // of the files on which the runner serves it
  Family family = Family::Other;
};

constexpr Hold kHolds[] = {
    {{SYS_read}, Guest::kInput | Guest::kReadable},
    {{SYS_readv}, Guest::kInput | Guest::kReadable},
    {{SYS_preadv2}, kSource},
    // An input can be opened again for writing; see LocalPipes::error_for_other_end.
    {{SYS_write}, kExact},
    {{SYS_writev}, kExact},
    {{SYS_pwritev2}, kExact},
    {{SYS_lseek}, Guest::kRegular},
    {{SYS_pread64}, Guest::kRegular},
    {{SYS_preadv}, Guest::kRegular},
    {{SYS_pwrite64}, Guest::kRegular},
    {{SYS_pwritev}, Guest::kRegular},
    {{SYS_syncfs}, Guest::kRegular},
    {{SYS_mmap, {{3, MAP_ANONYMOUS, 0}}}, Guest::kRegular},
    {{SYS_ioctl, {{1, ~0U, FIONREAD}}}, kPipe | Guest::kRegular},
    {{SYS_ioctl, {{1, ~0U, FIONBIO}}}, kExact},
    {{SYS_fcntl, {{1, ~0U, F_GETFL}}}, kExact},
    {{SYS_fcntl, {{1, ~0U, F_SETFL}}}, kExact},
    {{SYS_fcntl, {{1, ~0U, F_GETPIPE_SZ}}}, kPipe},
    {{SYS_fcntl, {{1, ~0U, F_SETPIPE_SZ}}}, kPipe},
    {{SYS_ioctl, {{1, ~0U, TCGETS}}}, Guest::kTerminal},
    {{SYS_ioctl, {{1, ~0U, TCSETS}}}, Guest::kTerminal},
    {{SYS_ioctl, {{1, ~0U, TCSETSW}}}, Guest::kTerminal},
    {{SYS_ioctl, {{1, ~0U, TCSETSF}}}, Guest::kTerminal},
    {{SYS_ioctl, {{1, ~0U, TCGETS2}}}, Guest::kTerminal},
    {{SYS_ioctl, {{1, ~0U, TCSETS2}}}, Guest::kTerminal},
    {{SYS_ioctl, {{1, ~0U, TCSETSW2}}}, Guest::kTerminal},
    {{SYS_ioctl, {{1, ~0U, TCSETSF2}}}, Guest::kTerminal},
    {{SYS_ioctl, {{1, ~0U, TCSBRK}}}, Guest::kTerminal},
    {{SYS_ioctl, {{1, ~0U, TCFLSH}}}, Guest::kTerminal},
    {{SYS_ioctl, {{1, ~0U, TIOCGWINSZ}}}, Guest::kTerminal},
    // libc's standard input and output go by lines only on a device.
    {{SYS_fstat, {{0, ~1U, 0}}}, Guest::kTerminal},
    {{SYS_newfstatat, {{0, ~1U, 0}}}, Guest::kTerminal},
    {{SYS_poll}, kExactPipe, Family::Poll},
    {{SYS_ppoll}, kExactPipe, Family::Poll},
    {{SYS_select}, kExactPipe, Family::Poll},
    {{SYS_pselect6}, kExactPipe, Family::Poll},
    {{SYS_epoll_wait}, kExactPipe, Family::Poll},
    {{SYS_epoll_pwait}, kExactPipe, Family::Poll},
    {{SYS_epoll_pwait2}, kExactPipe, Family::Poll},
    {{SYS_splice}, kExact, Family::Splice},
    {{SYS_sendfile}, kExact, Family::Splice},
    {{SYS_tee}, kExactPipe, Family::Splice},
    {{SYS_copy_file_range}, Guest::kRegular, Family::Splice},
    {{SYS_vmsplice}, kExactPipe},
    {{SYS_io_submit}, kExact},
    {{SYS_prctl, {{0, ~0U, PR_SET_PDEATHSIG}}}, Guest::kParent, Family::Process},
    {{SYS_prctl, {{0, ~0U, PR_GET_PDEATHSIG}}}, Guest::kParent, Family::Process},
    {{SYS_setuid}, kExact, Family::Process},
    {{SYS_setgid}, kExact, Family::Process},
    {{SYS_setreuid}, kExact, Family::Process},
    {{SYS_setregid}, kExact, Family::Process},
    {{SYS_setresuid}, kExact, Family::Process},
    {{SYS_setresgid}, kExact, Family::Process},
    {{SYS_setsid}, kExact, Family::Process},
    {{SYS_setpgid}, kExact, Family::Process},
    // A handler that restarts no call could give a held call EINTR, so it makes its process traced.
    {{SYS_rt_sigaction}, kExact},
};

// Those that could move a forwarded file's bytes or its offset.
constexpr std::pair<int, int> kTwinsOf32BitCalls[] = {{3, SYS_read},
                                                      {4, SYS_write},
                                                      {145, SYS_readv},
                                                      {146, SYS_writev},
                                                      {187, SYS_sendfile},
                                                      {239, SYS_sendfile},
                                                      {313, SYS_splice},
                                                      {315, SYS_tee},
                                                      {316, SYS_vmsplice},
                                                      {378, SYS_preadv2},
                                                      {379, SYS_pwritev2},
                                                      {19, SYS_lseek},
                                                      {Guest::kLongSeek32, SYS_lseek},
                                                      {180, SYS_pread64},
                                                      {181, SYS_pwrite64},
                                                      {333, SYS_preadv},
                                                      {334, SYS_pwritev}};

Guest* the_guest = nullptr;

Hold hold_of(const SystemCall& call) {
  const auto* found = std::ranges::find_if(kHolds, [&](const Hold& hold) {
    const auto& [index, mask, value] = hold.route.tests[0];
    return hold.route.call == call.number && (call.arguments[index] & mask) == value;
  });
  return found == std::end(kHolds) ? Hold{} : *found;
}

std::vector<int> descriptors_in(pid_t thread, const SystemCall& call) {
  const auto first = static_cast<int>(call.arguments[0]);
  std::vector<int> found;
  if (call.number == SYS_poll || call.number == SYS_ppoll) {
    for (const pollfd& entry :
         peek_array<pollfd>(thread, call.arguments[0], static_cast<uint32_t>(call.arguments[1])))
      found.push_back(entry.fd);
  } else if (call.number == SYS_select || call.number == SYS_pselect6) {
    for (const long set : {call.arguments[1], call.arguments[2]}) {
      const std::vector<uint8_t> bits = peek_array<uint8_t>(thread, set, (first + 7L) / 8);
      for (int number = 0; number < first && number / 8 < std::ssize(bits); ++number) {
        if ((bits[number / 8] >> number % 8 & 1) != 0) found.push_back(number);
      }
    }
  } else if (call.number == SYS_io_submit) {
    for (const uint64_t address : peek_array<uint64_t>(thread, call.arguments[2], call.arguments[1])) {
      if (iocb request{};
          peek(thread, address, &request, sizeof request) && request.aio_lio_opcode != IOCB_CMD_POLL)
        found.push_back(static_cast<int>(request.aio_fildes));
    }
  } else if (Guest::is_poll(call)) {
    std::istringstream words(os::read_proc(thread, "fdinfo/" + std::to_string(first)));
    for (std::string word; words >> word;) {
      if (word == "tfd:") words >> found.emplace_back();
    }
  } else if (Guest::is_splice(call)) {
    const auto [source, sink] = Guest::ends_of_splice(call);
    found = {source, sink};
  } else if (call.number == SYS_mmap) {
    found = {static_cast<int>(call.arguments[4])};
  } else if (!Guest::is_about_process(call)) {
    found = {first};
  }
  return found;
}

}  // namespace

SystemCall Guest::native_call_in(const seccomp_notif& notice) {
  SystemCall call = call_in(notice);
  if (notice.data.arch == AUDIT_ARCH_X86_64) return call;
  const auto* twins = std::ranges::find(kTwinsOf32BitCalls, call.number, &std::pair<int, int>::first);
  call.number = twins == std::end(kTwinsOf32BitCalls) ? -1 : twins->second;
  auto& words = call.arguments;
  switch (call.number) {
    case SYS_pread64:
    case SYS_pwrite64:
    case SYS_preadv:
    case SYS_pwritev:
    case SYS_preadv2:
    case SYS_pwritev2:
      words[3] |= words[4] << 32;
      break;
    case SYS_lseek:
      if (notice.data.nr == kLongSeek32)
        return {SYS_lseek, {words[0], words[1] << 32 | words[2], words[4], words[3]}};
      words[1] = static_cast<int32_t>(words[1]);
      break;
    default:
      break;
  }
  return call;
}

std::vector<int> Guest::held_32_bit_calls() const {
  std::vector<int> calls;
  for (const auto& [call, twin] : kTwinsOf32BitCalls) {
    if (holds({twin})) calls.push_back(call);
  }
  return calls;
}

bool Guest::is_about_process(const SystemCall& call) { return hold_of(call).family == Family::Process; }
bool Guest::is_poll(const SystemCall& call) { return hold_of(call).family == Family::Poll; }
bool Guest::is_splice(const SystemCall& call) { return hold_of(call).family == Family::Splice; }

std::pair<int, int> Guest::ends_of_splice(const SystemCall& call) {
  const auto& words = call.arguments;
  if (call.number == SYS_sendfile) return {words[1], words[0]};
  return {words[0], words[call.number == SYS_tee ? 1 : 2]};
}

void Guest::add_stream(File file, uint32_t stream, uint8_t kind) {
  streams[file] = {stream, kind};
  kinds |= kind;
}

std::vector<Route> Guest::held_routes() const {
  std::vector<Route> routes;
  for (const Hold& hold : kHolds) {
    if ((hold.kinds & kinds) != 0) routes.push_back(hold.route);
  }
  return routes;
}

bool Guest::holds(const SystemCall& call) const { return (hold_of(call).kinds & kinds) != 0; }

Guest::Streams Guest::streams_in(pid_t thread, const SystemCall& call) const {
  Streams found;
  const uint8_t served = hold_of(call).kinds;
  for (const int descriptor : descriptors_in(thread, call)) {
    const auto stream = streams.find(identity_of(thread, descriptor));
    if (stream != streams.end() && (stream->second.second & served) != 0) found.set(stream->second.first);
  }
  return found;
}

Guest& make_guest() {
  void* memory = mmap(nullptr, sizeof(Guest), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) throw std::bad_alloc();
  the_guest = new (memory) Guest();
  return *the_guest;
}

const Guest* own_guest() { return the_guest; }

}  // namespace keyspan::tracer
