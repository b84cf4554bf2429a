#include "sysv/home/registry.h"

#include <cerrno>

#include "base/probe.h"
#include "sysv/named_semaphore.h"
#include "sysv/objects/permissions.h"
#include "sysv/quota/quota_server.h"
#include "sysv/rules.h"

namespace keyspan::sysv {
namespace {

const Get& get_of(const Call& call) { return std::get<Get>(call.request); }
Usage cost_of(const Get& get) { return sysv::cost_of(get.kind, get.size, get.flags); }

}  // namespace

// On Linux a named semaphore is a small file, which no System V limit counts.
Usage cost_of(Kind kind, uint64_t size, uint32_t mode) {
  const uint64_t units = units_of(kind, size);
  const bool is_semaphore = kind == Kind::Segment && (mode & kNamedSemaphore) != 0 && units <= 2;
  return is_semaphore ? Usage() : Usage{1, units};
}

Registry::Registry(const Birth& birth, const Usage& limit)
    : shard_(birth.shard),
      birth_(birth.epoch),
      quota_(birth.lost_at == 0 ? standard_loan(limit, birth.settings.object_shards) : Usage()) {}

std::vector<Call> Registry::get(Call call, const Objects& objects, const StepContext& context) {
  // Before the creation is closed, so that its rivals wait on.
  if (would_create(call, context) && !context.affords(call, quota_cost(get_of(call).kind, get_of(call).size)))
    return {};
  auto own = call.permit ? creations_.find(call.permit->ticket) : creations_.end();
  const bool permitted =
      own != creations_.end() && own->second.creator == call.from && own->second.call == call.id;
  if (permitted) take_loan(*call.permit, cost_of(get_of(call)));
  std::vector<Call> rivals = permitted ? close(own->first) : std::vector<Call>();
  look_up_or_create(std::move(call), permitted, objects, context);
  return rivals;
}

std::vector<Call> Registry::set_standing(const Origin& origin, Standing standing) {
  std::vector<Call> rivals;
  if (standing == Standing::Trusted) return rivals;
  const bool expelled = standing == Standing::Expelled;
  std::vector<Ticket> stalled;
  for (auto& [ticket, creation] : creations_) {
    if (expelled) std::erase_if(creation.rivals, [&](const Call& rival) { return rival.from == origin; });
    if (creation.creator == origin && (expelled || !creation.rivals.empty())) stalled.push_back(ticket);
  }
  for (Ticket ticket : stalled) {
    KS_PROBE("sysv: a silent creator loses its turn");
    std::ranges::move(close(ticket), std::back_inserter(rivals));
  }
  return rivals;
}

std::optional<int32_t> Registry::id_of(int32_t key) const {
  const auto found = keys_.find(key);
  return found == keys_.end() ? std::nullopt : std::optional(found->second);
}

void Registry::dismiss_rivals(const StepContext& context) const {
  for (const auto& [ticket, creation] : creations_) {
    for (const Call& rival : creation.rivals) context.reply(rival, -EIDRM);
  }
}

void Registry::free_slot(uint32_t slot, const Usage& cost) {
  slots_.erase(slot);
  usage_.objects -= cost.objects;
  usage_.units -= cost.units;
  ++version_;
}

Tally Registry::tally() const {
  Tally tally{
      shard_, birth_, version_, {}, usage_, made_, quota_, recalled_, slots_.empty() ? 0 : *slots_.rbegin()};
  for (const auto& [ticket, creation] : creations_) tally.pending.push_back(ticket);
  return tally;
}

void Registry::recall_quota() {
  quota_ = {};
  recalled_ = ++version_;
}

// A loan that was on its way during a recall is void, so that the quota server can count on the recall.
void Registry::take_loan(const QuotaPermit& permit, const Usage& cost) {
  if (permit.loan.objects == 0) return;
  if (permit.ticket < recalled_) {
    KS_PROBE("sysv: a recall overtook a loan");
    return;
  }
  quota_ = Usage::larger(usage_, quota_) + cost + permit.loan;
}

bool Registry::would_create(const Call& call, const StepContext& context) const {
  const Credentials& who = call.subject.credentials;
  return may_create(call.request) && !id_of(get_of(call).key) && !(call.permit && call.permit->error != 0) &&
         creation_error(get_of(call), who, context.spaces.limits(who.space)) == 0;
}

void Registry::look_up_or_create(Call call, bool permitted, const Objects& objects,
                                 const StepContext& context) {
  const Get& get = get_of(call);
  const Credentials& who = call.subject.credentials;
  const int32_t refusal = call.permit ? call.permit->error : 0;
  if (refusal == kNeverSlept) return context.reply(call, -refusal);
  if (const std::optional<int32_t> id = id_of(get.key)) {
    const auto [header, size] = objects.header_and_size(*id);
    if ((get.flags & IPC_CREAT) != 0 && (get.flags & IPC_EXCL) != 0) return context.reply(call, -EEXIST);
    if (get.kind != Kind::Queue && get.size > size) return context.reply(call, -EINVAL);
    return context.reply(call, permits(*header, who, get.flags & kAccessBits) ? header->id : -EACCES);
  }
  if (get.key != IPC_PRIVATE && (get.flags & IPC_CREAT) == 0) return context.reply(call, -ENOENT);
  if (const int error = creation_error(get, who, context.spaces.limits(who.space)))
    return context.reply(call, -error);
  if (!context.step.admits(account_of(who.uid, who.space))) return context.reply(call, -ENOMEM);
  // If the key's creation is already with the quota server, a second would count twice for a while.
  const Usage cost = cost_of(get);
  const bool allowed =
      (cost.objects == 0 || (usage_ + cost).fits(quota_)) && !creation_of_key_.contains(get.key);
  if (refusal == 0 && !permitted && !allowed) return ask_permit(std::move(call), context);
  context.tell(call.from, call.id,
               Done{.value = refusal != 0 ? -refusal : create(call, objects, context), .created = true});
}

void Registry::ask_permit(Call call, const StepContext& context) {
  const Get get = get_of(call);
  std::vector<Call> rivals;
  if (auto running = creation_of_key_.find(get.key); running != creation_of_key_.end()) {
    Creation& creation = creations_.at(running->second);
    if (!context.suspects.contains(creation.creator) || context.suspects.contains(call.from)) {
      KS_PROBE("sysv: a creation race");
      creation.rivals.push_back(std::move(call));
      return;
    }
    rivals = close(running->second);
  }
  const Ticket ticket = ++version_;
  creations_[ticket] = {get.key, call.from, call.id, std::move(rivals)};
  if (get.key != IPC_PRIVATE) creation_of_key_[get.key] = ticket;
  context.tell(call.from, call.id, NeedPermit{ticket, units_of(get.kind, get.size), tally()});
}

int32_t Registry::create(const Call& call, const Objects& objects, const StepContext& context) {
  const Get& get = get_of(call);
  const uint32_t mode = get.flags & (get.kind == Kind::Segment ? kAccessBits | kNamedSemaphore : kAccessBits);
  const Credentials who =
      (mode & kNamedSemaphore) != 0 ? for_files(call.subject.credentials) : call.subject.credentials;
  const int32_t id = objects.create(
      {get.key, 0, who.uid, who.gid, who.uid, who.gid, mode, context.now(), 0, who.space}, call);
  if (id >= 0) add({get.key, id}, objects.slot(id), cost_of(get));
  return id;
}

void Registry::add(const Header& header, uint32_t slot, const Usage& cost) {
  slots_.insert(slot);
  if (header.key != IPC_PRIVATE) keys_[header.key] = header.id;
  usage_ = usage_ + cost;
  made_ = {made_.objects + cost.objects, made_.units + cost.units};
  ++version_;
}

std::vector<Call> Registry::close(Ticket creation) {
  Creation closed = std::move(creations_.extract(creation).mapped());
  creation_of_key_.erase(closed.key);
  ++version_;
  return std::move(closed.rivals);
}

}  // namespace keyspan::sysv
