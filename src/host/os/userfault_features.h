// What the pager asks of a userfaultfd, and so what the machine's check looks for.
#pragma once

#include <linux/userfaultfd.h>

#include <cstdint>

namespace keyspan::os {

constexpr uint64_t kUserfaultPoison = 1 << 14;  // newer than Debian 12's headers

// There are no REMOVE events: they do not tell MADV_REMOVE from MADV_DONTNEED, so the shim does that.
constexpr uint64_t kUserfaultFeatures =
    UFFD_FEATURE_EVENT_FORK | UFFD_FEATURE_EVENT_REMAP | UFFD_FEATURE_EVENT_UNMAP |
    UFFD_FEATURE_MISSING_SHMEM | UFFD_FEATURE_MINOR_SHMEM | UFFD_FEATURE_WP_HUGETLBFS_SHMEM |
    UFFD_FEATURE_THREAD_ID | UFFD_FEATURE_EXACT_ADDRESS | kUserfaultPoison;

}  // namespace keyspan::os
