#pragma once

#include "history/checker/order.h"

namespace history {

// Runs all of the checks below, then Order::check.
Findings check(const History& history);

void check_processes(const History& history, Findings& findings);
void check_keys(Order& order, Findings& findings);
void check_locks(Order& order, Findings& findings);
void check_queues(const History& history, Order& order, Findings& findings);
void check_memory(Order& order, Findings& findings);
void check_lost_pages(const History& history, Findings& findings);

}  // namespace history
