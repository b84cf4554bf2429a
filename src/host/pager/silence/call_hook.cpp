#include "pager/silence/call_hook.h"

#include <bpf/bpf.h>
#include <fcntl.h>

#include <algorithm>
#include <cstring>

#include "programs/proc.h"

namespace keyspan::pager {
namespace {

// No address space has this key. Its mark names the hook's network namespace.
constexpr uint64_t kNetwork = 1;

os::Fd own(int descriptor) { return os::Fd(std::max(-1, descriptor)); }

// Linux can refuse a structure whose padding is not zero, and `{}` need not clear that.
template <class Info>
Info describe(int descriptor, uint32_t* first_map = nullptr) {
  Info info;
  std::memset(&info, 0, sizeof(info));
  if constexpr (std::is_same_v<Info, bpf_prog_info>) {
    info.nr_map_ids = first_map != nullptr ? 1 : 0;
    info.map_ids = reinterpret_cast<uintptr_t>(first_map);
  }
  uint32_t size = sizeof(info);
  os::must(bpf_obj_get_info_by_fd(descriptor, &info, &size), "ask about a BPF program");
  return info;
}

}  // namespace

std::optional<CallHook> CallHook::attach(const char* tracepoint, int program, int marks) {
  const uint64_t network = programs::proc::namespace_of(gettid(), "net");
  for (uint32_t id = 0; bpf_link_get_next_id(id, &id) == 0;) {
    std::optional<CallHook> hook = open(id, program);
    if (hook && hook->mark_of(kNetwork) == network) return hook;
  }
  CallHook hook;
  hook.program_ = own(fcntl(program, F_DUPFD_CLOEXEC, 0));
  hook.marks_ = own(fcntl(marks, F_DUPFD_CLOEXEC, 0));
  if (!hook.program_ || !hook.set_mark(kNetwork, network)) return std::nullopt;
  hook.link_ = own(bpf_raw_tracepoint_open(tracepoint, program));
  return hook.link_ ? std::optional(std::move(hook)) : std::nullopt;
}

// A program's tag is a hash of its instructions.
std::optional<CallHook> CallHook::open(uint32_t link_id, int program) {
  CallHook hook;
  hook.link_ = own(bpf_link_get_fd_by_id(link_id));
  if (!hook.link_) return std::nullopt;
  const auto link = describe<bpf_link_info>(hook.link_.get());
  if (link.type != BPF_LINK_TYPE_RAW_TRACEPOINT) return std::nullopt;
  hook.program_ = own(bpf_prog_get_fd_by_id(link.prog_id));
  if (!hook.program_) return std::nullopt;
  uint32_t map_id = 0;
  const auto theirs = describe<bpf_prog_info>(hook.program_.get(), &map_id);
  if (!std::ranges::equal(theirs.tag, describe<bpf_prog_info>(program).tag)) return std::nullopt;
  hook.marks_ = own(bpf_map_get_fd_by_id(map_id));
  return hook;
}

bool CallHook::set_mark(uint64_t memory, uint64_t mark) const {
  return bpf_map_update_elem(marks_.get(), &memory, &mark, BPF_ANY) == 0;
}

uint64_t CallHook::mark_of(uint64_t memory) const {
  uint64_t mark = 0;
  bpf_map_lookup_elem(marks_.get(), &memory, &mark);
  return mark;
}

void CallHook::erase_mark(uint64_t memory) const { bpf_map_delete_elem(marks_.get(), &memory); }

uint64_t CallHook::count_skips() const { return describe<bpf_prog_info>(program_.get()).recursion_misses; }

}  // namespace keyspan::pager
