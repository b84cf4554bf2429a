#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/status/statusor.h>

#include <map>
#include <memory>

#include "admin/server.h"
#include "agent/space_watch.h"
#include "agent/turns.h"
#include "node/node.h"
#include "programs/credentials.h"
#include "warden/space_tags.h"

namespace keyspan::agent {

// For the user whose request the directory has refused.
std::string explain(const sysv::SpaceCall& call, const sysv::Result& result);

// Takes users' requests about key spaces to the cluster, for one incarnation.
class KeySpaces final : sysv::Waiter {
 public:
  using Json = admin::Server::Json;
  using Names = std::map<sysv::KeySpaceId, std::string>;

  KeySpaces(node::Node& node, const SpaceWatch& watch, std::filesystem::path run_dir);

  // Brings up to date what this node's programs see in /proc/sys/kernel.
  void publish_limits();

  // For the user who started this `keyspan run`. An error's message is for that user. The space must have
  // this `id`, unless that is the default's.
  void enter(pid_t runner, const std::string& name, sysv::KeySpaceId id,
             std::function<void(absl::StatusOr<warden::KeySpace>)> done);

  // A request of `keyspan space`. Throws if it is malformed.
  void serve(const Json& request, const programs::Peer& peer, const admin::Server::Reply& reply);

  // Of every space that the listing has objects of, and that has not been removed.
  void name(const sysv::Listing& listing, std::function<void(const Names&)> done);

  using Done = std::function<void(const sysv::Result&)>;
  void ask(sysv::Credentials who, sysv::SpaceCall call, Done done);

  // It takes no turn, since it must not be refused.
  void tell(const sysv::SpaceCall& call);

  // Has the directory put off all changes while the result exists, which must not outlive this.
  std::shared_ptr<void> freeze(uint64_t number, Done done);

 private:
  struct Use;

  std::shared_ptr<Use> count_entry(sysv::KeySpaceId space, const std::string& name);
  void publish_limits(Use& use);
  void leave(const Use& use);
  void list(const sysv::Credentials& who, bool only_quotas, const admin::Server::Reply& reply);

  void on_result(sysv::CallId call, sysv::Result result) override { open_.extract(call).mapped()(result); }
  bool can_claim(sysv::CallId /*call*/) override { return false; }

  node::Node& node_;
  const SpaceWatch& watch_;
  const std::filesystem::path run_dir_;
  Limits published_ = node_.map().settings.limits;  // of the default space
  absl::flat_hash_map<sysv::CallId, Done> open_;
  absl::flat_hash_map<sysv::KeySpaceId, std::weak_ptr<Use>> uses_;
  const std::shared_ptr<KeySpaces*> self_ = std::make_shared<KeySpaces*>(this);

  Turns calls_{4096};
  Turns listings_{8};  // each goes to every shard
};

}  // namespace keyspan::agent
