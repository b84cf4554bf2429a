#include "model/machine.h"

#include "base/check.h"
#include "base/codec.h"

namespace keyspan {

Bytes Machine::snapshot() const {
  Encoder out;
  encode_state(out);
  return out.finish();
}

void Machine::restore(const Bytes& snapshot) {
  Decoder in(snapshot);
  decode_state(in);
  KS_CHECK(in.left() == 0);
}

}  // namespace keyspan
