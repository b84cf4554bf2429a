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

}  // namespace

SpaceDirectory::SpaceDirectory(const Birth& birth)
    : last_id_(birth.is_first() ? kDefaultSpace : KeySpaceId{birth.epoch} << kCountBits) {
  if (birth.shard == kSpacesShard && last_id_ != kDefaultSpace)
    sweeps_.add({last_id_, {kDefaultSpace + 1, last_id_}});
}

void SpaceDirectory::call(const Call& call, const StepContext& context) {
  const auto& request = std::get<SpaceCall>(call.request);
  const Credentials& who = call.subject.credentials;
  if (request.verb == Verb::List) return context.reply(call, 0, list(who));
  if (request.verb == Verb::Leave) {
    leave(call.from, request);
    return context.reply(call, 0);
  }
  if (!is_space_name(request.name) || request.name == kDefaultSpaceName) return context.reply(call, -EINVAL);
  if (std::max(request.guests.users.size(), request.guests.groups.size()) > kMaxSpaceGuests)
    return context.reply(call, -E2BIG);
  if (!request.holder.empty() && who.uid != kRoot) return context.reply(call, -EPERM);

  const auto named = ids_.find(request.name);
  SpaceRecord* space = named == ids_.end() ? nullptr : &spaces_.at(named->second);
  const bool reserved = is_reserved_name(request.name);
  if (request.verb == Verb::Create) {
    if (who.uid != kRoot && (reserved || request.owner != who.uid)) return context.reply(call, -EPERM);
    if (space == nullptr) return grant(call, create(request.name, request.owner, who.uid), context);
    return grant(call, space->owner == request.owner ? static_cast<int64_t>(space->id) : -EEXIST, context);
  }
  if (space == nullptr) {
    const bool creates = request.verb == Verb::Enter && !reserved;
    return grant(call, creates ? create(request.name, who.uid, who.uid) : -ENOENT, context);
  }
  if (request.verb == Verb::Enter)
    return grant(call, may_enter(*space, who) ? static_cast<int64_t>(space->id) : -EACCES, context);
  if (!may_manage(*space, who)) return context.reply(call, -EACCES);
  if (request.verb == Verb::Remove) return remove_for(call, space->id);
  if (request.verb == Verb::Release) {
    SpaceUses& uses = uses_.at(space->id);
    uses.release(request.holder);
    return uses.is_due_for_removal() ? remove_for(call, space->id) : context.reply(call, 0);
  }
  if (request.verb != Verb::Allow) return context.reply(call, -EINVAL);
  space->guests = request.guests;
  context.reply(call, 0);
}

// Answers an Enter or a Create with an id or -errno.
void SpaceDirectory::grant(const Call& call, int64_t id, const StepContext& context) {
  const auto& request = std::get<SpaceCall>(call.request);
  if (id > 0 && request.verb == Verb::Enter) uses_.at(id).enter(call.from);
  if (id > 0 && !request.holder.empty()) uses_.at(id).hold(request.holder, call.from);
  context.reply(call, id);
}

void SpaceDirectory::leave(const Origin& node, const SpaceCall& request) {
  const auto uses = uses_.find(request.space);
  if (uses == uses_.end()) return;
  uses->second.leave(node, request.entries);
  if (uses->second.is_due_for_removal()) remove(request.space);
}

void SpaceDirectory::expel(const Origin& node) {
  sweeps_.take_back(node);
  std::vector<KeySpaceId> due;
  for (auto& [id, uses] : uses_) {
    uses.expel(node);
    if (uses.is_due_for_removal()) due.push_back(id);
  }
  for (const KeySpaceId id : due) remove(id);
}

void SpaceDirectory::on_swept(const Origin& keeper, const Swept& swept, const StepContext& context) {
  if (!sweeps_.finish(keeper, swept.space)) return;
  if (const auto remover = removers_.extract(swept.space))
    context.tell(remover.mapped().first, remover.mapped().second, Done{static_cast<int64_t>(swept.space)});
}

std::vector<SpaceRange> SpaceDirectory::removed() const {
  std::vector<SpaceRange> gaps;
  KeySpaceId first = kDefaultSpace + 1;
  for (const auto& [id, space] : spaces_) {
    if (first < id) gaps.push_back({first, id - 1});
    first = id + 1;
  }
  if (first <= last_id_) gaps.push_back({first, last_id_});
  return gaps;
}

int64_t SpaceDirectory::create(const std::string& name, uint32_t owner, uint32_t creator) {
  if (creator != kRoot) {
    if (made_by_users_ == kMaxUsersSpaces || made_by_[creator] == kMaxSpacesPerUser) return -ENOSPC;
    ++made_by_[creator];
    ++made_by_users_;
  }
  ids_[name] = ++last_id_;
  spaces_[last_id_] = {last_id_, name, owner, creator, {}};
  uses_[last_id_] = {};
  return static_cast<int64_t>(last_id_);
}

// The call is answered once the objects are gone.
void SpaceDirectory::remove_for(const Call& call, KeySpaceId id) {
  removers_[id] = {call.from, call.id};
  remove(id);
}

void SpaceDirectory::remove(KeySpaceId id) {
  const SpaceRecord space = std::move(spaces_.extract(id).mapped());
  ids_.erase(space.name);
  uses_.erase(id);
  if (space.creator != kRoot) {
    if (--made_by_[space.creator] == 0) made_by_.erase(space.creator);
    --made_by_users_;
  }
  const auto next = spaces_.upper_bound(id);
  const KeySpaceId previous = next == spaces_.begin() ? kDefaultSpace : std::prev(next)->first;
  sweeps_.add({id, {previous + 1, next == spaces_.end() ? last_id_ : next->first - 1}});
}

Bytes SpaceDirectory::list(const Credentials& who) const {
  std::vector<SpaceRecord> records;
  for (const auto& [name, id] : ids_) {
    if (may_enter(spaces_.at(id), who)) records.push_back(spaces_.at(id));
  }
  return encode(records);
}

}  // namespace keyspan::sysv
