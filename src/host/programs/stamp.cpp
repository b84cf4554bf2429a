#include "programs/stamp.h"

#include <unistd.h>

#include <csignal>
#include <stdexcept>

#include "bpf/object.h"
#include "programs/stamp_call.h"

KS_EMBED_BPF(stamp);

namespace keyspan::programs {
namespace {

struct Probe {
  bpf::Object object{stamp};
  int read_stamp = object.program("read_stamp");
  int translate = object.program("translate");
  int find_last_child = object.program("find_last_child");
  int find_forker = object.program("find_forker");
  StampCall* call = object.map_call<StampCall>();
};

const Probe& probe() {
  static const Probe only;
  return only;
}

StampCall examine(pid_t host_tid) {
  probe().call->thread = host_tid;
  bpf::Object::run(probe().read_stamp);
  return *probe().call;
}

}  // namespace

pid_t find_host_thread(pid_t neighbour, pid_t tid) {
  probe().call->thread = neighbour;
  probe().call->inner = tid;
  bpf::Object::run(probe().translate);
  return static_cast<pid_t>(probe().call->outer);
}

pid_t find_host_group(pid_t neighbour, pid_t group) {
  find_host_thread(neighbour, group);
  return static_cast<pid_t>(probe().call->outer_group);
}

pid_t find_last_child(pid_t host_tid) {
  probe().call->thread = host_tid;
  bpf::Object::run(probe().find_last_child);
  return static_cast<pid_t>(probe().call->outer);
}

pid_t find_forker(pid_t host_pid) {
  probe().call->thread = host_pid;
  bpf::Object::run(probe().find_forker);
  return static_cast<pid_t>(probe().call->outer);
}

uint64_t count_execs(pid_t host_tid) { return examine(host_tid).execs; }

bool is_process_ending(pid_t host_tid) {
  constexpr uint32_t kGroupExit = 4;  // in linux/sched/signal.h
  return (examine(host_tid).process_flags & kGroupExit) != 0;
}

void CredentialStamp::load() {
  if (!CredentialStamp(gettid()).holds())
    throw std::runtime_error("cannot read a thread's credentials through BPF");
}

CredentialStamp::CredentialStamp(pid_t host_tid) : host_tid_(host_tid), digest_(examine(host_tid).stamp) {}

bool CredentialStamp::holds() {
  if (digest_ == 0) return false;
  const StampCall found = examine(host_tid_);
  until_alarm_ = Duration(found.until_alarm);
  return found.stamp == digest_;
}

Time CredentialStamp::alarm(Time now) const {
  constexpr Duration kLongestDelivery = 100ms;  // a thread may not yet have reported a signal that is past
  return until_alarm_ < -kLongestDelivery ? kNever : now + until_alarm_;
}

JobControl job_control_of(pid_t host_tid) {
  // From linux/sched/jobctl.h.
  constexpr int kStopPending = 17, kTrapStop = 19, kListening = 22, kTrapFreeze = 23, kStopped = 26;
  const StampCall found = examine(host_tid);
  const auto has = [bits = found.job_control](int bit) { return (bits >> bit & 1) != 0; };
  return {.stop = has(kStopPending),
          .trap = has(kTrapStop),
          .freeze = has(kTrapFreeze),
          .is_stopped = has(kStopped) || has(kListening) || found.traced_signal == SIGSTOP};
}

}  // namespace keyspan::programs
