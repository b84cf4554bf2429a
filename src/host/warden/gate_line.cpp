#include "warden/gate_line.h"

#include <bpf/bpf.h>
#include <sched.h>

#include <array>
#include <span>

#include "bpf/object.h"
#include "os/fd.h"

KS_EMBED_BPF(gate_line);

namespace keyspan::warden {
namespace {

struct Probe {
  bpf::Object object{gate_line};
  int look = object.program("look");
  os::Fd leavers{os::must(bpf_link_create(object.program("list_leavers"), 0, BPF_TRACE_ITER, nullptr),
                          "cannot run a BPF iterator over the machine's threads")};
  GateLineCall* call = object.map_call<GateLineCall>();
};

const Probe& probe() {
  static const Probe only;
  return only;
}

void set_real_time(pid_t thread, bool is_on) {
  const sched_param priority{.sched_priority = is_on ? 1 : 0};
  sched_setscheduler(thread, is_on ? SCHED_RR : SCHED_OTHER, &priority);
}

}  // namespace

GateLine::GateLine(int file) : file_(file) { probe(); }

void GateLine::load() { probe(); }

GateLineCall GateLine::look(uint64_t page) const {
  probe().call->page = page;
  probe().call->file = file_;
  bpf::Object::run(probe().look);
  return *probe().call;
}

void GateLine::hurry() {
  const bool has_waiters = look().length > 1;
  if (!has_waiters && raised_.empty()) return;
  const os::Fd list(std::max(-1, bpf_iter_create(probe().leavers.get())));
  if (!list) return;
  const absl::flat_hash_set<pid_t> earlier = std::exchange(raised_, {});
  std::array<GateLeaver, 512> leavers;
  for (ssize_t size = 0; (size = read(list.get(), leavers.data(), sizeof leavers)) > 0;) {
    for (const auto [thread, is_in_line] : std::span(leavers).first(size / sizeof(GateLeaver))) {
      const bool was_raised = earlier.contains(thread);
      const bool is_raised = thread != 0 && is_in_line != 0 && (has_waiters || was_raised);
      if (is_raised != was_raised) set_real_time(thread, is_raised);
      if (is_raised) raised_.insert(thread);
    }
  }
}

}  // namespace keyspan::warden
