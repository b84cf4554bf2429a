#include "programs/stamp.h"

#include <unistd.h>

#include <stdexcept>

#include "bpf/object.h"
#include "programs/stamp_call.h"

KS_EMBED_BPF(stamp);

namespace keyspan::programs {
namespace {

uint64_t digest_of(pid_t host_tid) {
  static const bpf::Object object(stamp);
  static const int program = object.program("read_stamp");
  static auto* const call = object.map_call<StampCall>();
  call->thread = host_tid;
  bpf::Object::run(program);
  return call->stamp;
}

}  // namespace

void CredentialStamp::load() {
  if (!CredentialStamp(gettid()).holds())
    throw std::runtime_error("cannot read a thread's credentials through BPF");
}

CredentialStamp::CredentialStamp(pid_t host_tid) : host_tid_(host_tid), digest_(digest_of(host_tid)) {}

bool CredentialStamp::holds() const { return digest_ != 0 && digest_of(host_tid_) == digest_; }

}  // namespace keyspan::programs
