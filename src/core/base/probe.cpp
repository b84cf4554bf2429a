#include "base/probe.h"

namespace keyspan {

std::vector<Probe*>& Probe::all() {
  static std::vector<Probe*> probes;
  return probes;
}

}  // namespace keyspan
