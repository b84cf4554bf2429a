#include "os/descriptors.h"

#include <fcntl.h>
#include <sys/resource.h>

#include <unordered_map>

#include "os/fd.h"

namespace keyspan::os {

namespace {

std::unordered_map<uid_t, size_t> charged;

size_t sixteenths_open_to(DescriptorUse use, bool large_user) {
  if (use == DescriptorUse::Segment) return large_user ? 10 : 12;
  return large_user ? 11 : 14;
}

}  // namespace

DescriptorCharge::DescriptorCharge(uid_t user, size_t count) : user_(user), count_(count) {
  charged[user] += count;
}

DescriptorCharge& DescriptorCharge::operator=(DescriptorCharge&& other) noexcept {
  std::swap(user_, other.user_);
  std::swap(count_, other.count_);
  return *this;
}

DescriptorCharge::~DescriptorCharge() {
  if (count_ == 0) return;
  charged[user_] -= count_;
  if (charged[user_] == 0) charged.erase(user_);
}

size_t descriptor_limit() {
  rlimit limit{};
  must(getrlimit(RLIMIT_NOFILE, &limit), "read the limit on descriptors");
  return limit.rlim_cur;
}

bool has_descriptors_for(DescriptorUse use, std::optional<uid_t> user) {
  const size_t limit = descriptor_limit();
  const auto held = user ? charged.find(*user) : charged.end();
  const bool large_user = held != charged.end() && held->second >= limit / 8;
  const Fd lowest(open("/", O_PATH | O_CLOEXEC));
  return lowest && static_cast<size_t>(lowest.get()) < limit / 16 * sixteenths_open_to(use, large_user);
}

}  // namespace keyspan::os
