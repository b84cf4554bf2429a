#include "warden/moves.h"

#include <bpf/bpf.h>
#include <sys/mman.h>

KS_EMBED_BPF(moves);

namespace keyspan::warden {
namespace {

// A ring's first page has the reader's position, and its second the writer's.
std::atomic<uint64_t>* map_position(int ring, int page, int access) {
  const off_t size = getpagesize();
  return static_cast<std::atomic<uint64_t>*>(mmap(nullptr, size, access, MAP_SHARED, ring, page * size));
}

}  // namespace

const MoveWatch& MoveWatch::load() {
  static const MoveWatch only;
  return only;
}

MoveWatch::MoveWatch()
    : object_(moves),
      link_(os::must(bpf_raw_tracepoint_open("cgroup_attach_task", object_.program("on_move")),
                     "cannot watch moves between cgroups")) {}

Moves::Moves(int ring)
    : taken_(map_position(ring, 0, PROT_READ | PROT_WRITE)), written_(map_position(ring, 1, PROT_READ)) {}

bool Moves::is_open() const { return taken_ != MAP_FAILED && written_ != MAP_FAILED; }

}  // namespace keyspan::warden
