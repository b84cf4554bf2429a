// A page stays on its node while it is held, and RDMA holds its buffers for good. Other nodes would wait
// for ever, so it is better to fail at once.

#include "shim/memory/segment_door.h"
#include "shim/runtime/agent.h"
#include "shim/runtime/kernel.h"
#include "shim/runtime/next.h"

namespace keyspan::shim {
namespace {

// libibverbs is usually loaded late and privately, where RTLD_NEXT does not look.
template <class... Rest>
void* register_unless_segment(const char* name, void* domain, void* start, size_t length, Rest... rest) {
  void* library = dlopen("libibverbs.so.1", RTLD_LAZY | RTLD_NOLOAD);
  void* function = library == nullptr ? nullptr : dlsym(library, name);
  if (library != nullptr) dlclose(library);
  const bool refused = touches_segment(reinterpret_cast<uintptr_t>(start), length);
  if (refused)
    warn(
        "RDMA registration is refused: it would keep shared memory from other machines. Use a private "
        "buffer.");
  if (refused || function == nullptr) {
    errno = EOPNOTSUPP;
    return nullptr;
  }
  return reinterpret_cast<void* (*)(void*, void*, size_t, Rest...)>(function)(domain, start, length, rest...);
}

}  // namespace

KS_EXPORT void* ibv_reg_mr(void* domain, void* start, size_t length, int access) {
  return register_unless_segment(__func__, domain, start, length, access);
}

KS_EXPORT void* ibv_reg_mr_iova(void* domain, void* start, size_t length, uint64_t iova, int access) {
  return register_unless_segment(__func__, domain, start, length, iova, access);
}

KS_EXPORT void* ibv_reg_mr_iova2(void* domain, void* start, size_t length, uint64_t iova, unsigned access) {
  return register_unless_segment(__func__, domain, start, length, iova, access);
}

}  // namespace keyspan::shim
