#pragma once

#include <map>

#include "pages/writeback/fingerprints.h"
#include "pages/writeback/saver.h"

namespace keyspan::pages {

// Lets a release wait a little to see whether a neighbour writes its pages again. A page that changes after
// the release began would be at risk again if it had been saved, so it need not be. The others are saved.
//
// The wait is paid from the neighbour's credit in Regains, and lasts only while it spares the neighbour
// several times as much.
class RewriteWatch {
 public:
  RewriteWatch(const Clock& clock, Memory& memory, Holdings& holdings, Saver& saver, Outbox& outbox)
      : clock_(clock), memory_(memory), holdings_(holdings), saver_(saver), outbox_(outbox) {}

  bool is_worth_waiting_for(uint32_t process);

  // Holds a present ticket of the holding's key space, until each page has changed or is saved.
  void add(uint32_t process, const Holding& holding, const PageSet& pages);

  // The same for pages that the process is about to finish. They are all saved, at on_passed() or the
  // deadline.
  void add_passing(uint32_t process, const Holding& holding, const PageSet& pages, Time deadline);
  void on_passed(uint32_t process);

  // Saves what has not changed yet.
  void give_up(uint32_t process);

  Time next_deadline() const;
  void tick();
  void clear();

 private:
  struct Part {
    PageSet unchanged;
    Fingerprints prints;
  };

  struct Round {
    std::map<ExtentId, Part> parts;
    Outbox::Ticket ticket = 0;
    Time began = kNever;
    Time deadline;  // moves on with each page that is spared
    Time limit;
    Duration hope{};  // its first length
    Duration gained{};
    uint64_t regained = 0;  // the account's count, at the last look
    bool awaits_regains = false;

    // A look may take several ticks.
    Time look_at;
    ExtentId cursor;
    bool thorough = false;
    bool trusts_samples = true;
  };

  // A change counts only for releases that began before the first sum, so later ones share the next round.
  struct Line {
    Round present;
    Round next;
  };

  void add_to(Round& round, const Holding& holding, const PageSet& pages);
  bool can_await_regains(uint32_t process);
  void begin(uint32_t process, Round& round);
  bool look(uint32_t process, Round& round);
  unsigned compare(const Holding& holding, Part& part, const Round& round, unsigned& work);
  void end(uint32_t process, const Round& round);

  const Clock& clock_;
  Memory& memory_;
  Holdings& holdings_;
  Saver& saver_;
  Outbox& outbox_;
  Regains& regains_ = saver_.regains();
  std::map<std::pair<uint32_t, KeySpaceId>, Line> lines_;
  std::map<std::pair<uint32_t, KeySpaceId>, Round> passing_;
  absl::btree_map<ExtentId, PageSet> dense_;  // see Fingerprints
};

}  // namespace keyspan::pages
