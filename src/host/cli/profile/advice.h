#pragma once

// The words for each cause that a profile can find.

#include <string>

#include "cli/admin_client.h"

namespace keyspan::cli {

struct Advice {
  std::string cause;
  std::string remedy;
};

// For one of a page row's "reasons".
Advice advise_on_faults(const Json& reason);

// For the time that any other row's threads spent waiting for Keyspan.
Advice advise_on_stall(const Json& row);

// For the time that they slept.
Advice advise_on_sleep(const Json& row);

Advice advise_on_shared_page(const Json& page);

}  // namespace keyspan::cli
