#include "bpf/object.h"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <malloc.h>
#include <sys/mman.h>

#include "os/fd.h"

namespace keyspan::bpf {
namespace {

constexpr char kCannotLoad[] =
    "cannot load a BPF program (that needs CAP_BPF and CAP_PERFMON, no "
    "lockdown=confidentiality, and a kernel with CONFIG_BPF_EVENTS and CONFIG_DEBUG_INFO_BTF)";

}  // namespace

Object::Object(std::string_view compiled)
    : object_(bpf_object__open_mem(compiled.data(), compiled.size(), nullptr), bpf_object__close) {
  os::must(object_ ? bpf_object__load(object_.get()) : -1, kCannotLoad);
  malloc_trim(0);  // libbpf has read megabytes of the kernel's types
}

int Object::program(const char* name) const {
  return os::must(bpf_program__fd(bpf_object__find_program_by_name(object_.get(), name)), kCannotLoad);
}

int Object::map(const char* name) const {
  return os::must(bpf_object__find_map_fd_by_name(object_.get(), name), kCannotLoad);
}

void* Object::map_call(size_t size) const {
  void* start = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, map(".data.call"), 0);
  os::must(start == MAP_FAILED ? -1 : 0, kCannotLoad);
  return start;
}

void Object::run(int program) {
  bpf_test_run_opts options{.sz = sizeof(options)};
  os::must(bpf_prog_test_run_opts(program, &options), "run a BPF program");
}

}  // namespace keyspan::bpf
