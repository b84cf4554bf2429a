#include "pager/address_spaces/address_space.h"

#include <bpf/bpf.h>
#include <sys/sysmacros.h>

#include "base/check.h"
#include "bpf/object.h"

KS_EMBED_BPF(address_space);

namespace keyspan::pager {
namespace {

constexpr int kMinorBits = 20;

struct Probe {
  bpf::Object object{address_space};
  int read_state = object.program("read_state");
  int find_mapping = object.program("find_mapping");
  int read_thread = object.program("read_thread");
  AddressSpaceCall* call = object.map_call<AddressSpaceCall>();
};

Probe& probe() {
  static Probe only;
  return only;
}

// Runs the program on `call`, for the first thread that it accepts. False if it could not be run.
bool iterate(os::Fd& iterator, int program, bpf_iter_link_info threads) {
  AddressSpaceCall& call = *probe().call;
  call.error = -ESRCH;
  char none = 0;
  if (iterator) std::ignore = read(iterator.get(), &none, 1);
  if (call.error != -ESRCH) return true;

  // The first question, or the iterator's thread has ended.
  const bpf_link_create_opts options{
      .sz = sizeof(options), .iter_info = &threads, .iter_info_len = sizeof(threads)};
  const os::Fd link(std::max(-1, bpf_link_create(program, 0, BPF_TRACE_ITER, &options)));
  iterator = os::Fd(std::max(-1, bpf_iter_create(link.get())));
  if (iterator) std::ignore = read(iterator.get(), &none, 1);
  return static_cast<bool>(iterator);
}

}  // namespace

void load_address_space_probe() {
  if (!ProcessMappings(getpid()).at(0) && probe().call->error != -EBUSY)
    throw std::runtime_error("cannot run a BPF iterator over a process's threads");
}

SpaceState state_of(const os::Fd& userfault) {
  probe().call->userfault = userfault.get();
  bpf::Object::run(probe().read_state);
  KS_CHECK(probe().call->error == 0);
  return probe().call->state;
}

std::optional<KernelMapping> ProcessMappings::at(uint64_t address) {
  if (process_ == 0) return KernelMapping{};
  AddressSpaceCall& call = *probe().call;
  call = {.address = address};
  bpf_iter_link_info threads{};
  threads.task.pid = process_;
  if (!iterate(iterator_, probe().find_mapping, threads) || call.error == -EBUSY) return std::nullopt;
  return call.mapping;
}

uint64_t ProcessMappings::memory() {
  probe().call->memory = 0;
  at(0);
  return probe().call->memory;
}

std::optional<SleepingThread> ThreadRegisters::read() {
  std::optional<SleepingThread> thread = read_fully(0);
  if (thread && thread->in_call != 0) thread.reset();
  return thread;
}

std::optional<SleepingThread> ThreadRegisters::read_fully(uint64_t address) {
  probe().call->address = address;
  bpf_iter_link_info threads{};
  threads.task.tid = thread_;
  if (thread_ == 0 || !iterate(iterator_, probe().read_thread, threads) || probe().call->error != 0)
    return std::nullopt;
  return probe().call->thread;
}

std::optional<bool> ProcessMappings::shows(uint64_t address, const FileId& file, pages::PageIndex page) {
  const std::optional<KernelMapping> found = at(address);
  if (!found) return std::nullopt;
  return found->inode == file.inode &&
         makedev(found->device >> kMinorBits, found->device % (1 << kMinorBits)) == file.device &&
         found->first + (address - found->start) / pages::kPageSize == page;
}

}  // namespace keyspan::pager
