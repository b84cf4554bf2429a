// P4. A word is a register whose value is its version. SIGBUS needs a writer that died with the page.

#include <set>

#include "history/checker/checks.h"

namespace history {
namespace {

bool is_write(const Record& record) { return record.kind == Kind::Store || record.kind == Kind::Increment; }

// One run of the recorder on one node, which was killed.
struct DeadNode {
  std::vector<const Process*> processes;
  Nanos last_sign_of_life = 0;
};

std::vector<DeadNode> dead_nodes(const History& history) {
  std::map<std::pair<uint32_t, uint32_t>, DeadNode> lives;
  for (const Process& process : history.processes) {
    if (process.header.role == Role::Auditor) continue;
    DeadNode& node = lives[{process.header.node, process.header.life}];
    node.processes.push_back(&process);
    node.last_sign_of_life = std::max(node.last_sign_of_life, process.last_sign_of_life());
  }
  std::vector<DeadNode> dead;
  for (const auto& [name, node] : lives) {
    if (!std::ranges::all_of(node.processes, &Process::finished)) dead.push_back(node);
  }
  return dead;
}

// The start of its last releasing call that returned.
Nanos last_release(const Process& process) {
  Nanos start = 0;
  for (const Record& record : process.records) {
    const bool releases =
        record.kind == Kind::Release || record.kind == Kind::Send || record.kind == Kind::Acquire;
    if (record.succeeded() && releases) start = record.start;
  }
  return start;
}

bool has_rested(const History& history, const DeadNode& node, Nanos since) {
  const Assumptions& assumed = history.assumed;
  return history.faults.longest_calm(since, node.last_sign_of_life) > assumed.save_within + assumed.skew;
}

bool certainly_saved(const History& history, const DeadNode& node, Nanos released, const Record& write) {
  if (!write.returned()) return false;
  if (write.error != 0) return true;
  return write.end <= released || has_rested(history, node, write.end);
}

// For each watched page that may be lost, the time from which it may be.
std::map<uint32_t, Nanos> pages_at_risk(const History& history, const std::vector<DeadNode>& dead) {
  std::map<uint32_t, Nanos> at_risk;
  for (const DeadNode& node : dead) {
    std::set<uint32_t> pages;
    Nanos released = 0;
    for (const Process* process : node.processes) released = std::max(released, last_release(*process));
    for (const Process* process : node.processes) {
      for (const Record& record : process->records) {
        if (is_write(record) && !certainly_saved(history, node, released, record))
          pages.insert(record.object);
      }
    }
    for (const uint32_t page : pages) {
      Nanos& since = at_risk.try_emplace(page, kNever).first->second;
      since = std::min(since, node.last_sign_of_life);
    }
  }
  return at_risk;
}

// A dead node that has written a lazy segment may have had any of its pages.
Nanos lazy_risk(const std::vector<DeadNode>& dead) {
  Nanos since = kNever;
  for (const DeadNode& node : dead) {
    const auto has_written = [](const Process* process) {
      return std::ranges::any_of(process->records, is_write);
    };
    if (std::ranges::any_of(node.processes, has_written)) since = std::min(since, node.last_sign_of_life);
  }
  return since;
}

// The writes to such a page are not known, only who may have made them.
Nanos unwatched_risk(const Plan& plan, uint32_t page, const std::vector<DeadNode>& dead) {
  Nanos since = kNever;
  for (const DeadNode& node : dead) {
    const bool may_write =
        page < plan.private_page(0) ||
        (page - plan.private_page(0)) / plan.workers_per_node == node.processes[0]->header.node;
    if (may_write) since = std::min(since, node.last_sign_of_life);
  }
  return since;
}

}  // namespace

void check_memory(Order& order, Findings& findings) {
  std::map<std::pair<uint32_t, int>, Register> words;
  order.for_each_call([&](EventId id, const Process&, const Record& record) {
    if ((record.kind != Kind::Load && !is_write(record)) || record.error != 0) return;
    Register& word = words[{record.object, record.detail}];
    if (!is_write(record)) {
      if (record.returned()) word.read(record.value, id);
    } else if (record.returned()) {
      word.write(record.value, id);
    } else {
      word.maybe_write(record.start);
    }
  });
  for (auto& [name, word] : words) word.constrain(order, "P4 a write was lost or invented", findings);
}

void check_lost_pages(const History& history, Findings& findings) {
  const std::vector<DeadNode> dead = dead_nodes(history);
  const std::map<uint32_t, Nanos> at_risk = pages_at_risk(history, dead);
  const Nanos any_since = history.assumed.strict_saves ? kNever : lazy_risk(dead);
  for (const Process& process : history.processes) {
    for (const Record& record : process.records) {
      if (record.error != kBusError || !record.returned() || record.kind == Kind::ProbePage) continue;
      const auto risk = at_risk.find(record.object);
      const Nanos since = !record.watched()       ? unwatched_risk(history.plan, record.object, dead)
                          : risk == at_risk.end() ? kNever
                                                  : risk->second;
      if (record.end + history.assumed.skew < std::min(since, any_since)) {
        findings.add("P4 SIGBUS for a page that no dead node had out for writing", describe(process, record));
      }
    }
  }
}

}  // namespace history
