#pragma once

#include <functional>
#include <map>

#include "pages/cache/requests.h"
#include "pages/writeback/sparing.h"

namespace keyspan::pages {

// Runs `done` the second time that it, or any copy of it, is called.
std::function<void()> after_both(std::function<void()> done);

// What is given back when a process synchronizes. In strict segments that is what Sparing chooses, and the
// rights that the process has not used. Lazy pages are owed only once their writer leaves: see disown(). In
// both kinds, what another node is about to need is given back too, and nobody waits for that.
class Releaser {
 public:
  Releaser(Holdings& holdings, Saver& saver, Outbox& outbox, Requests& requests, Sharing& sharing,
           WorkingSets& working_sets, Sparing& sparing)
      : holdings_(holdings),
        saver_(saver),
        outbox_(outbox),
        requests_(requests),
        sharing_(sharing),
        working_sets_(working_sets),
        sparing_(sparing) {}

  // The faulting process is about to map these pages. Call before the holding exposes them.
  void on_mapped(const Fault& fault, const Holding& holding, const PageSet& pages, Access access);

  // Unless the result is None, `done` runs once the strict pages are saved.
  Saving release(const SyncCall& call, std::function<void()> done);

  // For a call that is no release, such as a receive, and so leaves earlier stores unsaved.
  Saving overtake(const SyncCall& call, std::function<void()> done);

  // For a detach or an exit, which waits for the disowned lazy pages too. `done` always runs.
  void release(KeySpaceId space, std::function<void()> done);

  // See Cache::interrupt.
  void interrupt(uint32_t process, std::function<void()> done);

  // Sends ahead those of the caller's newly written lazy pages that other nodes used last time, unless they
  // are about to be `needed` here again. It gives back its unused lazy rights too.
  void hand_on(const SyncCall& call, const Footprint& needed);

  // Drops the pages that the ending has finished with. Written ones go only with a release.
  void let_go(uint32_t thread, const WorkingSets::Ending& ending);
  void give_back_unused(uint32_t thread);
  void withdraw_patient(const ExtentId& extent);

  // Saves all the lazy pages that the process has written, and every later detach or exit waits for them.
  // That is for when another process may write those pages without a fault, as after a fork, or a detach is
  // about to show.
  void disown(uint32_t process);

  // The same, for a process that no longer maps the segment.
  void leave(uint32_t process, SegmentId segment);

  void clear();

 private:
  // What a process has done in lazy segments.
  struct Process {
    Footprint written;  // since it was last disowned
    Footprint fresh;    // since its last release
  };

  void withdraw(const Footprint& asked);
  void withdraw_asked(uint32_t thread);
  const Outbox::Marks& withdraw_unsure(uint32_t process);
  bool has_many_disowned(KeySpaceId space);
  void save_written(uint32_t process);
  void forget_saved(Outbox::Marks& marks) const;
  void let_go(const ExtentId& extent, const PageSet& pages);

  Holdings& holdings_;
  Saver& saver_;
  Outbox& outbox_;
  Requests& requests_;
  Sharing& sharing_;
  WorkingSets& working_sets_;
  Sparing& sparing_;
  std::map<uint32_t, Process> processes_;
  std::map<uint32_t, Outbox::Marks> withdrawn_;  // by process: rights that may be unused, on their way back
  Outbox::Marks disowned_;
  std::optional<Outbox::Ticket> many_disowned_;  // stands for too many marks to go through at each release
};

}  // namespace keyspan::pages
