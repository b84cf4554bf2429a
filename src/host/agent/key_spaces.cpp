#include "agent/key_spaces.h"

#include <fmt/format.h>

#include <cstring>
#include <ranges>

#include "abi/entry_protocol.h"
#include "base/codec.h"
#include "pages/layout.h"
#include "programs/credentials.h"
#include "sysv/keyspaces/shard_spaces.h"
#include "warden/ipc_namespace.h"

namespace keyspan::agent {
namespace {

using Json = KeySpaces::Json;
using Verb = sysv::SpaceCall::Verb;

// A shard whose repair finds no room is silent until a space is removed, and the list says which to remove.
constexpr Duration kCountingPatience = 10s;

std::string amount_text(const std::string& name, uint64_t value) {
  return name == sysv::kMemory ? fmt::format("{:.1f} MB", static_cast<double>(value) / (1 << 20))
                               : std::to_string(value);
}

}  // namespace

std::string explain(const sysv::SpaceCall& call, const sysv::Result& result) {
  const int64_t error = result.value;
  sysv::Overrides obstacles = decode<sysv::Overrides>(result.data).value_or(sysv::Overrides());
  if (obstacles.empty()) obstacles[""] = 0;
  const auto& [obstacle, value] = *obstacles.begin();
  const std::string amount = amount_text(obstacle, value);
  const std::string name = fmt::format("{:?}", call.name);
  switch (-error) {
    case EINVAL:
      if (call.name == sysv::kDefaultSpaceName) return "the default space cannot be made, shared or removed";
      return sysv::bad_name_text(call.name);
    case ENOENT:
      if (call.verb != Verb::Enter)
        return fmt::format("there is no space {}: see `keyspan space list`", name);
      return fmt::format("{} {}, and a name with a colon needs root's `keyspan space create`",
                         warden::kNoSuchSpace, name);
    case EACCES:
      if (call.name == sysv::kDefaultSpaceName) return "only root may change or save the default space";
      return fmt::format("the space {} is another user's{}", name,
                         call.verb == Verb::Enter ? ", who can let you in with `keyspan space allow`" : "");
    case ESTALE:
      return fmt::format("the space {} has been removed", name);
    case EEXIST:
      return fmt::format("the space {} exists, and has another owner", name);
    case EDOM:
      return sysv::flaw_of(call.overrides);
    case ERANGE:
      return fmt::format("the owner's cap leaves the space {} a {} of at most {}: see `keyspan space cap`",
                         name, obstacle == sysv::kMemory ? "quota" : obstacle, amount);
    case ENOMEM:
      return fmt::format(
          "the cluster can keep only {} for the space {}: {}", amount, name,
          call.verb == Verb::Restore ? "give it another quota with --memory" : "see `keyspan space list`");
    case EDQUOT:
      return fmt::format("the space {} already uses {}, which is over that quota", name, amount);
    case EBUSY:
      return fmt::format("the space {} is in use: it has objects, programs or a holder", name);
    case EINPROGRESS:
      return fmt::format("the space {} is being restored", name);
    case EPERM:
      if (call.verb == Verb::SetDefaults || call.verb == Verb::SetCaps)
        return "only root may set defaults and caps";
      return "only root may make a space for another user or with a colon in its name, or name a holder";
    case E2BIG:
      return fmt::format("a space allows at most {0} users and {0} groups", sysv::kMaxSpaceGuests);
    case ENOSPC:
      return fmt::format("a user may make {} spaces, and all users {}: use `keyspan space remove`",
                         sysv::kMaxSpacesPerUser, sysv::kMaxUsersSpaces);
    case EAGAIN:
      return "too many of your requests are still waiting; see `keyspan status`";
    case EIO:
      return "the shard that knows the spaces is lost; see `keyspan status`";
    default:
      return strerror(static_cast<int>(-error));
  }
}

namespace {

std::vector<sysv::SpaceRecord> records_in(const sysv::Result& result) {
  return decode<std::vector<sysv::SpaceRecord>>(result.data).value_or(std::vector<sysv::SpaceRecord>());
}

struct Contents {
  std::array<uint64_t, 3> objects{};  // by kind
  uint64_t sleepers = 0;
  uint64_t bytes = 0;
  uint64_t counted = 0;        // against the quota
  uint32_t silent_shards = 0;  // whose pages `bytes` leaves out
  std::vector<SegmentInfo> segments;
};

// Answers once the pages of every space have been counted.
struct Report {
  void finish_one() {
    if (--awaited > 0) return;
    Json rows = Json::array();
    for (const sysv::SpaceRecord& space : spaces) {
      const Contents& held = contents[space.id];
      sysv::Overrides limits = space.overrides;
      const bool has_quota = limits.erase(sysv::kMemory) != 0;
      rows.push_back({{"name", space.name},
                      {"owner", space.id == sysv::kDefaultSpace ? Json() : Json(space.owner)},
                      {"users", space.guests.users},
                      {"groups", space.guests.groups},
                      {"sets", held.objects[0]},
                      {"queues", held.objects[1]},
                      {"segments", held.objects[2]},
                      {"sleepers", held.sleepers},
                      {"memory_bytes", held.bytes},
                      {"quota_bytes", has_quota ? Json(sysv::quota_of(space.overrides)) : Json()},
                      {"quota_used_bytes", has_quota ? Json(held.counted) : Json()},
                      {"limits", limits},
                      {"silent_shards", held.silent_shards}});
    }
    reply({{"spaces", std::move(rows)}});
  }

  admin::Server::Reply reply;
  std::shared_ptr<bool> turn;
  std::vector<sysv::SpaceRecord> spaces;
  std::map<sysv::KeySpaceId, Contents> contents;
  size_t awaited = 1;
};

void add_up(const std::shared_ptr<Report>& report, const sysv::Listing& listing) {
  for (const sysv::ObjectStatus& object : listing.objects) {
    Contents& held = report->contents[object.header.space];
    ++held.objects.at(object.detail.index());
    held.sleepers += object.sleeper_count;
    held.bytes += object.footprint;
    const auto* segment = std::get_if<sysv::SegmentStatus>(&object.detail);
    const auto* set = std::get_if<sysv::SetStatus>(&object.detail);
    const auto* queue = std::get_if<sysv::QueueStatus>(&object.detail);
    held.counted += segment != nullptr ? sysv::quota_cost(sysv::Kind::Segment, segment->info.size)
                    : set != nullptr   ? sysv::quota_cost(sysv::Kind::Set, set->count)
                                       : sysv::quota_cost(sysv::Kind::Queue, 0) + queue->bytes +
                                           queue->messages * sysv::kBytesPerMessage;
    if (segment != nullptr && (segment->atime != 0 || segment->mappings != 0))
      held.segments.push_back(segment->info);
  }
}

void measure(pages::Cache& cache, const std::shared_ptr<Report>& report) {
  for (const sysv::SpaceRecord& space : report->spaces) {
    Contents& held = report->contents[space.id];
    if (held.segments.empty()) continue;
    ++report->awaited;
    cache.count_resident(held.segments, kCountingPatience, [report, &held](const pages::Report& counted) {
      held.bytes += counted.resident_pages * pages::kPageSize;
      held.silent_shards = counted.silent_shards;
      report->finish_one();
    });
  }
  report->finish_one();
}

}  // namespace

// This node's entries into one space. The warden holds it until their last process has ended.
struct KeySpaces::Use {
  ~Use() {
    if (const auto spaces = owner.lock()) (*spaces)->leave(*this);
  }

  std::weak_ptr<KeySpaces*> owner;
  sysv::KeySpaceId space;
  std::string name;
  std::optional<Limits> published;
  uint64_t entries = 0;
};

KeySpaces::KeySpaces(node::Node& node, const SpaceWatch& watch, std::filesystem::path run_dir)
    : node_(node), watch_(watch), run_dir_(std::move(run_dir)) {
  std::error_code stays;
  std::filesystem::remove_all(run_dir_ / warden::kSpacesLimits, stays);  // the last incarnation's
}

std::shared_ptr<KeySpaces::Use> KeySpaces::count_entry(sysv::KeySpaceId space, const std::string& name) {
  std::shared_ptr<Use> use = uses_[space].lock();
  if (!use) uses_[space] = use = std::make_shared<Use>(self_, space, name);
  ++use->entries;
  return use;
}

void KeySpaces::publish_limits() try {
  if (const Limits limits = watch_.limits(sysv::kDefaultSpace); limits != published_) {
    warden::publish_limits(warden::limits_folder(run_dir_), limits);
    published_ = limits;
  }
  for (const auto& [space, use] : uses_) publish_limits(*use.lock());
} catch (const std::system_error& error) {
  os::warn_sparingly(fmt::format("cannot show a key space's limits in /proc: {}", error.what()));
}

void KeySpaces::publish_limits(Use& use) {
  if (const Limits limits = watch_.limits(use.space); limits != use.published) {
    warden::publish_limits(warden::limits_folder(run_dir_, use.name), limits);
    use.published = limits;
  }
}

void KeySpaces::leave(const Use& use) {
  uses_.erase(use.space);
  const auto is_namesake = [&](const auto& other) { return other.second.lock()->name == use.name; };
  if (std::error_code stays; std::ranges::none_of(uses_, is_namesake))
    std::filesystem::remove_all(warden::limits_folder(run_dir_, use.name), stays);
  tell({.verb = Verb::Leave, .space = use.space, .entries = use.entries});
}

void KeySpaces::tell(const sysv::SpaceCall& call) {
  open_[node_.caller()->call({}, call, *this)] = [](const sysv::Result&) {};
}

std::shared_ptr<void> KeySpaces::freeze(uint64_t number, Done done) {
  ask({}, {.verb = Verb::Freeze, .number = number}, std::move(done));
  return {this, [this, number](void*) { tell({.verb = Verb::Thaw, .number = number}); }};
}

void KeySpaces::enter(pid_t runner, const std::string& name, sysv::KeySpaceId id,
                      std::function<void(absl::StatusOr<warden::KeySpace>)> done) {
  const std::optional<programs::proc::Status> status = programs::proc::status(runner);
  if (!status) return done(absl::NotFoundError("the process has ended"));
  const sysv::SpaceCall call{.verb = Verb::Enter, .name = name, .space = id};
  // The runner is setuid, and has the caller's groups.
  ask({status->real_uid, status->effective_gid, status->groups}, call,
      [this, call, done = std::move(done)](const sysv::Result& result) {
        if (result.value < 0) return done(absl::FailedPreconditionError(explain(call, result)));
        const auto space = static_cast<sysv::KeySpaceId>(result.value);
        const std::shared_ptr<Use> use = count_entry(space, call.name);
        try {
          publish_limits(*use);
        } catch (const std::system_error& error) {
          return done(absl::FailedPreconditionError(error.what()));
        }
        done(warden::KeySpace{space, call.name, use});
      });
}

void KeySpaces::serve(const Json& request, const programs::Peer& peer, const admin::Server::Reply& reply) {
  static const std::map<std::string, Verb> verbs{
      {"create-space", Verb::Create},      {"allow-space", Verb::Allow}, {"set-space", Verb::Set},
      {"set-defaults", Verb::SetDefaults}, {"set-caps", Verb::SetCaps},  {"remove-space", Verb::Remove},
      {"release-space", Verb::Release}};
  const sysv::Credentials who{peer.ids.uid, peer.ids.gid, peer.groups};
  const std::string command = request.at("command");
  if (command == "list-spaces" || command == "list-quotas") return list(who, command == "list-quotas", reply);
  const auto verb = verbs.find(command);
  if (verb == verbs.end()) throw std::runtime_error(fmt::format("unknown command {:?}", command));

  sysv::SpaceCall call{
      verb->second,
      request.at("name"),
      request.value("owner", who.uid),
      {request.value("users", std::vector<uint32_t>()), request.value("groups", std::vector<uint32_t>())},
      request.value("holder", "")};
  call.overrides = request.value("settings", sysv::Overrides());
  call.resets = request.value("reset", false);
  ask(who, call, [call, reply, if_exists = request.value("if_exists", false)](const sysv::Result& result) {
    const bool failed = result.value < 0 && !(if_exists && result.value == -ENOENT);
    if (failed) return reply({{"error", explain(call, result)}});
    const std::optional<sysv::SitePolicy> policy = decode<sysv::SitePolicy>(result.data);
    reply(policy ? Json{{"defaults", policy->defaults}, {"caps", policy->caps}} : Json::object());
  });
}

// A list of quotas counts no pages, and costs nothing if there are none.
void KeySpaces::list(const sysv::Credentials& who, bool only_quotas, const admin::Server::Reply& reply) {
  const auto lacks_quota = [](const auto& space) { return sysv::quota_of(space.overrides) == 0; };
  if (only_quotas && std::ranges::all_of(watch_.spaces() | std::views::values, lacks_quota))
    return reply({{"spaces", Json::array()}});
  const auto report = std::make_shared<Report>(reply, listings_.take(who.uid));
  if (!report->turn) throw std::runtime_error(explain({}, {-EAGAIN}));
  ask(who, {Verb::List}, [=, this](const sysv::Result& result) {
    if (result.value < 0) return report->reply({{"error", explain({}, result)}});
    report->spaces = records_in(result);
    report->spaces.insert(report->spaces.begin(), {.name = std::string(sysv::kDefaultSpaceName),
                                                   .overrides = watch_.overrides(sysv::kDefaultSpace)});
    if (only_quotas) std::erase_if(report->spaces, lacks_quota);
    node_.caller()->inspect_in_parts(
        {sysv::Scope::View::Outlines}, std::bind_front(add_up, report),
        [=, this] { only_quotas ? report->finish_one() : measure(node_.cache(), report); });
  });
}

void KeySpaces::name(const sysv::Listing& listing, std::function<void(const Names&)> done) {
  Names names{{sysv::kDefaultSpace, std::string(sysv::kDefaultSpaceName)}};
  const auto is_named = [](const sysv::ObjectStatus& object) {
    return object.header.space != sysv::kDefaultSpace;
  };
  if (std::ranges::none_of(listing.objects, is_named)) return done(names);
  ask({}, {Verb::List}, [names, done = std::move(done)](const sysv::Result& result) mutable {
    for (const sysv::SpaceRecord& space : records_in(result)) names[space.id] = space.name;
    done(names);
  });
}

void KeySpaces::ask(sysv::Credentials who, sysv::SpaceCall call, Done done) {
  const std::shared_ptr<bool> turn = calls_.take(who.uid);
  if (!turn) return done({-EAGAIN});
  const sysv::CallId id = node_.caller()->call({.credentials = std::move(who)}, std::move(call), *this);
  open_[id] = [turn, done = std::move(done)](const sysv::Result& result) { done(result); };
}

}  // namespace keyspan::agent
