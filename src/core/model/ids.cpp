#include "model/ids.h"

#include <fmt/format.h>

namespace keyspan {

std::string to_string(const Address& address) {
  return fmt::format("{}.{}.{}.{}:{}", address.ip >> 24, address.ip >> 16 & 255, address.ip >> 8 & 255,
                     address.ip & 255, address.port);
}

}  // namespace keyspan
