// How the SpaceDirectory changes a space's settings, lends from its quota, and begins and ends a restore.

#include <cerrno>

#include "base/codec.h"
#include "sysv/keyspaces/space_directory.h"

namespace keyspan::sysv {

// Begins the counts that the call still needs. Only one that began after it came can speak against it.
bool SpaceDirectory::has_counted_remains(const Call& call, uint32_t owner) {
  bool has_all = true;
  for (auto& [id, remains] : remains_) {
    if (remains.owner != owner || remains.counted > call.arrived) continue;
    has_all = false;
    if (remains.is_swept && remains.asked == remains.counted)
      configs_.add({id, remains.asked = ++last_version_});
  }
  return has_all;
}

// Empty if the call has been refused. Caps bind what a user asks for, and lower what a new space would
// otherwise get, so they also hold for the spaces that root makes for a user's jobs.
std::optional<Overrides> SpaceDirectory::within_caps(const Call& call, uint32_t owner, const Space* space,
                                                     const StepContext& context) const {
  const auto& request = std::get<SpaceCall>(call.request);
  const bool is_root = call.subject.credentials.uid == 0;
  const bool restores = request.verb == SpaceCall::Verb::Restore;
  const bool is_default = space != nullptr && space->record.id == kDefaultSpace;
  const bool starts_afresh = space == nullptr || request.resets || restores;
  const Overrides fresh = restores || is_default ? Overrides() : policy_.defaults;
  Overrides wanted = changed(starts_afresh ? fresh : space->record.overrides, request.overrides);
  if (owner == 0 || (restores && is_root)) return wanted;

  Overrides caps = policy_.caps_of(owner);
  if (const auto left = caps.find(kMemory); left != caps.end()) {
    for (const auto& [id, other] : spaces_) {
      if (other.record.owner == owner && &other != space)
        left->second -= std::min(left->second, quota_of(other.record.overrides));
    }
    for (const auto& [id, remains] : remains_) {
      if (remains.owner == owner) left->second -= std::min(left->second, remains.bytes);
    }
  }
  Overrides values{{kMemory, UINT64_MAX}};
  for (const LimitName& limit : kLimitNames)
    std::visit([&](auto field) { values[std::string(limit.name)] = usual_.*field; }, limit.field);
  values = changed(values, wanted);
  for (const auto& [name, cap] : caps) {
    const bool is_asked = request.overrides.contains(name);
    if (values.at(name) <= cap || (is_asked ? is_root : !starts_afresh)) continue;
    if (is_asked || (name == kMemory && cap == 0)) {
      context.reply(call, -ERANGE, encode(Overrides{{name, cap}}));
      return std::nullopt;
    }
    wanted[name] = cap;
  }
  return wanted;
}

void SpaceDirectory::begin_change(const Call& call, Space& space, Overrides wanted, bool is_new) {
  if (const auto& request = std::get<SpaceCall>(call.request); request.verb == SpaceCall::Verb::Restore)
    space.restore = Restore{call.from, request.number, ++last_version_, space.record.overrides};
  if (quota_of(wanted) > quota_of(space.record.overrides)) watchers_.outdate();
  change_ = Change{call, space.record.id, std::move(wanted), is_new};
  if (space.restore) change_->earlier_sweeps = sweeps_.ids();
}

void SpaceDirectory::advance(const StepContext& context) {
  while (change_ ? advance_change(context) : !waiting_.empty()) {
    if (change_) continue;
    for (Call& call : std::exchange(waiting_, {})) {
      if (!run(call, context)) waiting_.push_back(std::move(call));
    }
    if (!change_) break;  // the rest wait for a thaw
  }
  watchers_.answer([this](uint64_t version) { return bulletin(version); }, context);
}

// False if the change must wait.
bool SpaceDirectory::advance_change(const StepContext& context) {
  using Stage = Change::Stage;
  Change& change = *change_;
  const auto fail = [&](int error, uint64_t bytes = 0) {
    change.error = error;
    change.bytes = bytes;
    change.stage = Stage::Announce;
  };
  const auto found = spaces_.find(change.space);
  if (found == spaces_.end()) {
    fail(ENOENT);
    end_change(context);
    return true;
  }
  Space& space = found->second;
  if (space.ledger.is_counting() &&
      (change.stage == Stage::Probe || change.stage == Stage::Count || change.stage == Stage::Spread ||
       (change.stage == Stage::Announce && change.error != 0)))
    return false;
  const uint64_t quota = quota_of(change.wanted);
  const uint64_t old_quota = quota_of(space.record.overrides);
  const bool restores = std::get<SpaceCall>(change.call.request).verb == SpaceCall::Verb::Restore;

  if (change.stage == Stage::Announce) {
    // A node's programs check some limits themselves, so even a suspect must hear, or be expelled.
    if (!watchers_.have_all_heard(change.error == 0 ? absl::btree_set<Origin>() : context.suspects))
      return false;
    end_change(context);
  } else if (change.stage == Stage::Probe && space.ledger.counted() == 0 && change.call.from != Origin()) {
    const Change probe = *std::exchange(change_, std::nullopt);
    create(probe.call, context, probe.space);
  } else if (restores && !space.restore) {
    fail(EBUSY);
    publish(space);
  } else if (change.stage == Stage::Weigh) {
    // A restore needs ids that an earlier removal or restore may still hold.
    const auto is_earlier_config = [&](uint64_t version) {
      return restores && version < space.restore->number;
    };
    const auto is_earlier_sweep = [&](KeySpaceId id) {
      return std::ranges::count(change.earlier_sweeps, id) != 0;
    };
    if (!watchers_.have_all_heard(context.suspects) ||
        std::ranges::any_of(configs_.ids(), is_earlier_config) ||
        std::ranges::any_of(sweeps_.ids(), is_earlier_sweep))
      return false;
    change.stage = Stage::Count;
    quota > std::max(old_quota, watchers_.room()) ? fail(ENOMEM, watchers_.room()) : publish(space);
  } else if (change.stage == Stage::Spread) {
    watchers_.outdate();
    change.stage = Stage::Announce;
  } else if (const uint64_t used = space.ledger.counted();
             restores ? used > 0 : quota != 0 && quota != old_quota && used > quota) {
    if (restores || space.ledger.surely_used() > quota) fail(restores ? EBUSY : EDQUOT, used);
    publish(space);
  } else {
    const bool has_new_limits = config_of(space).overrides != change.wanted;
    space.record.overrides = change.wanted;
    change.stage = Stage::Spread;
    if (has_new_limits) publish(space);
  }
  return true;
}

void SpaceDirectory::end_change(const StepContext& context) {
  const Change change = *std::exchange(change_, std::nullopt);
  if (change.error == 0) {
    if (change.call.from != Origin()) grant(change.call, static_cast<int64_t>(change.space), context);
    return;
  }
  context.reply(change.call, -change.error, encode(Overrides{{kMemory, change.bytes}}));
  const auto space = spaces_.find(change.space);
  if (space == spaces_.end()) return;
  if (change.is_new) return remove(change.space, context);
  if (std::exchange(space->second.restore, std::nullopt)) publish(space->second);
}

// Gives the number of spaces. They all stand or fall in this one step.
size_t SpaceDirectory::end_restores(const Origin& by, std::optional<uint64_t> token, bool commit,
                                    const StepContext& context) {
  size_t ended = 0;
  for (auto at = spaces_.begin(); at != spaces_.end();) {
    Space& space = (at++)->second;
    if (!space.restore || space.restore->by != by || (token && token != space.restore->token)) continue;
    ++ended;
    const Restore restore = *std::exchange(space.restore, std::nullopt);
    if (commit) {
      space.committed = restore.number;
      if (space.replaces) remove(*std::exchange(space.replaces, std::nullopt), context);
    } else if (space.record.id == kDefaultSpace) {
      space.record.overrides = restore.before;
      watchers_.outdate();
    } else {
      remove(space.record.id, context);
      continue;
    }
    publish(space);
  }
  return ended;
}

SpaceConfig SpaceDirectory::config_of(const Space& space) const {
  const bool is_on_trial =
      change_ && change_->space == space.record.id && change_->stage == Change::Stage::Count;
  const Overrides& own = space.record.overrides;
  return {space.record.id,
          space.ledger.version(),
          is_on_trial ? changed(own, {{kMemory, quota_of(change_->wanted)}}) : own,
          space.restore ? space.restore->number : 0,
          space.committed,
          space.record.id == kDefaultSpace ? policy_ : SitePolicy()};
}

void SpaceDirectory::publish(Space& space) {
  space.ledger.begin_count(++last_version_);
  configs_.add(config_of(space));
}

void SpaceDirectory::on_configured(const Origin& keeper, const Configured& result,
                                   const StepContext& context) {
  if (!configs_.finish(keeper, result.version)) return;
  if (const auto space = spaces_.find(result.space); space != spaces_.end())
    space->second.ledger.end_count(result);
  if (const auto remains = remains_.find(result.space);
      remains != remains_.end() && result.version == remains->second.asked) {
    remains->second.counted = result.version;
    remains->second.bytes = std::min(remains->second.bytes, result.used);
    if (remains->second.bytes == 0) remains_.erase(remains);
  }
  if (result.version == 0) inherit(result.newest.value_or(SpaceConfig()), context);
  advance(context);  // first, or borrowers could keep a change waiting for ever
  if (const auto space = spaces_.find(result.space); space != spaces_.end()) lend(space->second, context);
}

void SpaceDirectory::inherit(const SpaceConfig& config, const StepContext& context) {
  is_inheriting_ = false;
  spaces_.at(kDefaultSpace).record.overrides = config.overrides;
  add_policy(config.policy);
  for (const auto& [keeper, call] : std::exchange(unreminded_, {})) remind(keeper, call, context);
}

void SpaceDirectory::borrow(const Origin& from, const Borrow& borrow, const StepContext& context) {
  const auto space = spaces_.find(borrow.space);
  if (space == spaces_.end() || borrow.bytes > kLargestQuota)
    return context.tell(from, borrow.call, MemoryLoan{.refused = true});
  space->second.ledger.borrow(from, borrow);
  lend(space->second, context);
}

void SpaceDirectory::on_delivered(const Origin& from, const Delivered& delivered,
                                  const StepContext& context) {
  const auto space = spaces_.find(delivered.space);
  if (space == spaces_.end()) return;
  space->second.ledger.on_delivered(from, delivered.borrow);
  lend(space->second, context);
}

void SpaceDirectory::lend(Space& space, const StepContext& context) {
  if (space.ledger.serve(quota_of(space.record.overrides), context)) publish(space);
}

Bytes SpaceDirectory::bulletin(uint64_t version) const {
  Bulletin bulletin{.version = version, .applicant = change_ ? change_->space : kDefaultSpace};
  for (const auto& [id, space] : spaces_) {
    if (change_ && change_->stage == Change::Stage::Weigh) {
      bulletin.living.push_back(id);
      if (id == change_->space && quota_of(change_->wanted) > quota_of(space.record.overrides))
        bulletin.wanted = quota_of(change_->wanted);
    }
    Overrides overrides = space.record.overrides;
    // Only one of the two will stay, so the nodes keep room for the larger quota, and under the new id.
    if (space.replaces) {
      const uint64_t kept = quota_of(spaces_.at(*space.replaces).record.overrides);
      if (kept > quota_of(overrides)) overrides[kMemory] = kept;
      std::erase_if(bulletin.spaces,
                    [&](const Bulletin::Entry& entry) { return entry.space == space.replaces; });
    }
    if (!overrides.empty()) bulletin.spaces.push_back({id, space.record.name, std::move(overrides)});
  }
  bulletin.restored_pids = restored_pids_.highest();
  return encode(bulletin);
}

}  // namespace keyspan::sysv
