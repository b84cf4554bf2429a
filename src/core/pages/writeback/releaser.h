#pragma once

#include <functional>
#include <map>

#include "pages/cache/requests.h"
#include "pages/writeback/sparing.h"

namespace keyspan::pages {

// Runs `done` the second time that it, or any copy of it, is called.
std::function<void()> after_both(std::function<void()> done);

// What is given back when a process synchronizes. In strict segments that is what Sparing chooses, and the
// rights that the process has not used. In lazy ones it is the pages that the process has written, except
// private runs, and the rights that it has not used. In both, so are the copies that another node is about to
// need.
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

  // Call as the thread's interval ends. Pages that a wrong guess mapped must not pass for a private run, or
  // a result that is later written there would stay unsaved.
  void discount_guesses(uint32_t thread);

  // Unless the result is None, `done` runs once the pages are saved.
  Saving release(const SyncCall& call, bool unlocks, std::function<void()> done);

  // The same for the strict segments alone.
  Saving release_strict(const SyncCall& call, std::function<void()> done);

  // The same for what every release in the space waits for. `done` always runs.
  void release(KeySpaceId space, std::function<void()> done);

  // Starts what the next release would wait for, but for the pages that are about to be used again.
  void start_saving(uint32_t process, const Footprint& needed);

  // Drops the pages that the ending has finished with. Written ones go only with a release.
  void let_go(uint32_t thread, const WorkingSets::Ending& ending);
  void give_back_unused(uint32_t thread);
  void withdraw_patient(const ExtentId& extent);

  // Every release now waits for all that the process has written, private runs included. That is for when
  // another process may write those pages without a fault, as after a fork, or a detach is about to show.
  void disown(uint32_t process);

  // The same, for a process that no longer maps the segment.
  void leave(uint32_t process, SegmentId segment);

  // Whether the process has private runs, which a crash would lose.
  bool is_exposed(uint32_t process);

  void forget_thread(uint32_t thread) { process_of_.erase(thread); }
  void clear();

 private:
  // What a process has done in lazy segments.
  struct Process {
    Footprint written;  // since its last release
    Footprint found;    // by that, and still unsaved then
    Footprint kept;     // private runs, as of that
    Outbox::Marks unsaved;
  };

  void withdraw_asked(uint32_t thread);
  bool has_many_disowned(KeySpaceId space);
  void flush_caller(const SyncCall& call, Outbox::Marks& awaited);
  void forget_saved(Outbox::Marks& marks) const;
  void flush_writes(Process& process);
  void release_writes(Process& process);
  void give_back_unused(const Footprint& asked, Outbox::Marks& unsaved);
  void let_go(const ExtentId& extent, const PageSet& pages);

  Holdings& holdings_;
  Saver& saver_;
  Outbox& outbox_;
  Requests& requests_;
  Sharing& sharing_;
  WorkingSets& working_sets_;
  Sparing& sparing_;
  std::map<uint32_t, Process> processes_;
  std::map<uint32_t, uint32_t>
      process_of_;  // a thread that writes the memory of another process than its own
  Outbox::Marks disowned_;
  std::optional<Outbox::Ticket> many_disowned_;  // stands for too many marks to go through at each release
};

}  // namespace keyspan::pages
