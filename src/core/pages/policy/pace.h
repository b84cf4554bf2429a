#pragma once

#include <array>

#include "pages/protocol.h"

namespace keyspan::pages {

// Follows one thread's remote executions to one extent, and says when it would get more done with the pages
// on its node.
//
// A remote execution does one access for a round trip. A *turn* takes all the pinned pages that the thread is
// using for about as long, and does thousands if they come back to back. But turns are taken one node at a
// time, so the more nodes compete, the shorter the work between two accesses must be.
class Pace {
 public:
  struct Turn {
    PageSet to_read;
    PageSet to_write;
    Duration length{};
  };

  Pace(const ExtentId& extent, Duration hold) : extent_(extent), hold_(hold) {}

  const ExtentId& extent() const { return extent_; }
  Time last_seen() const { return ended_; }

  // The thread has faulted on a pinned page. Returns a turn if it should take one instead of executing.
  std::optional<Turn> on_fault(const Fault& fault, Time now);
  void on_turn(Time now);

  // A write right can lose a page, so a turn asks for one only on fresh evidence.
  void on_turn_over(const PageSet& changed);
  void forget_writes() { written_ = {}; }

  // A remote execution begins at byte `offset` of the page. Returns whether it is eager. `worked` is as for
  // Cache::exec_remotely.
  bool on_remote_exec(PageIndex page, size_t offset, Duration worked, Time now);
  void on_result(const RemoteExecResult& result, Time now);

 private:
  static constexpr size_t kRemembered = 32;
  static constexpr size_t kAges = 8;

  Duration turn_length() const;
  bool is_eager() const;
  void note_use(unsigned place);

  ExtentId extent_;
  Duration hold_;

  // Of the last remote execution or turn.
  unsigned place_ = 0;
  size_t offset_ = 0;
  Time began_;
  Time ended_;
  bool changed_ = false;
  bool had_turn_ = false;
  bool cut_short_ = false;  // the thread faulted before its turn was over

  Duration away_ = Duration::max();      // since then, until the present fault
  Duration quickest_ = Duration::max();  // of the remote executions
  unsigned haste_ = 0;
  unsigned rivals_ = 0;  // other nodes that use the pages, if they come between its remote executions
  unsigned looks_ = 0;   // earlier remote executions in a row that began at one word and changed nothing
  unsigned streak_ = 0;  // remote executions that came soon, nearly in a row

  // Since the streak began.
  std::array<uint8_t, kRemembered> used_{};  // a ring of places
  size_t uses_ = 0;
  std::array<PageSet, kAges> written_;  // latest first
};

}  // namespace keyspan::pages
