#pragma once

#include <functional>

#include "model/machine.h"
#include "sysv/call.h"

namespace keyspan::sysv {

// Counted up by the Caller; never 0.
using CallId = uint64_t;

// Whoever waits for calls on this node. It must outlive them. Its methods may start other calls.
class Waiter {
 public:
  virtual ~Waiter() = default;

  // Exactly once for each call, and never before Caller::call returns.
  virtual void on_result(CallId call, Result result) = 0;

  // The home offers to finish a blocked call: is its thread alive and not stopped at this moment? If not,
  // the call is withdrawn and ends with -EINTR.
  virtual bool can_claim(CallId call) = 0;
};

// What calls need of the page layer.
class PageHooks {
 public:
  virtual ~PageHooks() = default;

  // Whether anything that this node's programs have written is not yet saved.
  virtual bool has_unsaved_writes() = 0;

  // Calls `done`, later, once everything written so far is saved.
  virtual void save_writes(std::function<void()> done) = 0;

  // Frees a destroyed segment's pages everywhere, then calls `done`. Safe to repeat.
  virtual void free_segment(const SegmentInfo& segment, std::function<void()> done) = 0;
};

// One incarnation's side of System V: takes its programs' calls to their homes and sees them through.
class Caller final : public ShardClient {
 public:
  Caller(const Settings& settings, const Origin& self, ShardPort& port, PageHooks& pages);

  CallId call(const Subject& subject, Request request, Waiter& waiter);

  // Asks the home to end the call with -error if it is asleep, or would go to sleep. The home decides: the
  // result may still be the call's own. For signals, time-outs and dead threads. Ignored once it has ended.
  void interrupt(CallId call, int error);

  // The list's last user has ended, and its calls have been interrupted. Applies the adjustments once
  // those calls are settled.
  void end_undo_list(UndoList list, int32_t pid);

  // False from end_undo_list or a CountMappings call until the homes have confirmed it. Calls made in the
  // meantime wait here, so whoever has seen a process end also sees what its end did.
  bool settled() const;

  // Calls `done` once settled(), at once if it is.
  void when_settled(std::function<void()> done);

  // While the node's programs are frozen it claims nothing, and its sleepers keep their places.
  void set_frozen(bool frozen);

  void on_notice(ShardId shard, const Bytes& notice) override;
  void on_shard_lost(ShardId shard) override;
};

}  // namespace keyspan::sysv
