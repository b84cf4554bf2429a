#include "x86/lookahead/flow_graph.h"

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>

#include <numeric>
#include <span>
#include <utility>

#include "x86/lookahead/view.h"

namespace keyspan::x86::ahead {

namespace {

constexpr size_t kMostNodes = 12'000;
constexpr int kNone = FlowGraph::kNone;

std::array<Op*, 2> successors(View& view, const Op& op, uint64_t end) {
  const bool goes_on =
      op.what != Do::Return && op.what != Do::Jump && op.length != 0 && op.rip + op.length != end;
  const bool jumps = (op.what == Do::Jump || op.what == Do::JumpIf) && op.to.type == Arg::Immediate;
  return {goes_on ? view.op_at(op.rip + op.length) : nullptr, jumps ? view.op_at(op.immediate) : nullptr};
}

std::vector<Op*> postorder(View& view, uint64_t entry, uint64_t end) {
  std::vector<Op*> order;
  std::vector<std::pair<Op*, size_t>> path{{view.op_at(entry), 0}};
  absl::flat_hash_set<const Op*> seen{path[0].first};
  while (!path.empty() && seen.size() <= kMostNodes) {
    auto& [op, tried] = path.back();
    if (tried == 2) {
      order.push_back(op);
      path.pop_back();
    } else if (Op* next = successors(view, *op, end)[1 - tried++];
               next != nullptr && seen.insert(next).second) {
      path.emplace_back(next, 0);
    }
  }
  return path.empty() ? order : std::vector<Op*>();
}

// A loop is a strongly connected part. Its inner loops are those that are left without its head.
class LoopFinder {
 public:
  explicit LoopFinder(FlowGraph& graph)
      : graph_(graph), before_(graph.nodes.size()), visited_in_(graph.nodes.size(), kNone - 1) {
    std::vector<int> all(graph.nodes.size());
    std::iota(all.begin(), all.end(), 0);
    for (const int node : all) {
      for (const int next : graph.nodes[node].next) {
        if (next != kNone) before_[next].push_back(node), ++graph.nodes[next].ways_in;
      }
    }
    split(kNone, all);
    for (size_t loop = 0; loop < graph.loops.size(); ++loop)
      split(static_cast<int>(loop), std::vector(graph.loops[loop].nodes));
  }

 private:
  bool is_left(int parent, int node) const {
    return node != kNone && graph_.nodes[node].loop == parent &&
           (parent == kNone || node != graph_.loops[parent].head);
  }

  // Kosaraju's method.
  void split(int parent, const std::vector<int>& nodes) {
    std::vector<int> order;
    std::vector<std::pair<int, size_t>> path;
    const auto enter = [&](int node) {
      if (is_left(parent, node) && std::exchange(visited_in_[node], parent) != parent)
        path.emplace_back(node, 0);
    };
    for (const int root : nodes) {
      for (enter(root); !path.empty();) {
        auto& [node, tried] = path.back();
        if (tried < 2)
          enter(graph_.nodes[node].next[tried++]);
        else
          order.push_back(node), path.pop_back();
      }
    }
    std::vector<int> part;
    const auto take = [&](int node) {
      if (visited_in_[node] == parent) visited_in_[node] = kNone - 1, part.push_back(node);
    };
    for (; !order.empty(); order.pop_back(), part.clear()) {
      take(order.back());
      for (size_t done = 0; done < part.size();) std::ranges::for_each(before_[part[done++]], take);
      if (part.size() > 1 || (part.size() == 1 && graph_.nodes[part[0]].next[1] == part[0]))
        add(parent, part);
    }
  }

  // A call that never returns can seem to lead into the middle of a loop.
  void add(int parent, std::vector<int> part) {
    std::ranges::sort(part);
    const int number = static_cast<int>(graph_.loops.size());
    for (const int node : part) graph_.nodes[node].loop = number;
    const auto entry = std::ranges::find_if(part, [&](int node) {
      return std::ranges::any_of(before_[node], [&](int from) {
        return graph_.nodes[from].loop != number && graph_.nodes[from].op->what != Do::Call;
      });
    });
    const int head = entry == part.end() ? part[0] : *entry;
    graph_.loops.push_back({parent, head, std::move(part)});
  }

  FlowGraph& graph_;
  std::vector<std::vector<int>> before_;
  std::vector<int> visited_in_;  // the loop that is being split
};

std::optional<FlowGraph::Effects> effects_of(const FlowGraph& graph, int loop) {
  FlowGraph::Effects effects;
  for (const int node : graph.loops[loop].nodes) {
    const auto& [op, next, inner, ways_in] = graph.nodes[node];
    const bool is_static = op->base == kNoRegister;
    if (op->what == Do::Refuse || op->what == Do::SystemCall || op->what == Do::Atomic ||
        (op->what >= Do::Call && op->what <= Do::RepMove) ||
        (op->stores && (op->index != kNoRegister || (!is_static && op->base != kRsp && op->base != kRbp))))
      return std::nullopt;
    effects.generals |= op->generals_written;
    effects.vectors |= op->vectors_written;
    if (op->stores) effects.stores.push_back(op), effects.needs_frame |= op->base == kRbp;
    if (graph.loops[inner].head == node) effects.loops.push_back(inner);
    for (const int way : next) {
      if (way == kNone || graph.holds(loop, way) || way == effects.exit) continue;
      if (std::exchange(effects.exit, way) != kNone) return std::nullopt;
    }
  }
  const unsigned bases = 1U << kRsp | (effects.needs_frame ? 1U << kRbp : 0);
  if (effects.exit == kNone || (effects.generals & bases) != 0) return std::nullopt;
  return effects;
}

}  // namespace

int FlowGraph::node_of(const Op* op) const {
  if (op != nullptr && op->graph == this) return op->node;
  const auto found = numbers.find(op);
  return found == numbers.end() ? kNone : found->second;
}

bool FlowGraph::holds(int loop, int node) const {
  if (node == kNone) return false;
  int around = nodes[node].loop;
  while (around > loop) around = loops[around].parent;
  return around == loop;
}

int FlowGraph::loop_left_by(const Op* branch) const {
  const int node = node_of(branch);
  int left = kNone;
  for (int loop = node == kNone ? kNone : nodes[node].loop;
       loop != kNone && !(holds(loop, nodes[node].next[0]) && holds(loop, nodes[node].next[1]));)
    left = std::exchange(loop, loops[loop].parent);
  return left;
}

int FlowGraph::meeting(int a, int b) {
  const auto [known, added] = meetings.try_emplace({a, b}, kNone);
  if (!added || a == kNone || b == kNone) return known->second;
  int common = nodes[a].loop;
  while (!holds(common, b)) common = loops[common].parent;
  const int head = common == kNone ? kNone : loops[common].head, next_lap = static_cast<int>(nodes.size());
  absl::btree_set<int> front;
  const auto reach = [&](int node) { front.insert(node == head ? next_lap : node); };
  for (reach(a), reach(b); front.size() > 1;) {
    const int first = *front.begin();
    int inner = kNone;
    for (int loop = nodes[first].loop; loop != common; loop = loops[loop].parent) inner = loop;
    for (const int node : inner == kNone ? std::span(&first, 1) : loops[inner].nodes) {
      front.erase(node);
      if (nodes[node].next == std::array{kNone, kNone}) return kNone;
      for (const int next : nodes[node].next) {
        if (next == kNone || (inner != kNone && holds(inner, next))) continue;
        if (!holds(common, next) || (next <= first && next != head)) return kNone;
        reach(next);
      }
    }
    if (front.empty()) return kNone;
  }
  return known->second = *front.begin() == next_lap ? head : *front.begin();
}

FlowGraph flow_graph(View& view, uint64_t entry, uint64_t end) {
  FlowGraph graph;
  for (std::vector<Op*> order = postorder(view, entry, end); !order.empty(); order.pop_back()) {
    graph.numbers[order.back()] = static_cast<int>(graph.nodes.size());
    graph.nodes.push_back({.op = order.back(), .ways_in = graph.nodes.empty() ? 1 : 0});
  }
  for (FlowGraph::Node& node : graph.nodes) {
    const auto [straight, taken] = successors(view, *node.op, end);
    node.next = {graph.node_of(straight), graph.node_of(taken)};
  }
  const LoopFinder finder(graph);
  for (int loop = 0; loop < std::ssize(graph.loops); ++loop)
    graph.loops[loop].effects = effects_of(graph, loop);
  return graph;
}

}  // namespace keyspan::x86::ahead
