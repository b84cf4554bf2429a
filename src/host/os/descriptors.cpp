#include "os/descriptors.h"

#include <fcntl.h>
#include <sys/resource.h>

#include "os/fd.h"

namespace keyspan::os {

size_t descriptor_limit() {
  rlimit limit{};
  must(getrlimit(RLIMIT_NOFILE, &limit), "read the limit on descriptors");
  return limit.rlim_cur;
}

bool has_descriptors_for(DescriptorUse use) {
  const Fd lowest(open("/", O_PATH | O_CLOEXEC));
  return lowest && static_cast<size_t>(lowest.get()) < descriptor_limit() / 8 * static_cast<size_t>(use);
}

}  // namespace keyspan::os
