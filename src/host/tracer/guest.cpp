#include "tracer/guest.h"

#include <sys/mman.h>

#include <new>

namespace keyspan::tracer {
namespace {

Guest* the_guest = nullptr;

}  // namespace

Guest& make_guest() {
  void* memory = mmap(nullptr, sizeof(Guest), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) throw std::bad_alloc();
  the_guest = new (memory) Guest();
  return *the_guest;
}

const Guest* own_guest() { return the_guest; }

}  // namespace keyspan::tracer
