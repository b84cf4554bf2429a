#include "sysv/snapshots/shard_snapshots.h"

#include "base/codec.h"
#include "base/overloaded.h"
#include "model/lazy_segments.h"

namespace keyspan::sysv {
namespace {

constexpr size_t kPieceBytes = 512 << 10;  // a piece ends once it has passed this

snapshot::Identity identity_of(const Header& header) {
  return {header.key, header.id, header.uid, header.gid, header.cuid, header.cgid, header.mode, header.ctime};
}

bool outlives_its_processes(const Segment& segment) { return (segment.header.mode & SHM_DEST) == 0; }

// As if every process had been killed, one after the other.
snapshot::Set after_undo(const SemaphoreSet& set) {
  const Semaphores& semaphores = set.semaphores();
  semid_ds status{};
  set.describe(status);
  snapshot::Set saved{identity_of(set.header), status.sem_otime, semaphores.values()};
  for (size_t number = 0; number < set.size(); ++number) saved.pids.push_back(semaphores.last_pid(number));
  semaphores.visit_holders([&](const Holder& holder) {
    uint16_t& value = saved.values[holder.number];
    value = std::clamp(value + holder.adjustment, 0, kMaxSemaphoreValue);
    saved.pids[holder.number] = holder.pid;
  });
  return saved;
}

absl::btree_set<int32_t> holders_in(const ObjectTable<SemaphoreSet>& sets, KeySpaceId space) {
  absl::btree_set<int32_t> pids;
  sets.visit(space, [&](const SemaphoreSet& set) {
    set.semaphores().visit_holders([&](const Holder& holder) { pids.insert(holder.pid); });
  });
  return pids;
}

snapshot::Queue without_messages(const MessageQueue& queue) {
  const QueueStatus status = queue.totals();
  return {identity_of(queue.header), status.capacity, status.lspid, status.lrpid, status.stime, status.rtime};
}

std::vector<Bytes> in_pieces(const std::vector<snapshot::Record>& records) {
  std::vector<Bytes> pieces;
  for (auto next = records.begin(); next != records.end();) {
    Bytes piece;
    uint32_t count = 0;
    for (; next != records.end() && piece.size() < kPieceBytes; ++next, ++count) piece.Append(encode(*next));
    piece.Prepend(encode(count));
    pieces.push_back(std::move(piece));
  }
  return pieces;
}

// Whether a semop only reverses its process's adjustments, as its end would.
bool gives_back(const Call& semop, const SemaphoreSet& set) {
  return std::ranges::all_of(ops_of(semop), [&](const SemOp& op) {
    return (op.flags & SEM_UNDO) != 0 &&
           op.change * set.semaphores().adjustment({semop.from, semop.subject.undo}, op.number) > 0;
  });
}

// Empty if the call is about its whole set.
std::optional<absl::btree_set<int32_t>> semaphores_of(const Call& call) {
  absl::btree_set<int32_t> numbers;
  if (std::holds_alternative<Operate>(call.request)) {
    for (const SemOp& op : ops_of(call)) numbers.insert(op.number);
    return numbers;
  }
  constexpr std::array kAboutOne{GETVAL, SETVAL, GETPID, GETNCNT, GETZCNT};
  const auto* control = std::get_if<Control>(&call.request);
  if (control == nullptr || std::ranges::count(kAboutOne, control->command) == 0) return std::nullopt;
  numbers.insert(control->number);
  return numbers;
}

bool only_looks(const Call& call) {
  constexpr std::array kLooks{GETVAL, GETPID, GETNCNT, GETZCNT, GETALL, IPC_STAT};
  const auto* control = std::get_if<Control>(&call.request);
  return control != nullptr && std::ranges::count(kLooks, control->command) != 0;
}

}  // namespace

// A node's own calls go on, since a save may wait for them.
bool ShardSnapshots::must_wait(const Call& call) const {
  if (call.subject.tid == 0 || std::holds_alternative<CountMappings>(call.request)) return false;
  const KeySpaceId space = call.subject.credentials.space;
  return holds_all_calls(space) || std::ranges::any_of(copies_, [&](const auto& each) {
           const SpaceCopy& copy = each.second;
           return copy.space == space && copy.step == Copy::Step::BarLocks &&
                  (uses_undo(call.request) || (only_looks(call) && would_miss_barred(call))) &&
                  !std::ranges::binary_search(copy.nesting, call.subject.pid) &&
                  !holders_in(contents_.sets, space).contains(call.subject.pid);
         });
}

bool ShardSnapshots::holds_all_calls(KeySpaceId space) const {
  return restores_.contains(space) || std::ranges::any_of(copies_, [&](const auto& each) {
           return each.second.space == space && each.second.holds_calls();
         });
}

// A lock that is given back may pass, since a barred semop gets it just as well afterwards.
bool ShardSnapshots::would_miss_barred(const Call& call) const {
  if (held_.empty() || std::holds_alternative<Get>(call.request)) return false;
  const auto target = target_of(call.request);
  const SemaphoreSet* set = target.kind == Kind::Set ? contents_.sets.find_object(target.id) : nullptr;
  if (set == nullptr || (std::holds_alternative<Operate>(call.request) && gives_back(call, *set)))
    return false;
  const std::optional<absl::btree_set<int32_t>> named = semaphores_of(call);
  return std::ranges::any_of(held_, [&](const Call& barred) {
    return std::holds_alternative<Operate>(barred.request) && target_of(barred.request).id == target.id &&
           std::ranges::any_of(ops_of(barred),
                               [&](const SemOp& op) { return !named || named->contains(op.number); });
  });
}

std::vector<Call> ShardSnapshots::release_before(const Call& call) {
  if (!would_miss_barred(call)) return {};
  std::vector<Call> earlier = release_set(target_of(call.request).id, call.subject.credentials.space);
  for (Call& barred : earlier) barred.expiry.reset();  // or it would come back behind the later call
  return earlier;
}

std::vector<Call> ShardSnapshots::release_before(const Origin& from, const Update& update) {
  const auto call = find_held(from, update.call);
  return call == held_.end() ? std::vector<Call>()
                             : release_set(update.object, call->subject.credentials.space);
}

std::vector<Call> ShardSnapshots::release_set(int32_t set, KeySpaceId space) {
  std::vector<Call> free;
  if (holds_all_calls(space)) return free;
  for (Call& call : std::exchange(held_, {})) {
    const bool goes = call.subject.credentials.space == space && target_of(call.request).id == set;
    (goes ? free : held_).push_back(std::move(call));
  }
  return free;
}

std::vector<Call>::iterator ShardSnapshots::find_held(const Origin& from, CallId id) {
  return std::ranges::find_if(held_, [&](const Call& held) { return held.from == from && held.id == id; });
}

bool ShardSnapshots::update(const Origin& from, const Update& update, const StepContext& context) {
  const auto call = find_held(from, update.call);
  if (call == held_.end()) return false;
  if (!update.is<verb::Withdraw>()) {
    call->note(update);
  } else if (may_create(call->request)) {
    abandon_creation(*call);
  } else {
    context.reply(*call, -kNeverSlept);
    held_.erase(call);
  }
  return true;
}

std::vector<Call> ShardSnapshots::release(const StepContext& context) {
  const absl::btree_set<KeySpaceId> before = context.spaces.still();
  context.spaces.set_still(still_spaces());
  for (const KeySpaceId space : before) {
    if (context.spaces.is_still(space)) continue;
    contents_.sets.end_stillness(space, context);
    contents_.queues.end_stillness(space, context);
  }
  std::vector<Call> free;
  for (Call& call : std::exchange(held_, {})) (must_wait(call) ? held_ : free).push_back(std::move(call));
  return free;
}

absl::btree_set<KeySpaceId> ShardSnapshots::still_spaces() const {
  absl::btree_set<KeySpaceId> spaces;
  for (const auto& [id, copy] : copies_) {
    if (copy.is_still()) spaces.insert(copy.space);
  }
  return spaces;
}

bool ShardSnapshots::has_offers(KeySpaceId space) const {
  bool found = false;
  contents_.sets.visit(space, [&](const SemaphoreSet& set) { found |= set.doubts() > 0; });
  contents_.queues.visit(
      space, [&](const MessageQueue& queue) { found |= queue.has_offers() || queue.has_offered_room(); });
  return found;
}

void ShardSnapshots::end_step(const StepContext& context) {
  for (auto& [id, copy] : copies_) {
    if (copy.unanswered == 0) continue;
    if (copy.holds_calls() && (has_offers(copy.space) || context.spaces.transits().has_open(copy.space)))
      continue;
    answer_hold(copy, context);
    context.spaces.set_still(still_spaces());
    if (checks_every_step) copy.when_still = objects_of(copy.space);
  }
  context.step.settle(kSnapshots, charged_, piece_bytes_ == 0 ? 0 : footprint());
}

// One that has been broken is answered too. The next step reports that.
void ShardSnapshots::answer_hold(SpaceCopy& copy, const StepContext& context) const {
  if (copy.unanswered != 0)
    context.tell(copy.taker, std::exchange(copy.unanswered, 0), Done{contents_.shard, encode(CopyStatus())});
}

void ShardSnapshots::check_invariants() const {
  for (const auto& [id, copy] : copies_)
    KS_CHECK(!copy.is_still() || (!has_offers(copy.space) && objects_of(copy.space) == copy.when_still));
}

Bytes ShardSnapshots::objects_of(KeySpaceId space) const {
  Bytes all;
  contents_.sets.visit(space, [&](const SemaphoreSet& set) {
    all.Append(encode(after_undo(set)));
    all.Append(encode(set.semaphores().values()));
  });
  contents_.queues.visit(space, [&](const MessageQueue& queue) {
    all.Append(encode(identity_of(queue.header)));
    all.Append(encode(queue.totals()));
  });
  contents_.segments.visit(space, [&](const Segment& segment) {
    if (outlives_its_processes(segment)) all.Append(encode(identity_of(segment.header)));
  });
  return all;
}

void ShardSnapshots::run(const Origin& from, const Copy& order, const StepContext& context) {
  const CopyStatus status = advance(from, order, context);
  if (order.step == Copy::Step::Hold && copies_.contains(order.id)) {
    copies_.at(order.id).unanswered = order.call;
  } else {
    context.tell(from, order.call, Done{contents_.shard, encode(status)});
  }
}

CopyStatus ShardSnapshots::advance(const Origin& from, const Copy& order, const StepContext& context) {
  if (order.step == Copy::Step::Evict) {
    // One that keeps its space still never grows, and its end would let the job run on unsaved.
    drop_copies([](const SpaceCopy& copy) { return copy.step != Copy::Step::Keep && !copy.pieces.empty(); },
                context);
    return {};
  }
  if (order.step == Copy::Step::Survey)
    return {.segments = segments_of(order),
            .space = contents_.directory.record_of(order.who.space),
            .has_had_transits = context.spaces.transits().has_had(order.who.space)};
  const SpaceCopy& last = copies_[order.id];
  CopyStatus status{.was_held = last.step == Copy::Step::Hold && last.is_still()};
  Bytes when_still = last.when_still;
  // One that was not yet waiting here may have given its lock back, and must not take the next.
  std::vector<int32_t> nesting;
  std::ranges::set_intersection(order.holders, last.waiting, std::back_inserter(nesting));
  drop_copy(order.id, context);
  if (order.step == Copy::Step::Keep && !status.was_held) return status;
  if (order.step == Copy::Step::End || context.suspects.contains(from)) return {};
  SpaceCopy& copy = copies_[order.id] = {from, order.who.space, order.step, std::move(nesting)};
  copy.when_still = std::move(when_still);
  for (const Call& call : held_) {
    if (must_wait(call)) copy.waiting.insert(call.subject.pid);
  }
  const absl::btree_set<int32_t> holders = holders_in(contents_.sets, copy.space);
  status.holders.assign(holders.begin(), holders.end());
  if (!status.was_held) return status;
  const std::vector<snapshot::Record> records = records_of(order, status);
  status.segments = segments_of(order);
  copy.pieces = in_pieces(records);
  for (const Bytes& piece : copy.pieces) piece_bytes_ += std::ssize(piece);
  for (const snapshot::Record& record : records) {
    if (const auto* queue = std::get_if<snapshot::Queue>(&record)) {
      const size_t bytes = contents_.queues.find_object(queue->identity.id)->begin_copy(order.id);
      copy.queues.insert(copy.queues.end(), bytes / kPieceBytes + 1, queue->identity.id);
      if (bytes != 0 && order.step != Copy::Step::Keep) growing_.emplace(order.id, queue->identity.id);
    }
  }
  status.pieces = copy.pieces.size() + copy.queues.size();
  return status;
}

std::vector<SegmentInfo> ShardSnapshots::segments_of(const Copy& order) const {
  std::vector<SegmentInfo> found;
  contents_.segments.visit(order.who.space, [&](const Segment& segment) {
    if (order.scope != Copy::Scope::Cluster && outlives_its_processes(segment))
      found.push_back(std::get<SegmentStatus>(segment.status().detail).info);
  });
  return found;
}

std::vector<snapshot::Record> ShardSnapshots::records_of(const Copy& order, CopyStatus& status) const {
  const Credentials& who = order.who;
  std::vector<snapshot::Record> records;
  if (who.uid == 0 && order.scope != Copy::Scope::Space) {
    contents_.file_keys.save_to(records);
    contents_.device_numbers.save_to(records);
  }
  if (order.scope == Copy::Scope::Cluster) return records;
  const auto check = [&](const Header& header) {
    status.is_forbidden |= who.uid != 0 && !owns(header, who) && !permits(header, who, kRead);
  };
  contents_.sets.visit(who.space, [&](const SemaphoreSet& set) {
    check(set.header);
    records.emplace_back(after_undo(set));
  });
  contents_.queues.visit(who.space, [&](const MessageQueue& queue) {
    check(queue.header);
    records.emplace_back(without_messages(queue));
  });
  contents_.segments.visit(who.space, [&](const Segment& segment) {
    if (!outlives_its_processes(segment)) return;
    check(segment.header);
    const auto own = std::get<SegmentStatus>(segment.status().detail);
    records.emplace_back(snapshot::Segment{identity_of(segment.header), own.info.id, own.info.size,
                                           (own.info.id & kLazySegment) != 0, own.cpid, own.lpid, own.atime,
                                           own.dtime});
    if (const std::optional<Address>& maker = segment.maker())
      records.emplace_back(snapshot::Maker{segment.header.id, maker->ip, maker->port});
    if (const std::optional<uint32_t> value = segment.first_value())
      records.emplace_back(snapshot::NamedSemaphore{segment.header.id, *value, segment.name()});
  });
  const auto save_last_ids = [&](Kind kind, std::vector<int32_t> ids) {
    if (!ids.empty()) records.emplace_back(snapshot::LastIds{static_cast<uint8_t>(kind), std::move(ids)});
  };
  save_last_ids(Kind::Set, contents_.sets.last_ids(who.space));
  save_last_ids(Kind::Queue, contents_.queues.last_ids(who.space));
  save_last_ids(Kind::Segment, contents_.segments.last_ids(who.space));
  contents_.memos.save_to(records, who.space);
  if (status.is_forbidden) records.clear();
  return records;
}

Bytes ShardSnapshots::read(const ReadCopy& read) {
  const auto found = copies_.find(read.id);
  if (found == copies_.end()) return {};
  const SpaceCopy& copy = found->second;
  if (read.piece < copy.pieces.size()) return copy.pieces[read.piece];
  const uint64_t place = read.piece - copy.pieces.size();
  if (place >= copy.queues.size()) return {};
  std::vector<snapshot::Record> records;
  records.emplace_back(queue_of(read.id, copy.queues[place]).read_copy(read.id, kPieceBytes));
  return encode(records);
}

void ShardSnapshots::on_removed(MessageQueue& queue) {
  if (queue.has_copies()) removed_.push_back(std::move(queue));
}

MessageQueue& ShardSnapshots::queue_of(SnapshotId copy, int32_t id) {
  MessageQueue* live = contents_.queues.find_object(id);
  if (live != nullptr && live->has_copy(copy)) return *live;
  return *std::ranges::find_if(
      removed_, [&](const MessageQueue& queue) { return queue.header.id == id && queue.has_copy(copy); });
}

int64_t ShardSnapshots::footprint() {
  int64_t bytes = piece_bytes_;
  for (const auto& [id, queue] : growing_) bytes += queue_of(id, queue).footprint_of_copy(id);
  for (const MessageQueue& queue : removed_) bytes += queue.footprint();
  return bytes;
}

void ShardSnapshots::drop_copy(SnapshotId id, const StepContext& context) {
  const auto dropped = copies_.extract(id);
  if (!dropped) return;
  SpaceCopy& copy = dropped.mapped();
  answer_hold(copy, context);
  for (const Bytes& piece : copy.pieces) piece_bytes_ -= std::ssize(piece);
  for (const int32_t queue : std::set(copy.queues.begin(), copy.queues.end())) {
    queue_of(id, queue).end_copy(id);
    growing_.erase({id, queue});
  }
  removed_.remove_if(std::not_fn(&MessageQueue::has_copies));
}

void ShardSnapshots::drop_copies(absl::FunctionRef<bool(const SpaceCopy&)> is_over,
                                 const StepContext& context) {
  for (auto at = copies_.begin(); at != copies_.end();) {
    if (const auto& [id, copy] = *at++; is_over(copy)) drop_copy(id, context);
  }
}

void ShardSnapshots::set_standing(const Origin& node, Standing standing, const StepContext& context) {
  if (standing == Standing::Trusted) return;
  for (auto& [id, copy] : copies_) {
    if (copy.taker == node && copy.step != Copy::Step::Keep) copy.step = Copy::Step::End;
  }
  if (standing != Standing::Expelled) return;
  context.spaces.transits().expel(node);
  drop_copies([&](const SpaceCopy& copy) { return copy.taker == node; }, context);
  std::erase_if(held_, [&](const Call& call) { return call.from == node; });
}

bool ShardSnapshots::configure(const SpaceConfig& config, const StepContext& context) {
  const auto restore = restores_.find(config.space);
  const bool ends = restore != restores_.end() && restore->second.number != config.restore;
  if (ends && restore->second.number != config.committed) {
    for (const auto& [saved, id] : restore->second.ids) {
      if (saved.first == Kind::Set) contents_.sets.discard(id, context);
      if (saved.first == Kind::Queue) contents_.queues.discard(id, context);
      if (saved.first == Kind::Segment) contents_.segments.discard(id, context);
    }
  } else if (ends) {
    if (config.space == kDefaultSpace) contents_.memos.restore(restore->second.memos);
    auto& last_ids = restore->second.last_ids;
    contents_.sets.resume_ids(config.space, last_ids[Kind::Set], context);
    contents_.queues.resume_ids(config.space, last_ids[Kind::Queue], context);
    contents_.segments.resume_ids(config.space, last_ids[Kind::Segment], context);
  }
  if (ends) restores_.erase(restore);
  if (config.restore != 0) restores_[config.space].number = config.restore;
  return ends;
}

void ShardSnapshots::close(const SpaceRange& spaces, const StepContext& context) {
  restores_.erase(restores_.lower_bound(spaces.first), restores_.upper_bound(spaces.last));
  // The sweep's removals pass a hold.
  drop_copies([&](const SpaceCopy& copy) { return spaces.contains(copy.space); }, context);
}

template <class Object>
Done ShardSnapshots::adopt_object(ObjectTable<Object>& table, Object object,
                                  const snapshot::Identity& identity, const Adopt& order,
                                  const StepContext& context) {
  auto& ids = restores_.at(order.space).ids;
  object.header = {
      identity.key,   identity.id, identity.uid, identity.gid, identity.cuid, identity.cgid, identity.mode,
      identity.ctime, 0,           order.space};
  if (ids.contains({Object::kKind, identity.id})) return {-EEXIST};
  if (!context.step.admits(object.header.account())) return {-ENOMEM};
  const int32_t id = table.adopt(std::move(object), order.may_renumber, context);
  if (id < 0) return {id};
  ids[{Object::kKind, identity.id}] = id;
  return {id == identity.id ? 0 : 1};
}

Done ShardSnapshots::adopt(const Adopt& order, const StepContext& context) {
  const auto restore = restores_.find(order.space);
  if (restore == restores_.end()) return {-EIO};
  const auto amend_segment = [&](int32_t saved_id, const auto& change) {
    const auto id = restore->second.ids.find({Kind::Segment, saved_id});
    if (id == restore->second.ids.end()) return Done{-EINVAL};
    contents_.segments.amend(id->second, context, change);
    return Done{};
  };
  return std::visit(
      Overloaded{
          [&](const snapshot::Set& set) {
            if (set.values.size() != set.pids.size()) return Done{-EINVAL};
            return adopt_object(contents_.sets, SemaphoreSet(set), set.identity, order, context);
          },
          [&](const snapshot::Queue& queue) {
            return adopt_object(contents_.queues, MessageQueue(queue), queue.identity, order, context);
          },
          [&](const snapshot::Messages& batch) {
            const auto id = restore->second.ids.find({Kind::Queue, batch.queue});
            Done done{-EINVAL};
            if (id == restore->second.ids.end()) return done;
            contents_.queues.amend(id->second, context, [&](MessageQueue& queue) {
              done.value = context.step.admits(queue.header.account()) ? 0 : -ENOMEM;
              if (done.value != 0) return;
              for (const auto& [type, text] : batch.messages) queue.restore(type, text);
            });
            return done;
          },
          [&](const snapshot::Segment& saved) {
            const SegmentInfo info{contents_.new_storage_id(saved.lazy), saved.size, context.step.map_version,
                                   saved.identity.cuid, order.space};
            const Segment segment(SegmentStatus{info, saved.cpid, saved.lpid, 0, saved.atime, saved.dtime});
            Done done = adopt_object(contents_.segments, segment, saved.identity, order, context);
            done.segment = info;
            return done;
          },
          [&](const snapshot::Maker& maker) {
            return amend_segment(maker.segment,
                                 [&](Segment& segment) { segment.restore_maker({maker.ip, maker.port}); });
          },
          [&](const snapshot::NamedSemaphore& named) {
            return amend_segment(named.segment, [&](Segment& segment) {
              segment.restore_semaphore(named.first_value, named.name);
            });
          },
          [&](const snapshot::LastIds& last) {
            restore->second.last_ids[static_cast<Kind>(last.kind)] = last.ids;
            return Done{};
          },
          [&](const snapshot::Memo& memo) {
            const Memo proposal{memo.name, memo.value, memo.author, memo.expendable ? 1U : 0U};
            Memos& memos = order.space == kDefaultSpace ? restore->second.memos : contents_.memos;
            return Done{std::min<int64_t>(memos.resolve(order.space, proposal), 0)};
          },
          [&](const snapshot::File& file) {
            contents_.file_keys.restore(file);
            return Done{};
          },
          [&](const snapshot::Device& device) {
            contents_.device_numbers.restore(device);
            return Done{};
          },
          [](const auto&) { return Done{-EINVAL}; },
      },
      order.record);
}

}  // namespace keyspan::sysv
