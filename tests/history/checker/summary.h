// What a run did, as opposed to whether it was right: rates, deaths, and the stalls around each fault.
#pragma once

#include <nlohmann/json.hpp>

#include "history/checker/history.h"

namespace history {

// Calls are timed for `window` after each fault.
nlohmann::ordered_json summarize(const History& history, const Findings& findings, Nanos window);
void print_summary(const nlohmann::ordered_json& summary);

}  // namespace history
