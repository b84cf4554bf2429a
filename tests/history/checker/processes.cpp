// What can be judged from one process's record and the fault log.

#include <fmt/format.h>

#include <set>

#include "history/checker/checks.h"

namespace history {
namespace {

constexpr std::array kComplaints{"P1 an object vanished",          "P2 impossible semaphore values",
                                 "P3 damaged or unwanted message", "P3 repeated or reordered message",
                                 "P4 stale or early value",        "P4 damaged page"};

bool may_fail_so(const Record& record) {
  const bool no_wait = (record.flags & kNoWait) != 0;
  const int error = record.error;
  switch (record.kind) {
    case Kind::Acquire:
      return (error == EAGAIN && (record.flags & (kNoWait | kTimed)) != 0) || (error == EINTR && !no_wait);
    case Kind::Send:
      return error == (no_wait ? EAGAIN : EINTR);
    case Kind::Receive:
      return error == (no_wait ? ENOMSG : EINTR);
    case Kind::Create:
      return error == EEXIST;
    case Kind::Find:
      return error == ENOENT;
    case Kind::Stat:
    case Kind::Remove:
      return error == EINVAL || error == EIDRM;
    default:
      return record.is_access() && record.kind != Kind::ProbePage && error == kBusError;
  }
}

void check_record(const Process& process, const Record& record, Nanos death, Findings& findings) {
  if (record.kind == Kind::Complaint) {
    findings.add(kComplaints.at(record.detail), describe(process, record));
  } else if (!record.returned()) {
    return;
  } else if (record.error == EINTR && (record.flags & kSignalled) == 0) {
    findings.add("P0 invented EINTR", describe(process, record));
  } else if (record.error != 0 && !may_fail_so(record)) {
    findings.add("P0 unexpected error", describe(process, record));
  } else if (record.error == 0 && !record.is_access() && record.start > death) {
    findings.add("P5 a call succeeded on a node that was cut off", describe(process, record));
  }
}

// Without these the other checks could pass on nothing.
void check_complete(const History& history, Findings& findings) {
  constexpr char kRule[] = "the history is incomplete";
  std::set<uint32_t> nodes;
  std::vector<const Process*> auditors;
  Nanos last_activity = 0;
  for (const Process& process : history.processes) {
    if (process.header.role == Role::Auditor) {
      auditors.push_back(&process);
    } else {
      nodes.insert(process.header.node);
      last_activity = std::max(last_activity, process.last_sign_of_life());
    }
  }
  if (nodes.size() != history.plan.nodes) {
    findings.add(kRule,
                 fmt::format("it has records of {} of the {} nodes", nodes.size(), history.plan.nodes));
  }
  const auto began_after = [&](const Process* auditor) {
    return auditor->header.began + history.assumed.skew >= last_activity;
  };
  if (std::ranges::count_if(auditors, began_after) < history.plan.shares) {
    findings.add(kRule, "no whole audit began after the last process ended");
  }
}

}  // namespace

void check_processes(const History& history, Findings& findings) {
  for (const Process& process : history.processes) {
    const Header& header = process.header;
    const Nanos death = history.faults.death(header.node, header.began) + history.assumed.skew;
    for (const Record& record : process.records) check_record(process, record, death, findings);
    if (!process.finished() && !history.faults.may_have_killed(header.node, header.began)) {
      const bool watched_last =
          !process.records.empty() && process.records.back().start >= header.unwatched.start;
      findings.add("a process hung or died on a healthy node",
                   describe(process, watched_last ? process.records.back() : header.unwatched));
    }
  }
  check_complete(history, findings);
}

Findings check(const History& history) {
  Findings findings;
  Order order(history);
  check_processes(history, findings);
  check_keys(order, findings);
  check_locks(order, findings);  // tells check_queues when undos were seen
  check_queues(history, order, findings);
  check_memory(order, findings);
  check_lost_pages(history, findings);
  order.check(findings);
  return findings;
}

}  // namespace history
