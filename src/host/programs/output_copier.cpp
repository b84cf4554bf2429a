#include "programs/output_copier.h"

#include <absl/functional/function_ref.h>
#include <sys/uio.h>

#include <thread>

#include "os/proc.h"
#include "x86/lookahead/regions.h"

namespace keyspan::programs {
namespace {

constexpr size_t kPageSize = 4096;
constexpr size_t kMostPerUser = 256;  // each costs a thread
// A fetch can wait for a page that is kept for a store, on any node. So fetches never take every thread.
constexpr size_t kMostBeforeFetch = 192;

bool is_writable(pid_t host_tid, uintptr_t start, uintptr_t end) {
  for (const auto& region : x86::ahead::parse_regions(os::read_proc(host_tid, "maps"), false)) {
    if (region.writable && region.start <= start && start < region.end) start = region.end;
  }
  return start >= end;
}

// A transfer pins each page while it waits for the next, and a pin holds up other programs' releases. So each
// page has its own. Stops at the first that fails.
bool for_each_page(uintptr_t address, size_t size,
                   absl::FunctionRef<bool(const iovec&, size_t offset)> transfer) {
  for (size_t offset = 0, length = 0; offset < size; offset += length) {
    length = std::min(size - offset, kPageSize - (address + offset) % kPageSize);
    if (!transfer({reinterpret_cast<void*>(address + offset), length}, offset)) return false;
  }
  return true;
}

}  // namespace

OutputCopier::Transfer OutputCopier::write(pid_t host_tid, uintptr_t address, Bytes data) {
  return [host_tid, address, data = std::move(data)]() mutable {
    const absl::string_view flat = data.Flatten();
    return for_each_page(address, flat.size(), [&](const iovec& part, size_t offset) {
      const iovec from{const_cast<char*>(flat.data()) + offset, part.iov_len};
      return process_vm_writev(host_tid, &from, 1, &part, 1, 0) > 0;
    });
  };
}

OutputCopier::Transfer OutputCopier::fetch(pid_t host_tid, uintptr_t address, size_t size, Duration pause) {
  return [host_tid, address, size, pause] {
    std::this_thread::sleep_for(pause);
    const auto fetch_page = [&](const iovec& part, size_t) {
      char byte = 0;
      const iovec unreadable{nullptr, 1}, scratch{&byte, 1};
      process_vm_writev(host_tid, &unreadable, 1, &part, 1, 0);  // takes the page before it fails
      return process_vm_readv(host_tid, &scratch, 1, &part, 1, 0) > 0 || errno != EFAULT;
    };
    if (for_each_page(address, size, fetch_page)) return true;
    if (is_writable(host_tid, address, address + size)) return false;
    // Unlike a transfer, a read of this file makes a MAP_GROWSDOWN mapping grow.
    char byte = 0;
    std::ignore = pread(os::open_proc(host_tid, "mem").get(), &byte, 1, static_cast<off_t>(address));
    return true;
  };
}

void OutputCopier::add(Copy copy) {
  if (!start(copy)) waiting_.push_back(std::move(copy));
}

bool OutputCopier::start(Copy& copy) {
  if (running_of_[copy.user] >= (copy.is_fetch ? kMostBeforeFetch : kMostPerUser)) return false;
  if (!copy.begins()) return true;
  const auto outcome = std::make_shared<std::atomic<Outcome>>();
  const bool runs = pool_.run(
      [transfer = copy.transfer, outcome] { *outcome = transfer() ? Outcome::Succeeded : Outcome::Failed; });
  if (!runs) return false;
  ++running_of_[copy.user];
  running_.push_back({copy.user, outcome, std::move(copy.done)});
  return true;
}

void OutputCopier::poll() {
  running_.remove_if([&](const Running& copy) {
    const Outcome outcome = *copy.outcome;
    if (outcome == Outcome::None) return false;
    --running_of_[copy.user];
    copy.done(outcome == Outcome::Succeeded);
    return true;
  });
  waiting_.remove_if([&](Copy& copy) { return start(copy); });
}

}  // namespace keyspan::programs
