#include "node/shard_loop.h"

#include <algorithm>

#include "base/check.h"
#include "base/planted_bug.h"
#include "base/probe.h"
#include "base/slice.h"
#include "pages/directory/directory.h"
#include "sysv/home/table.h"

namespace keyspan::node {
namespace {

std::unique_ptr<Machine> make_machine(const Birth& birth) {
  return birth.settings.holds_pages(birth.shard) ? pages::make_directory(birth) : sysv::make_table(birth);
}

// These reach nothing but the shards, their map, their budget and the Post. The others may call the council.
bool is_step(const replication::Message& message) {
  return std::holds_alternative<replication::Submit>(message) ||
         std::holds_alternative<replication::Forward>(message) ||
         std::holds_alternative<replication::Entrust>(message) ||
         std::holds_alternative<replication::Committed>(message);
}

template <class Id>
void merge_ids(std::vector<Id>& ids, const std::vector<Id>& more) {
  ids.insert(ids.end(), more.begin(), more.end());
  std::ranges::sort(ids);
  ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
}

void copy_changes(const ClusterMap& from, const MapChange& change, ClusterMap& to) {
  to.cluster = from.cluster;
  to.version = from.version;
  to.settings = from.settings;
  to.last_incarnation = from.last_incarnation;
  to.shards.resize(from.shards.size());
  for (const ShardId shard : change.shards) to.shards[shard] = from.shards[shard];
  for (const NodeId node : change.members) {
    if (const Member* member = from.find(node)) {
      to.members[node] = *member;
    } else {
      to.members.erase(node);
    }
  }
}

}  // namespace

ShardLoop::ShardLoop(NodeId self, const ClusterMap& map, const Clock& clock, replication::Post& post,
                     PollPolicy& poll_policy, replication::ShardHost::Activate activate)
    : self_(self),
      nodes_map_(map),
      clock_(clock),
      post_(post),
      poll_policy_(poll_policy),
      map_(map),
      host_(self, map_, clock, *this, make_machine, std::move(activate)) {}

void ShardLoop::on_message(NodeId from, replication::Message message, PollHint hint) {
  if (!loan_ && !may_lend() && (line_.empty() || KS_PLANTED_BUG("jumped-line")))
    return open({from, std::move(message), hint});
  others_in_line_ += is_step(message) ? 0 : 1;
  line_.push_back({from, std::move(message), hint});
}

void ShardLoop::open(Input input) {
  const PollPolicy::Cause cause(poll_policy_, input.hint);
  host_.on_message(input.from, std::move(input.message));
}

void ShardLoop::on_map(const MapChange& change) {
  if (!loan_) return follow_map(change);
  KS_PROBE("node: the map changed during a loan");
  if (!map_change_) map_change_.emplace();
  merge_ids(map_change_->shards, change.shards);
  merge_ids(map_change_->members, change.members);
}

void ShardLoop::on_memory_reading(const replication::MemoryReading& reading) {
  reading_ = reading;
  loan_ ? loan_->budget.on_reading(reading) : catch_up();
}

void ShardLoop::set_quotas(const replication::Budget::Quotas& quotas) {
  quotas_ = quotas;
  loan_ ? loan_->budget.set_quotas(quotas) : catch_up();
}

bool ShardLoop::tend() {
  if (loan_) return false;
  const bool worked = host_.send_copies();
  if (host_.next_deadline() <= clock_.now()) host_.tick();
  return worked;
}

// A batch has only steps, so it never ends early to come home for another message.
bool ShardLoop::serve(Time until) {
  if (loan_ || line_.empty()) return false;
  do {
    if (others_in_line_ == 0 && may_lend()) {
      lend();
      break;
    }
    Input input = std::move(line_.front());
    line_.pop_front();
    others_in_line_ -= is_step(input.message) ? 0 : 1;
    open(std::move(input));
  } while (!line_.empty() && clock_.now() < until);
  return true;
}

Time ShardLoop::next_deadline() const {
  if (loan_) return kNever;
  return !line_.empty() || host_.has_copies_to_send() ? Time::min() : host_.next_deadline();
}

int64_t ShardLoop::bytes_of(ShardId shard) const {
  if (loan_) thread_->await_work();
  return shard < map_.shards.size() ? host_.bytes_of(shard) : 0;
}

void ShardLoop::send(NodeId to, Lane lane, replication::Message message) {
  if (keeps_outputs_) {
    outputs_.push_back({to, lane, std::move(message)});
  } else {
    post_.send(to, lane, std::move(message));
  }
}

void ShardLoop::lend() {
  loan_ = Loan{budget(), copies_refused(), bytes_refused()};
  keeps_outputs_ = true;
  batch_.swap(line_);
  thread_->run([this] { take_steps(); }, [this] { take_back(); });
}

// On the other thread. The slice bounds how long the outputs and the map wait.
void ShardLoop::take_steps() {
  const Debris::Gathering gathering(debris_);
  const Slice slice(clock_);
  for (Input& input : batch_) {
    host_.on_message(input.from, std::move(input.message));
    taken_.push_back({input.hint, outputs_.size()});
    if (slice.is_over() || KS_BAD_LUCK("node: a loan ends early")) break;
  }
}

// The outputs go first: a new map makes steps of its own, which must follow these down their chains.
void ShardLoop::take_back() {
  loan_.reset();
  keeps_outputs_ = false;
  steps_lent_ += taken_.size();
  batch_.erase(batch_.begin(), batch_.begin() + std::ssize(taken_));
  line_.insert(line_.begin(), std::move_iterator(batch_.begin()), std::move_iterator(batch_.end()));
  batch_.clear();
  Debris::adopt(debris_);
  if (KS_PLANTED_BUG("map-before-outputs")) catch_up();
  send_outputs();
  catch_up();
}

void ShardLoop::send_outputs() {
  size_t next = 0;
  for (const auto& [hint, end] : taken_) {
    const PollPolicy::Cause cause(poll_policy_, hint);
    for (; next < end; ++next)
      post_.send(outputs_[next].to, outputs_[next].lane, std::move(outputs_[next].message));
  }
  taken_.clear();
  outputs_.clear();
}

void ShardLoop::catch_up() {
  if (map_change_) follow_map(*std::exchange(map_change_, std::nullopt));
  if (!reading_ && !quotas_) return;
  replication::Admission& admission = host_.admission();
  if (reading_) admission.budget().on_reading(*std::exchange(reading_, std::nullopt));
  if (quotas_) admission.budget().set_quotas(*std::exchange(quotas_, std::nullopt));
  admission.flush();
}

void ShardLoop::follow_map(const MapChange& change) {
  copy_changes(nodes_map_, change, map_);
  if (checks_every_step) KS_CHECK(map_ == nodes_map_);
  if (!change.members.empty()) {
    std::erase_if(line_, [&](const Input& input) {
      const bool has_left = input.from != self_ && map_.find(input.from) == nullptr;
      others_in_line_ -= has_left && !is_step(input.message) ? 1 : 0;
      return has_left;
    });
  }
  const PollPolicy::Cause cause(poll_policy_, PollHint::Calm);
  host_.on_map(change);
}

}  // namespace keyspan::node
