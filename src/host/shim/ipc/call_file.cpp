#include "shim/ipc/call_file.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <algorithm>
#include <optional>

#include "shim/ipc/seat.h"
#include "shim/process/process.h"
#include "shim/runtime/agent.h"
#include "shim/runtime/node_state.h"
#include "shim/runtime/process_lock.h"
#include "shim/signals/signals_blocked.h"

namespace keyspan::shim {
namespace {

// A higher one would make the kernel's table, which each fork copies, larger than most programs' own.
constexpr long kHighestNumber = 1023;
constexpr long kNumbersTried = 16;

KS_OF_NODE constinit std::atomic<int> after_kept = 0;  // its number plus 1
KS_OF_NODE constinit std::atomic<uint32_t> its_device = 0;

// Asks no file system's server.
std::optional<uint32_t> device_of(int descriptor) {
  struct statx file{};
  if (marked(SYS_statx, descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0, &file) != 0 ||
      file.stx_dev_major != 0)
    return std::nullopt;
  return file.stx_dev_minor;
}

// For a thread that has changed its root. Returns a socket that has the answer, or -errno.
int ask_through_slot(programs::Slot& slot) {
  int ends[2] = {};
  if (const long error = raw(SYS_socketpair, AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends)) return error;
  slot.return_address.store(ends[1] + 1);
  while (slot.return_address.load() != 0 && slot.closed.load() == 0) pause_briefly();
  raw(SYS_close, ends[1]);
  return ends[0];
}

// Returns the descriptor, or -errno.
int try_to_fetch() {
  const programs::Hello hello;
  int socket = try_to_connect(programs::kSocketName);
  if (socket >= 0) send_packet(socket, &hello, sizeof(hello));
  if (const Seat* seat = socket < 0 ? own_seat() : nullptr) socket = ask_through_slot(*seat->slot);
  if (socket < 0) return socket;
  programs::Welcome welcome;
  int descriptor = -1;
  const long size = receive_packet(socket, &welcome, sizeof(welcome), {&descriptor, 1});
  if (size == -EBADF) return -EBADF;
  hang_up(socket, {&descriptor, 1});
  if (descriptor < 0) return size == sizeof(welcome) ? -EMFILE : -ECONNRESET;
  if (its_device == 0) its_device = device_of(descriptor).value_or(0);
  return descriptor;
}

// Another thread may be closing every descriptor.
int fetch() {
  for (;;) {
    if (const int result = try_to_fetch(); result != -EBADF) return result;
  }
}

auto between_closes(auto step) {
  if (!may_have_threads()) return step();
  const SignalsBlocked blocked;
  const DescriptorsBorrowed borrowed;
  return step();
}

// Programs count on getting the lowest free number.
int move_up(int descriptor) {
  rlimit limit{};
  raw(SYS_prlimit64, 0, RLIMIT_NOFILE, nullptr, &limit);
  const long top = std::min<rlim_t>(limit.rlim_cur - 1, kHighestNumber);
  for (long number = top; number > std::max<long>(descriptor, top - kNumbersTried); --number) {
    if (const long moved = marked(SYS_fcntl, descriptor, F_DUPFD_CLOEXEC, number); !failed(moved)) {
      raw(SYS_close, descriptor);
      return moved;
    }
  }
  return descriptor;
}

}  // namespace

int kept_call_file() { return after_kept.load(std::memory_order_relaxed) - 1; }

long keep_call_file() {
  if (kept_call_file() >= 0) return 0;
  const DescriptorsBorrowed borrowed;
  const int fetched = fetch();
  if (fetched < 0) return fetched;
  const int descriptor = move_up(fetched);
  if (int none = 0; !after_kept.compare_exchange_strong(none, descriptor + 1)) raw(SYS_close, descriptor);
  return 0;
}

void close_call_file() {
  const int kept = after_kept.exchange(0) - 1;
  if (kept >= 0 && device_of(kept) == its_device.load()) raw(SYS_close, kept);
}

// After the first two errors, another thread may already have put a new call file there.
void forget_call_file(int descriptor, long error) {
  if (device_of(descriptor) != its_device.load()) {
    int stale = descriptor + 1;
    after_kept.compare_exchange_strong(stale, 0);
  } else if (error != -EBADF && error != -ENOTTY) {
    die("this program may not make the ioctl by which Keyspan's calls go; allow it in its seccomp filter or "
        "security policy");
  }
}

BorrowedCallFile::BorrowedCallFile() : descriptor_(between_closes(fetch)) {}

// Another thread may have closed it, and opened a file of its own.
BorrowedCallFile::~BorrowedCallFile() {
  between_closes([&] {
    if (descriptor_ >= 0 && (!may_have_threads() || device_of(descriptor_).value_or(0) == its_device.load()))
      raw(SYS_close, descriptor_);
  });
}

}  // namespace keyspan::shim
