#include "programs/output_copier.h"

#include <sys/uio.h>

namespace keyspan::programs {
namespace {

constexpr size_t kMostPerUser = 256;  // each costs a thread

}  // namespace

void OutputCopier::add(Copy copy) {
  if (!start(copy)) waiting_.push_back(std::move(copy));
}

bool OutputCopier::start(Copy& copy) {
  if (running_of_[copy.user] == kMostPerUser) return false;
  if (!copy.begins()) return true;
  const auto outcome = std::make_shared<std::atomic<Outcome>>();
  const bool runs =
      pool_.run([host_tid = copy.host_tid, address = copy.address, data = copy.data, outcome]() mutable {
        const absl::string_view flat = data.Flatten();
        const iovec from{const_cast<char*>(flat.data()), flat.size()};
        const iovec to{reinterpret_cast<void*>(address), flat.size()};
        const bool is_whole = process_vm_writev(host_tid, &from, 1, &to, 1, 0) == std::ssize(flat);
        *outcome = is_whole ? Outcome::Written : Outcome::Failed;
      });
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
    copy.done(outcome == Outcome::Written);
    return true;
  });
  waiting_.remove_if([&](Copy& copy) { return start(copy); });
}

}  // namespace keyspan::programs
