#include "warden/stray_search.h"

#include <bpf/bpf.h>

#include "bpf/object.h"

KS_EMBED_BPF(stray_search);

namespace keyspan::warden {

StraySearch StraySearch::load() {
  static const bpf::Object object(stray_search);
  static const StraySearch only = [] {
    StraySearch search;
    search.link_ = os::must(bpf_link_create(object.program("list_strays"), 0, BPF_TRACE_ITER, nullptr),
                            "cannot run a BPF iterator over the machine's threads");
    search.call_ = object.map_call<StraySearchCall>();
    return search;
  }();
  return only;
}

os::Fd StraySearch::open(ino_t pid_namespace, std::string_view group_name) const {
  call_->pid_namespace = pid_namespace;
  group_name.copy(reinterpret_cast<char*>(call_->group_name), sizeof(call_->group_name));
  return os::Fd(std::max(-1, bpf_iter_create(link_)));
}

}  // namespace keyspan::warden
