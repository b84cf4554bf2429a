#include "pager/address_space.h"

#include <bpf/bpf.h>
#include <sys/sysmacros.h>

#include "base/check.h"
#include "pager/bpf_object.h"

KS_EMBED_BPF(address_space);

namespace keyspan::pager {
namespace {

constexpr int kMinorBits = 20;

struct Probe {
  BpfObject object{address_space};
  int read_state = object.program("read_state");
  int find_mapping = object.program("find_mapping");
  AddressSpaceCall* call = object.map_call<AddressSpaceCall>();
};

Probe& probe() {
  static Probe only;
  return only;
}

os::Fd open_iterator(pid_t process) {
  bpf_iter_link_info threads{};
  threads.task.pid = process;
  const bpf_link_create_opts options{
      .sz = sizeof(options), .iter_info = &threads, .iter_info_len = sizeof(threads)};
  const os::Fd link(std::max(-1, bpf_link_create(probe().find_mapping, 0, BPF_TRACE_ITER, &options)));
  return os::Fd(std::max(-1, bpf_iter_create(link.get())));
}

}  // namespace

void load_address_space_probe() {
  if (!ProcessMappings(getpid()).at(0) && probe().call->error != -EBUSY)
    throw std::runtime_error("cannot run a BPF iterator over a process's threads");
}

SpaceState state_of(const os::Fd& userfault) {
  probe().call->userfault = userfault.get();
  BpfObject::run(probe().read_state);
  KS_CHECK(probe().call->error == 0);
  return probe().call->state;
}

std::optional<KernelMapping> ProcessMappings::at(uint64_t address) {
  if (process_ == 0) return KernelMapping{};
  AddressSpaceCall& call = *probe().call;
  call = {.error = -ESRCH, .address = address};
  char none = 0;
  if (iterator_) std::ignore = read(iterator_.get(), &none, 1);
  if (call.error == -ESRCH) {  // the first question, or the iterator's thread has ended
    iterator_ = open_iterator(process_);
    if (!iterator_) return std::nullopt;
    std::ignore = read(iterator_.get(), &none, 1);
  }
  return call.error == -EBUSY ? std::nullopt : std::optional(call.mapping);
}

std::optional<bool> ProcessMappings::shows(uint64_t address, const FileId& file, pages::PageIndex page) {
  const std::optional<KernelMapping> found = at(address);
  if (!found) return std::nullopt;
  return found->inode == file.inode &&
         makedev(found->device >> kMinorBits, found->device % (1 << kMinorBits)) == file.device &&
         found->first + (address - found->start) / pages::kPageSize == page;
}

}  // namespace keyspan::pager
