#include "agent/restoration.h"

#include "base/codec.h"
#include "pages/snapshot_protocol.h"

namespace keyspan::agent {
namespace {

using Verb = sysv::SpaceCall::Verb;

std::string refusal_text(int64_t error) {
  switch (-error) {
    case EADDRINUSE:
      return "an object's id now belongs to another object; remove that, or use --renumber if the job keeps "
             "no ids";
    case ENOMEM:
      return "the cluster has too little memory for the snapshot; see `keyspan status`";
    case ENOSPC:
      return "the cluster has no room for more ids, or for more of ftok's records";
    case EIO:
      return "a shard is lost; see `keyspan status`";
    default:
      return "the snapshot is not genuine: its records contradict each other";
  }
}

bool is_member(const ClusterMap& map, const snapshot::Maker& maker) {
  const Address address{maker.ip, maker.port};
  return std::ranges::any_of(map.members, [&](const auto& each) { return each.second.address == address; });
}

}  // namespace

Restoration::~Restoration() {
  if (!serving_.expired()) spaces_.tell({.verb = Verb::Abort, .number = number_});
}

void Restoration::add(const admin::Restore& request, const Reply& reply) {
  ++unanswered_;
  const Done done = [self = shared_from_this(), reply](const std::string& error) {
    --self->unanswered_;
    if (self->error_.empty()) self->error_ = error;
    reply({self->error_});
  };
  if (!error_.empty() || is_over_) return done("the restore is over");
  try {
    if (const auto* space = std::get_if<snapshot::Space>(&request.record))
      return begin_space(*space, request.has_new_quota, done);
    if (const auto* policy = std::get_if<snapshot::Policy>(&request.record)) return add_policy(*policy, done);
    if (const auto* pages = std::get_if<snapshot::Pages>(&request.record)) return add_pages(*pages, done);
    pids_.add(request.record);
    if (std::holds_alternative<snapshot::LastPids>(request.record)) return done({});
    add_to_table(request, done);
  } catch (const std::runtime_error& refusal) {
    done(refusal.what());
  }
}

void Restoration::begin_space(const snapshot::Space& space, bool has_new_quota, const Done& done) {
  if (unanswered_ > 1) return done(refusal_text(-EINVAL));
  if (space.name == sysv::kDefaultSpaceName && space.salt != sysv::salt_of(sysv::kDefaultSpace))
    return done("only the default space can be restored as the default space");
  const auto known = begun_.find(space.name);
  current_ = known == begun_.end() ? nullptr : &known->second;
  if (current_ != nullptr) return done({});
  const sysv::SpaceCall call{.verb = Verb::Restore,
                             .name = space.name,
                             .owner = space.owner,
                             .guests = {space.users, space.groups},
                             .space = space.salt,
                             .overrides = space.settings,
                             .number = number_};
  spaces_.ask(who_, call, [this, call, has_new_quota, done](const sysv::Result& result) {
    if (result.value < 0) return done(explain(call, result));
    const KeySpaceId id = result.value;
    const sysv::Vetting vetting(node_.map().settings, who_, id, decode<sysv::Overrides>(result.data).value(),
                                has_new_quota);
    current_ = &begun_.emplace(call.name, Begun{id, vetting}).first->second;
    done({});
  });
}

void Restoration::add_policy(const snapshot::Policy& policy, const Done& done) {
  if (who_.uid != 0) return done(explain({Verb::SetCaps}, {-EPERM}));
  std::string flaw = sysv::flaw_of(policy.defaults);
  for (const auto& [user, caps] : policy.caps) {
    if (flaw.empty()) flaw = sysv::flaw_of(caps);
  }
  policy_ = {policy.defaults, policy.caps};
  done(flaw);
}

void Restoration::add_to_table(const admin::Restore& request, const Done& done) {
  if (current_ == nullptr) return done(refusal_text(-EINVAL));
  const ShardId home = current_->vetting.admit(request.record);
  const auto* maker = std::get_if<snapshot::Maker>(&request.record);
  if (maker != nullptr && !is_member(node_.map(), *maker)) return done({});
  const auto* segment = std::get_if<snapshot::Segment>(&request.record);
  const auto hear = [this, done, serial = segment != nullptr ? segment->serial : 0](
                        const std::vector<sysv::Done>& answers) {
    const sysv::Done answer = answers.empty() ? sysv::Done{-EIO} : answers.front();
    if (answer.value < 0) return done(refusal_text(answer.value));
    renumbered_ += answer.value;
    const bool is_repeated = answer.segment && !segments_.emplace(serial, *answer.segment).second;
    done(is_repeated ? refusal_text(-EINVAL) : "");
  };
  node_.caller()->ask(sysv::Adopt{0, current_->space, request.may_renumber, request.record}, home, hear);
}

void Restoration::add_pages(const snapshot::Pages& saved, const Done& done) {
  const auto found = segments_.find(saved.serial);
  if (found == segments_.end()) return done(refusal_text(-EINVAL));
  const SegmentInfo& segment = found->second;
  sysv::Vetting::admit(saved, segment.size);
  const pages::PageSet present = pages::PageSet::all().where(
      [&](unsigned page) { return (saved.present.at(page / 64) >> page % 64 & 1) != 0; });
  const pages::SnapshotOrder order{.step = pages::SnapshotOrder::Step::Insert,
                                   .account = account_of(segment.creator, segment.space),
                                   .copy = {{segment.id, saved.index}, {present, saved.bytes}}};
  const ShardId shard = pages::shard_of(node_.map().settings, order.copy.extent);
  node_.cache().order({{shard, order}}, [shard, done](pages::Report report) {
    const auto answer = decode<pages::SnapshotAnswer>(report.answers[shard], Format::Compact);
    done(!answer ? refusal_text(-EIO) : !answer->ok ? refusal_text(-ENOMEM) : "");
  });
}

void Restoration::commit(const Reply& reply) {
  if (!error_.empty()) return reply({error_});
  if (unanswered_ != 0 || std::exchange(is_over_, true))
    return reply({"the restore cannot be committed now"});
  const auto has_lost = [&](const Placement& shard) { return shard.lost || shard.lost_at > begun_at_; };
  if (std::ranges::any_of(node_.map().shards, has_lost)) return reply({refusal_text(-EIO)});
  spaces_.ask({}, {.verb = Verb::Commit, .number = number_, .policy = policy_, .pids = pids_.highest()},
              [self = shared_from_this(), reply](const sysv::Result& result) {
                if (result.value != std::ssize(self->begun_)) return reply({refusal_text(-EIO)});
                reply({.renumbered = self->renumbered_});
              });
}

}  // namespace keyspan::agent
