#include "council/health/reliefs.h"

#include <absl/container/flat_hash_map.h>
#include <spdlog/spdlog.h>

#include "base/planted_bug.h"
#include "base/probe.h"
#include "council/health/outliers.h"

namespace keyspan::council {
namespace {

// A node is checked again after its term, which doubles each time that it is found slow. Relieved of its
// load, it may pass and then fail again, so the term is forgotten only after a long time of health.
constexpr Duration kFirstTerm = 30s;
constexpr Duration kLongestTerm = 32min;

// One node in so many, or one in all. Their load falls on the rest, which must not become slow in turn.
constexpr size_t kNodesPerRelief = 10;

constexpr Duration kCheckPatience = kCheckRounds * kCheckRound + 2s;
constexpr Duration kOrderEvery = 250ms;
constexpr Duration kPauseBetweenChecks = 1s;
constexpr Duration kLookEvery = 100ms;
constexpr Duration kShortageMemory = 30s;

// The nodes that would hold shards, by domain.
class Holders {
 public:
  explicit Holders(int copies) : copies_(copies) {}

  void add(const Member& member) {
    if (!member.stays()) return;
    ++nodes_;
    if (sizes_[member.domain]++ == 0 || member.domain.empty()) ++domains_;
  }

  // False, and no change, if a shard's copies would then be fewer or closer together.
  bool remove(const Member& member) {
    const int nodes = member.stays() ? 1 : 0;
    const int domains = member.domain.empty() || sizes_[member.domain] == 1 ? nodes : 0;
    if (nodes_ - nodes < copies_ || (domains > 0 && domains_ <= copies_)) return false;
    nodes_ -= nodes;
    domains_ -= domains;
    sizes_[member.domain] -= nodes;
    return true;
  }

 private:
  int copies_;
  int nodes_ = 0;
  int domains_ = 0;
  absl::flat_hash_map<std::string, int> sizes_;
};

}  // namespace

void Reliefs::receive(const Complaint& complaint) {
  if (complaint.ward == kNoNode) return note_shortage();
  for (const NodeId node : {complaint.from, complaint.ward}) {
    if (ledger_.map().find(node) != nullptr) ++complaints_[node];
  }
}

void Reliefs::receive(CheckReport report) {
  if (!check_ || report.check != check_->order.check) return;
  const std::vector<NodeId>& panel = check_->order.panel;
  const auto place = std::ranges::find(panel, report.from);
  if (place != panel.end() && report.peers.size() == panel.size())
    check_->reports[place - panel.begin()] = std::move(report);
}

void Reliefs::note_shortage() { short_until_ = context_.now() + kShortageMemory; }

void Reliefs::review() {
  const Time now = context_.now();
  if (!check_ && now >= next_check_at_ && !roster_.is_behind()) {
    next_check_at_ = now + kLookEvery;
    if (std::vector<NodeId> panel = choose_panel(); !panel.empty()) {
      KS_PROBE("council: a panel is checked");
      check_ = {.order = {context_.random() | 1, std::move(panel)}, .began = now};
      check_->reports.resize(check_->order.panel.size());
    }
  }
  if (!check_) return;
  if (now >= check_->began + kCheckPatience ||
      std::ranges::all_of(check_->reports, [](const auto& report) { return report.has_value(); })) {
    conclude(*check_);
    check_.reset();
    next_check_at_ = now + kPauseBetweenChecks;
  } else if (now >= check_->ordered_at + kOrderEvery) {
    check_->ordered_at = now;
    for (size_t place = 0; place < check_->reports.size(); ++place) {
      const Member* member = ledger_.map().find(check_->order.panel[place]);
      if (member != nullptr && !check_->reports[place]) context_.post.send(member->address, check_->order);
    }
  }
}

// A new leader knows no terms, and gives each the first.
bool Reliefs::is_due(NodeId node, const Member& member) {
  if (!member.is_relieved() || member.relief == Relief::Ordered) return false;
  if (!records_.contains(node)) begin_term(node);
  return context_.now() >= records_.at(node).term_ends;
}

bool Reliefs::may_relieve_another() const {
  const auto& members = ledger_.map().members;
  const size_t relieved = std::ranges::count_if(members, [](const auto& each) {
    return each.second.is_relieved() && each.second.incarnation != kNoIncarnation;
  });
  return context_.self.relieves_slow_nodes && context_.now() >= short_until_ &&
         (relieved < std::max<size_t>(members.size() / kNodesPerRelief, 1) ||
          KS_PLANTED_BUG("endless-relief"));
}

// Up to half are there for cause, and the others by chance. Empty if nobody needs a check.
std::vector<NodeId> Reliefs::choose_panel() {
  const absl::btree_map<NodeId, int> complaints = std::exchange(complaints_, {});
  const bool hears_complaints = !complaints.empty() && may_relieve_another();
  std::vector<std::pair<int, NodeId>> named;
  for (const auto& [node, member] : ledger_.map().members) {
    if (member.incarnation == kNoIncarnation) continue;
    if (is_due(node, member)) {
      named.emplace_back(INT_MAX, node);
    } else if (hears_complaints && !member.is_relieved() && complaints.contains(node)) {
      named.emplace_back(complaints.at(node), node);
    }
  }
  if (named.empty()) return {};
  std::ranges::shuffle(named, context_.random);
  std::ranges::stable_sort(named, std::greater(), &std::pair<int, NodeId>::first);
  named.resize(std::min(named.size(), kPanelSize / 2));
  std::vector<NodeId> panel;
  panel.reserve(kPanelSize);
  for (const auto& [weight, node] : named) panel.push_back(node);

  std::vector<NodeId> others;
  for (const auto& [node, member] : ledger_.map().members) {
    if (!member.suspected && !member.is_relieved() && std::ranges::count(panel, node) == 0)
      others.push_back(node);
  }
  std::ranges::sample(others, std::back_inserter(panel), static_cast<int>(kPanelSize - panel.size()),
                      context_.random);
  return panel;
}

void Reliefs::conclude(const Check& check) {
  const ClusterMap& map = ledger_.map();
  absl::erase_if(records_, [&](const auto& entry) {
    const Member* member = map.find(entry.first);
    return member == nullptr ||
           (!member->is_relieved() && context_.now() > entry.second.term_ends + kLongestTerm);
  });
  const std::vector<Relief> found = find_outliers(check.reports);
  bool may_add = may_relieve_another() && std::ranges::all_of(check.reports, [](const auto& report) {
                   return !report || report->has_room;
                 });
  for (size_t place = 0; place < found.size(); ++place) {
    const NodeId node = check.order.panel[place];
    const Member* member = map.find(node);
    if (member == nullptr) continue;
    const bool is_slow = found[place] != Relief::None;
    if (member->is_relieved() ? !is_due(node, *member) : !is_slow || !std::exchange(may_add, false)) continue;
    wishes_.try_emplace(node, found[place]);
    if (is_slow) begin_term(node);
  }
}

void Reliefs::begin_term(NodeId node) {
  Record& record = records_[node];
  record.term = std::clamp(2 * record.term, kFirstTerm, kLongestTerm);
  record.term_ends = context_.now() + record.term;
}

bool Reliefs::decide(Delta& delta) {
  const ClusterMap& map = ledger_.map();
  const absl::btree_map<NodeId, Relief> wishes = std::exchange(wishes_, {});
  const auto next_of = [&](NodeId node) -> const Member* {
    const auto change = delta.members.find(node);
    if (change == delta.members.end()) return map.find(node);
    const std::optional<Member>& member = change->second;
    return member ? &*member : nullptr;
  };

  // Those that are relieved already come first, so that a new relief ends none.
  std::vector<NodeId> candidates;
  for (const auto& [node, member] : map.members) {
    if (member.is_relieved()) candidates.push_back(node);
  }
  for (const auto& [node, relief] : wishes) {
    if (map.find(node) != nullptr && !map.find(node)->is_relieved()) candidates.push_back(node);
  }
  if (candidates.empty()) return false;

  Holders holders(map.settings.copies);
  for (const auto& [node, member] : map.members) {
    if (!delta.members.contains(node)) holders.add(member);
  }
  for (const auto& [node, member] : delta.members) {
    if (member) holders.add(*member);
  }

  bool begins = false;
  for (const NodeId node : candidates) {
    const Member* member = next_of(node);
    if (member == nullptr) continue;
    const Relief wanted = wishes.contains(node) ? wishes.at(node) : member->relief;
    const char* ending = wanted == Relief::None ? "it is no longer found slow, or an operator said so"
                         : context_.now() < short_until_ ? "other nodes are short of memory"
                         : !holders.remove(*member)      ? "too few other nodes or domains are left"
                                                         : nullptr;
    Member next = *member;
    next.relief = ending == nullptr ? wanted : Relief::None;
    if (next.relief == member->relief) continue;
    if (ending == nullptr) {
      KS_PROBE("council: a node is relieved");
      spdlog::warn("council: {} is relieved of its shards: {}", next.name, describe(next.relief));
    } else {
      KS_PROBE("council: a relief ends");
      spdlog::info("council: {} takes shards again: {}", next.name, ending);
    }
    begins |= !member->is_relieved();
    delta.members[node] = std::move(next);
  }
  return begins;
}

}  // namespace keyspan::council
