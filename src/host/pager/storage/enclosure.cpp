#include "pager/storage/enclosure.h"

#include "pager/storage/enclosure_call.h"

KS_EMBED_BPF(enclosure);

namespace keyspan::pager {

Enclosures::Enclosures()
    : object_(enclosure), program_(object_.program("examine")), call_(object_.map_call<EnclosureCall>()) {}

bool Enclosures::is_harmless(int socket) const {
  call_->socket = socket;
  bpf::Object::run(program_);
  return call_->harmless != 0;
}

}  // namespace keyspan::pager
