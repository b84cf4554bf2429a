#pragma once

#include "admin/snapshot_protocol.h"
#include "agent/key_spaces.h"
#include "sysv/snapshots/named_pids.h"
#include "sysv/snapshots/vetting.h"

namespace keyspan::agent {

// One user's restore of one or more key spaces. Whatever is under way keeps it alive, so its end, which
// undoes all unless it was committed, follows the last record.
class Restoration : public std::enable_shared_from_this<Restoration> {
 public:
  using Reply = std::function<void(const admin::SnapshotReply&)>;

  // Once `serving` has expired, the end of the incarnation undoes it.
  Restoration(node::Node& node, KeySpaces& spaces, sysv::Credentials who, uint64_t number,
              std::weak_ptr<const void> serving)
      : node_(node), spaces_(spaces), who_(std::move(who)), number_(number), serving_(std::move(serving)) {}
  ~Restoration();

  // After any error, both fail. A space may be named again, to go on with its records.
  void add(const admin::Restore& request, const Reply& reply);
  void commit(const Reply& reply);

 private:
  using Done = std::function<void(const std::string& error)>;

  struct Begun {
    KeySpaceId space;
    sysv::Vetting vetting;
  };

  void begin_space(const snapshot::Space& space, bool has_new_quota, const Done& done);
  void add_policy(const snapshot::Policy& policy, const Done& done);
  void add_pages(const snapshot::Pages& saved, const Done& done);
  void add_to_table(const admin::Restore& request, const Done& done);

  node::Node& node_;
  KeySpaces& spaces_;
  const sysv::Credentials who_;
  const uint64_t number_;
  const std::weak_ptr<const void> serving_;
  const MapVersion begun_at_ = node_.map().version;
  std::string error_;
  bool is_over_ = false;
  size_t unanswered_ = 0;
  std::map<std::string, Begun> begun_;
  Begun* current_ = nullptr;                  // the one that was named last
  std::map<uint64_t, SegmentInfo> segments_;  // by their serials
  uint64_t renumbered_ = 0;
  sysv::SitePolicy policy_;
  sysv::NamedPids pids_;
};

}  // namespace keyspan::agent
