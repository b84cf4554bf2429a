#include "sysv/keyspaces/space_directory.h"

#include <algorithm>
#include <cerrno>

#include "base/codec.h"
#include "sysv/address.h"
#include "sysv/objects/permissions.h"

namespace keyspan::sysv {
namespace {

using Verb = SpaceCall::Verb;

constexpr uint32_t kRoot = 0;
constexpr int kCountBits = 32;  // of an id. The rest tell the directory's births apart

bool may_manage(const SpaceRecord& space, const Credentials& who) {
  return who.uid == kRoot || who.uid == space.owner;
}

bool may_enter(const SpaceRecord& space, const Credentials& who) {
  return may_manage(space, who) || std::ranges::count(space.guests.users, who.uid) > 0 ||
         std::ranges::any_of(space.guests.groups, [&](uint32_t group) { return in_group(who, group); });
}

// What can be said of a request about one space without looking at it.
int request_error(const SpaceCall& request, const Credentials& who) {
  const bool suits_default =
      request.verb == Verb::Set || request.verb == Verb::Describe || request.verb == Verb::Restore;
  if (!is_space_name(request.name) || (request.name == kDefaultSpaceName && !suits_default)) return EINVAL;
  if (std::max(request.guests.users.size(), request.guests.groups.size()) > kMaxSpaceGuests) return E2BIG;
  const bool makes = request.verb == Verb::Create || request.verb == Verb::Restore;
  const bool needs_root =
      !request.holder.empty() || (makes && (is_reserved_name(request.name) || request.owner != who.uid));
  return needs_root && who.uid != kRoot ? EPERM : 0;
}

// A request that changes nothing is anyone's way to read the policy.
bool changes_policy(const SpaceCall& request) { return request.resets || !request.overrides.empty(); }

// Whether it leaves all that a snapshot has of the directory as it is. An Enter that must create does not.
bool passes_freeze(const SpaceCall& request) {
  constexpr std::array kHarmless{Verb::Watch, Verb::List,   Verb::Describe, Verb::Enter,
                                 Verb::Abort, Verb::Freeze, Verb::Thaw};
  if (request.verb == Verb::SetDefaults || request.verb == Verb::SetCaps) return !changes_policy(request);
  return std::ranges::count(kHarmless, request.verb) != 0;
}

}  // namespace

SpaceDirectory::SpaceDirectory(const Birth& birth)
    : usual_(birth.settings.limits),
      last_id_(birth.is_first() ? kDefaultSpace : KeySpaceId{birth.epoch} << kCountBits),
      watchers_(last_id_ + 1),
      last_version_(last_id_) {
  if (birth.shard != kSpacesShard) return;
  spaces_[kDefaultSpace].record.name = kDefaultSpaceName;
  if (last_id_ == kDefaultSpace) return;
  sweeps_.add({last_id_, {kDefaultSpace + 1, last_id_}});
  is_inheriting_ = true;
  spaces_.at(kDefaultSpace).ledger.begin_count(0);
  configs_.add({kDefaultSpace});
}

void SpaceDirectory::call(Call call, const StepContext& context) {
  if (spaces_.empty()) return context.reply(call, -EINVAL);  // this is not kSpacesShard
  call.arrived = last_version_;
  if (!run(call, context)) waiting_.push_back(std::move(call));
  advance(context);
}

bool SpaceDirectory::run(const Call& call, const StepContext& context) {
  const auto& request = std::get<SpaceCall>(call.request);
  const Credentials& who = call.subject.credentials;
  if (is_inheriting_ || (!freezers_.empty() && !passes_freeze(request))) return false;
  if (!flaw_of(request.overrides).empty()) {
    context.reply(call, -EDOM);
  } else if (request.verb == Verb::Watch) {
    watchers_.watch(call);
  } else if (request.verb == Verb::Freeze) {
    if (change_) return false;
    freezers_.emplace(call.from, request.number);
    context.reply(call, 0);
  } else if (request.verb == Verb::Thaw) {
    thaw(call.from, request.number, context);
    context.reply(call, 0);
  } else if (request.verb == Verb::List) {
    context.reply(call, 0, list(who));
  } else if (request.verb == Verb::Leave) {
    leave(call.from, request, context);
    context.reply(call, 0);
  } else if (request.verb == Verb::SetDefaults || request.verb == Verb::SetCaps) {
    change_policy(call, context);
  } else if (request.verb == Verb::Commit || request.verb == Verb::Abort) {
    for (const Verb verb : {Verb::Restore, Verb::Commit}) cancel(call.from, verb, request.number, context);
    const size_t ended = end_restores(call.from, request.number, request.verb == Verb::Commit, context);
    if (ended != 0 && who.uid == kRoot) add_policy(request.policy);
    if (ended != 0 && !request.pids.empty()) {
      restored_pids_.add(request.pids);
      watchers_.outdate();
    }
    context.reply(call, static_cast<int64_t>(ended));
  } else if (const int error = request_error(request, who)) {
    context.reply(call, -error);
  } else if (request.name == kDefaultSpaceName) {
    return run_on(spaces_.at(kDefaultSpace), call, context);
  } else if (const auto named = ids_.find(request.name);
             request.verb == Verb::Enter && request.space != kDefaultSpace &&
             (named == ids_.end() || named->second != request.space)) {
    context.reply(call, -ESTALE);
  } else if (named != ids_.end()) {
    return run_on(spaces_.at(named->second), call, context);
  } else if (request.verb == Verb::Create || request.verb == Verb::Restore ||
             (request.verb == Verb::Enter && !is_reserved_name(request.name))) {
    return create(call, context);
  } else {
    context.reply(call, -ENOENT);
  }
  return true;
}

bool SpaceDirectory::run_on(Space& space, const Call& call, const StepContext& context) {
  const auto& request = std::get<SpaceCall>(call.request);
  const Credentials& who = call.subject.credentials;
  const KeySpaceId id = space.record.id;
  const bool sets = request.verb == Verb::Set || request.verb == Verb::Restore ||
                    (request.verb == Verb::Create && !request.overrides.empty());
  const bool is_in_doubt =
      change_ && change_->space == id && (change_->is_new || change_->stage == Change::Stage::Probe);
  if (is_in_doubt || (change_ && sets)) return false;

  if (request.verb == Verb::Create && space.record.owner != request.owner) {
    context.reply(call, -EEXIST);
  } else if (!(request.verb == Verb::Enter ? may_enter : may_manage)(space.record, who)) {
    context.reply(call, -EACCES);
  } else if (space.restore) {
    context.reply(call, -EINPROGRESS);
  } else if (request.verb == Verb::Restore && !space.uses.is_idle()) {
    context.reply(call, -EBUSY);
  } else if (sets && !has_counted_remains(call, space.record.owner)) {
    return false;
  } else if (request.verb == Verb::Restore && id != kDefaultSpace) {
    change_ = Change{call, id, space.record.overrides, false, Change::Stage::Probe};
    publish(space);
  } else if (sets) {
    if (std::optional<Overrides> wanted = within_caps(call, space.record.owner, &space, context))
      begin_change(call, space, std::move(*wanted), false);
  } else if (request.verb == Verb::Enter || request.verb == Verb::Create) {
    grant(call, static_cast<int64_t>(id), context);
  } else if (request.verb == Verb::Describe) {
    context.reply(call, 0, encode(space.record));
  } else if (request.verb == Verb::Remove) {
    remove_for(call, id, context);
  } else if (request.verb == Verb::Release) {
    space.uses.release(request.holder);
    space.uses.is_due_for_removal() ? remove_for(call, id, context) : context.reply(call, 0);
  } else {
    if (request.verb == Verb::Allow) space.record.guests = request.guests;
    context.reply(call, request.verb == Verb::Allow ? 0 : -EINVAL);
  }
  return true;
}

bool SpaceDirectory::create(const Call& call, const StepContext& context,
                            std::optional<KeySpaceId> replaces) {
  const auto& request = std::get<SpaceCall>(call.request);
  if (!freezers_.empty()) return false;
  const uint32_t creator = call.subject.credentials.uid;
  const uint32_t owner = request.verb == Verb::Enter ? creator : request.owner;
  const bool restores = request.verb == Verb::Restore;
  if (!replaces && !has_counted_remains(call, owner)) return false;
  std::optional<Overrides> wanted =
      within_caps(call, owner, replaces ? &spaces_.at(*replaces) : nullptr, context);
  if (!wanted) return true;
  const bool is_plain = wanted->empty() && !restores;
  if (change_ && !is_plain) return false;
  if (creator != kRoot) {
    if (!replaces && (made_by_users_ >= kMaxUsersSpaces || made_by_[creator] >= kMaxSpacesPerUser)) {
      context.reply(call, -ENOSPC);
      return true;
    }
    ++made_by_[creator];
    ++made_by_users_;
  }
  ++last_id_;
  while (restores && salt_of(last_id_) != salt_of(request.space)) ++last_id_;
  ids_[request.name] = last_id_;
  Space& space = spaces_[last_id_];
  space.record = {last_id_, request.name, owner, creator, restores ? request.guests : Guests()};
  space.replaces = replaces;
  is_plain ? grant(call, static_cast<int64_t>(last_id_), context)
           : begin_change(call, space, std::move(*wanted), true);
  return true;
}

// Answers with the id of a space that exists, and its encoded Overrides.
void SpaceDirectory::grant(const Call& call, int64_t id, const StepContext& context) {
  const auto& request = std::get<SpaceCall>(call.request);
  if (request.verb == Verb::Enter) spaces_.at(id).uses.enter(call.from);
  if (!request.holder.empty()) spaces_.at(id).uses.hold(request.holder, call.from);
  context.reply(call, id, encode(spaces_.at(id).record.overrides));
}

void SpaceDirectory::leave(const Origin& node, const SpaceCall& request, const StepContext& context) {
  const auto space = spaces_.find(request.space);
  if (space == spaces_.end()) return;
  space->second.uses.leave(node, request.entries);
  if (space->second.uses.is_due_for_removal()) remove(request.space, context);
}

void SpaceDirectory::change_policy(const Call& call, const StepContext& context) {
  const auto& request = std::get<SpaceCall>(call.request);
  if (changes_policy(request)) {
    if (call.subject.credentials.uid != kRoot) return context.reply(call, -EPERM);
    const bool sets_defaults = request.verb == Verb::SetDefaults;
    if (request.resets) (sets_defaults ? policy_.defaults : policy_.caps[request.owner]).clear();
    add_policy(sets_defaults ? SitePolicy{request.overrides}
                             : SitePolicy{.caps = {{request.owner, request.overrides}}});
  }
  context.reply(call, 0, encode(policy_));
}

void SpaceDirectory::add_policy(const SitePolicy& added) {
  policy_.defaults = changed(policy_.defaults, added.defaults);
  for (const auto& [user, caps] : added.caps) policy_.caps[user] = changed(policy_.caps[user], caps);
  std::erase_if(policy_.caps, [](const auto& caps) { return caps.second.empty(); });
  publish(spaces_.at(kDefaultSpace));
}

void SpaceDirectory::set_standing(const Origin& node, Standing standing, const StepContext& context) {
  if (standing == Standing::Expelled) {
    sweeps_.take_back(node);
    configs_.take_back(node);
    watchers_.expel(node);
    std::erase_if(waiting_, [&](const Call& call) { return call.from == node; });
    if (change_ && change_->call.from == node) change_->call.from = {};
    end_restores(node, std::nullopt, false, context);
    for (auto& [id, space] : spaces_) {
      space.ledger.expel(node);
      space.uses.expel(node);
    }
    absl::erase_if(freezers_, [&](const auto& freezer) { return freezer.first == node; });
    remove_unused(context);
  }
  for (auto& [id, space] : spaces_) lend(space, context);
  advance(context);
}

void SpaceDirectory::thaw(const Origin& node, uint64_t number, const StepContext& context) {
  cancel(node, Verb::Freeze, number, context);
  freezers_.erase({node, number});
  remove_unused(context);
}

// Ends the waiting calls of a command that has hung up.
void SpaceDirectory::cancel(const Origin& node, Verb verb, uint64_t number, const StepContext& context) {
  std::erase_if(waiting_, [&](const Call& call) {
    const auto& request = std::get<SpaceCall>(call.request);
    const bool is_its = call.from == node && request.verb == verb && request.number == number;
    if (is_its) context.reply(call, -ECANCELED);
    return is_its;
  });
}

void SpaceDirectory::remove_unused(const StepContext& context) {
  for (auto at = spaces_.begin(); freezers_.empty() && at != spaces_.end();) {
    if (const auto& [id, space] = *at++; space.uses.is_due_for_removal()) remove(id, context);
  }
}

std::optional<SpaceRecord> SpaceDirectory::record_of(KeySpaceId id) const {
  const auto space = spaces_.find(id);
  return space == spaces_.end() || space->second.restore ? std::nullopt : std::optional(space->second.record);
}

void SpaceDirectory::on_swept(const Origin& keeper, const Swept& swept, const StepContext& context) {
  if (!sweeps_.finish(keeper, swept.space)) return;
  if (const auto remains = remains_.find(swept.space); remains != remains_.end())
    remains->second.is_swept = true;
  if (const auto remover = removers_.extract(swept.space))
    context.tell(remover.mapped().first, remover.mapped().second, Done{static_cast<int64_t>(swept.space)});
  advance(context);
}

void SpaceDirectory::remind(const Origin& keeper, CallId call, const StepContext& context) {
  if (is_inheriting_) return static_cast<void>(unreminded_.emplace_back(keeper, call));
  Reminder reminder;
  KeySpaceId first = kDefaultSpace + 1;
  for (const auto& [id, space] : spaces_) {
    if (first < id) reminder.removed.push_back({first, id - 1});
    first = id + 1;
    if (space.ledger.version() != 0) reminder.configs.push_back(config_of(space));
  }
  if (first <= last_id_) reminder.removed.push_back({first, last_id_});
  context.tell(keeper, call, std::move(reminder));
}

// The call is answered once the objects are gone.
void SpaceDirectory::remove_for(const Call& call, KeySpaceId id, const StepContext& context) {
  removers_[id] = {call.from, call.id};
  remove(id, context);
}

void SpaceDirectory::remove(KeySpaceId id, const StepContext& context) {
  Space space = std::move(spaces_.extract(id).mapped());
  space.ledger.refuse_all(context);
  if (const uint32_t owner = space.record.owner; owner != kRoot && policy_.caps_of(owner).contains(kMemory))
    remains_[id] = {owner, quota_of(space.record.overrides)};
  if (!space.record.overrides.empty() || space.replaces) watchers_.outdate();
  if (ids_.at(space.record.name) == id) ids_.erase(space.record.name);
  if (space.replaces) ids_[space.record.name] = *space.replaces;
  if (const uint32_t creator = space.record.creator; creator != kRoot) {
    if (--made_by_[creator] == 0) made_by_.erase(creator);
    --made_by_users_;
  }
  const auto next = spaces_.upper_bound(id);
  sweeps_.add({id, {std::prev(next)->first + 1, next == spaces_.end() ? last_id_ : next->first - 1}});
}

Bytes SpaceDirectory::list(const Credentials& who) const {
  std::vector<SpaceRecord> records;
  for (const auto& [name, id] : ids_) {
    const Space& space = spaces_.at(id);
    if (may_enter(space.record, who) && !space.restore) records.push_back(space.record);
  }
  return encode(records);
}

}  // namespace keyspan::sysv
