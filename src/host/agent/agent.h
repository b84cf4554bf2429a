#pragma once

#include <memory>
#include <optional>
#include <string>

#include "agent/broadcast.h"
#include "agent/config.h"
#include "agent/copies_folder.h"
#include "agent/council_names.h"
#include "agent/diagnosis.h"
#include "agent/drains.h"
#include "agent/headway.h"
#include "agent/key_spaces.h"
#include "agent/last_copies.h"
#include "agent/loss_watch.h"
#include "agent/memory_watch.h"
#include "agent/orphans.h"
#include "agent/outside_keys.h"
#include "agent/remote_kill.h"
#include "agent/remote_wake.h"
#include "agent/shard_worker.h"
#include "agent/shutdown.h"
#include "agent/snapshot_server.h"
#include "agent/space_census.h"
#include "agent/space_watch.h"
#include "agent/stray_pids.h"
#include "base/debris.h"
#include "devices/translator.h"
#include "disk/record_file.h"
#include "listings/folder.h"
#include "node/node.h"
#include "os/event_loop.h"
#include "pager/pager.h"
#include "profile/adviser.h"
#include "profile/profiler.h"
#include "programs/server.h"
#include "transport/transport.h"
#include "warden/warden.h"

namespace keyspan::agent {

class ExitFlusher;
class FileSearch;
class ProcessLister;

class Spreader;

// Joins a Node to Linux: its network and disk, and for each incarnation a warden and its programs.
class Agent final : public os::Task, node::Host {
 public:
  enum class Ending : uint8_t { Stopped, Removed };

  // To found a cluster takes every council address. So while some `names` have none, run() throws unless a
  // running one answers soon.
  Agent(os::EventLoop& loop, const Config& config, const node::Options& options,
        std::vector<ListedName> names);

  ~Agent() override;

  // Serves until stop(), or until the cluster has no more use for this agent. Throws what a stop had to leave
  // behind.
  Ending run();

  // Kills the node's programs, saves their pages, drains the node, and ends run(). A drain that cannot
  // finish is given up only if that loses no shard.
  void stop();

  // Shuts the cluster down if the holds of this snapshot last, and else throws. The reply's `stayed_still`
  // says whether they lasted until every node had confirmed.
  void shut_down_saved(SnapshotId last_copy, const Broadcast::Reply& reply);
  void on_shutdown_ordered(bool is_saved) override;

  // No call or exit of the killed programs waits for the cluster any longer.
  void let_programs_go();

  // Whether a program started now would be served.
  bool serving() const { return warden_ && !warden_->frozen() && !killing_; }
  bool has_programs() const { return warden_ && !programs_gone_; }
  bool is_ending() const { return ending_.has_value(); }
  bool is_saving_last_pages() { return warden_ ? programs_gone_ : node_.cache().has_unsaved_writes(); }
  const std::string& refusal() const { return refusal_; }

  node::Node& node() { return node_; }
  const transport::Transport& transport() const { return transport_; }
  const CouncilNames& council_names() const { return council_names_; }
  const warden::Warden* warden() const { return warden_.get(); }
  FileSearch& file_search() { return *file_search_; }
  Broadcast& broadcast() { return broadcast_; }
  StrayPids& stray_pids() { return stray_pids_; }
  Headway& headway() { return headway_; }
  Orphans& orphans() { return orphans_; }
  const LossWatch& loss_watch() const { return loss_watch_; }
  pager::Pager& pager() { return pager_; }
  Drains& drains() { return drains_; }
  LastCopies& last_copies() { return last_copies_; }
  Shutdown& shutdown() { return shutdown_; }
  KeySpaces& key_spaces();  // throws unless it is serving
  Diagnosis& diagnosis() { return diagnosis_; }
  SnapshotServer* snapshots() { return snapshots_.get(); }  // whenever there is a server
  programs::Server* server() { return server_.get(); }
  profile::Profiler* profiler() { return profiler_.get(); }          // whenever there is a server
  Spreader* spreader() { return spreader_.get(); }                   // likewise
  ProcessLister* process_lister() { return process_lister_.get(); }  // likewise

  bool poll() override;
  Time prepare_to_sleep() override;

 private:
  void on_admitted(PidRange pids, Time lease_end) override;
  void on_map_changed() override;
  void on_lease_extended(Time lease_end) override;
  void on_expelled(const std::string& reason) override;
  void on_refused(const std::string& reason) override;
  void on_removed(const std::string& reason, bool drained) override;
  void on_peer_message(NodeId from, const Bytes& peer_message) override;
  council::Vitals vitals() const override;

  void try_to_serve();
  void serve(PidRange pids);
  void stop_serving();
  void apply_bulletin();
  void kill_programs(const std::string& why);
  void revive_everywhere(pages::SegmentId segment, std::function<void()> done);
  void follow_drain();
  void check_leaving(Time now);
  std::string left_behind();
  bool hands_over() const { return !removed_ && !gave_up_ && !shutdown_.has_begun(); }
  bool must_stay();
  bool can_drain() const;
  bool may_give_up();
  void announce_founding();
  void on_programs_gone(const std::string& why);
  void end_incarnation();

  os::EventLoop& loop_;
  const std::filesystem::path run_dir_;
  const bool is_local_cluster_;
  const size_t cores_;
  const std::optional<Spreading> spreading_;
  transport::Transport transport_;
  disk::RecordFile disk_;
  pager::Pager pager_;
  Debris debris_;
  node::Node node_;
  ShardWorker shard_worker_{loop_};
  ProcMirror proc_mirror_{loop_, run_dir_};
  OrphanedGuests orphaned_guests_{node_, spreader_};
  RemoteKill remote_kill_{node_, proc_mirror_, orphaned_guests_, server_, warden_, spreader_};
  OutsideKeys outside_keys_{loop_, node_};
  RemoteWake remote_wake_{node_, pager_};
  Diagnosis diagnosis_{*this};
  Broadcast broadcast_;
  std::unique_ptr<FileSearch> file_search_;
  StrayPids stray_pids_{broadcast_, loop_.clock(), run_dir_};
  SpaceCensus space_census_{*this, proc_mirror_};
  Headway headway_{node_, loop_.clock(), broadcast_};
  Drains drains_{*this, loop_.clock()};
  LastCopies last_copies_{node_, loop_.clock(), broadcast_};
  Shutdown shutdown_{node_, loop_.clock(), broadcast_, [this] { stop(); }};
  Orphans orphans_{node_, broadcast_};
  LossWatch loss_watch_{node_, loop_.clock(), orphans_};
  MemoryWatch memory_watch_;
  CouncilNames council_names_;

  std::optional<SpaceWatch> space_watch_;  // for as long as the node has a Caller
  std::unique_ptr<KeySpaces> key_spaces_;
  std::unique_ptr<SnapshotServer> snapshots_;
  std::unique_ptr<devices::Translator> devices_;
  std::unique_ptr<CopiesFolder> copies_;
  std::unique_ptr<listings::Folder> listings_;
  std::unique_ptr<programs::Server> server_;
  std::unique_ptr<ExitFlusher> exit_flusher_;
  std::unique_ptr<profile::Profiler> profiler_;
  std::unique_ptr<profile::Adviser> adviser_;
  std::unique_ptr<Spreader> spreader_;
  std::unique_ptr<ProcessLister> process_lister_;
  std::unique_ptr<warden::Warden> warden_;  // last, so that the programs die before what serves them
  std::optional<PidRange> unserved_;  // admitted with these pids, but a shortage has kept it from serving
  Time serve_at_ = kNever;
  Time lease_end_;
  uint64_t incarnations_ended_ = 0;
  bool killing_ = false;
  bool programs_gone_ = false;
  bool draining_ = false;
  bool incarnation_is_over_ = false;
  bool removed_ = false;
  bool gave_up_ = false;
  bool stalled_before_stop_ = false;  // the unit's own drain has used up the patience
  std::optional<uint64_t> saves_confirmed_;
  Time check_leaving_at_ = kNever;

  std::string refusal_;
  bool founding_announced_ = false;
  Time join_by_ = kNever;
  std::optional<Ending> ending_;
  Time leave_at_ = kNever;
};

}  // namespace keyspan::agent
