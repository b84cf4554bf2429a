#pragma once

#include <sys/user.h>

#include <variant>

#include "os/event_loop.h"
#include "pager/remote_exec/code_reader.h"
#include "pager/remote_exec/rehearsals.h"
#include "pager/remote_exec/thread_stops.h"

namespace keyspan::pager {

// A thread that is to go to a pinned page.
struct Visit {
  pages::Fault fault;
  std::shared_ptr<ThreadAccess> access;
  uint64_t page_address = 0;
  FileId file;
  bool read_only = false;  // its attachment
};

struct VisitReport {
  // The thread cannot visit. It at most repeats its fault.
  struct Declined {
    bool was_hindered = false;  // so another try may succeed
  };

  // It has been killed while it was held, and its visit still needs finish().
  struct Killed {};

  // It is let go. If it `needs_page`, it will fault again and cannot visit.
  struct Ended {
    bool needs_page = false;
  };

  uint32_t thread = 0;  // Fault::thread

  // An execution means that the thread is held, and waits for finish().
  std::variant<Declined, pages::RemoteExecution, Killed, Ended> news;

  bool is_last() const {
    return std::holds_alternative<Declined>(news) || std::holds_alternative<Ended>(news);
  }
};

// The threads' side of visits: stops a thread, packs its next instructions for the page's shard, and lets it
// go on after them. It runs nothing itself meanwhile, not even a signal handler, so they take effect exactly
// once.
//
// This knows nothing of the cache or the address spaces, so any one thread of the agent can have an object.
class Visits {
 public:
  Visits(std::shared_ptr<Rehearsals> rehearsals, ThreadStops::Waker wake,
         std::function<void(VisitReport)> report);

  // A thread may have only one visit at a time, in all objects together.
  void begin(Visit visit);

  // Without a result, nothing has run, and the visit need not have got as far as its execution.
  void finish(uint32_t thread, const std::optional<x86::Registers>& result, bool needs_page);

  // For a thread that was killed, and whose execution can no longer run. Its visit still needs finish().
  void let_die(uint32_t thread);

  // Its owner must poll it.
  ThreadStops& stops() { return stops_; }
  CodeReader& code() { return code_; }
  bool empty() const { return open_.empty(); }

  // Ends the visits whose own stores were late, if it now can. False if it ended none.
  bool poll();

  // Finds held threads that a signal is bound to kill.
  void sweep();

  // Lets all go, with no report.
  void end();

 private:
  struct Open : Visit {
    pid_t host = 0;  // 0 once it has been left to die
    CodeReader::Reading code;
    std::shared_ptr<Rehearsals::Site> site;  // if it is to be rehearsed
    Time packed_at = kNever;
    bool is_killed = false;
    user_regs_struct registers{};
    std::vector<uint8_t> vector_area;                    // only if the code uses vectors, or is rehearsed
    std::optional<x86::rehearsal::Rehearsal> rehearsal;  // if its script was sent
    size_t parts = 0;                                    // of the script that have been played
  };

  Open& visit_of(pid_t host_thread);
  void on_stop(pid_t host_thread, bool held);
  void on_killed(pid_t host_thread);
  std::optional<pages::RemoteExecution> pack(Open& visit);
  std::optional<pages::RemoteExecution> pack_program(Open& visit, x86::Registers registers);
  std::optional<pages::RemoteExecution> pack_script(Open& visit, x86::Registers registers);
  static bool read_vectors(Open& visit);
  static void write_vectors(Open& visit);
  static void write_general(Open& visit, const x86::Registers& registers);
  static void unpack(Open& visit, const x86::Registers& registers);
  void end_script(uint32_t thread);
  void let_go(uint32_t thread, bool needs_page);

  os::SystemClock clock_;
  std::function<void(VisitReport)> report_;
  CodeReader code_;
  std::shared_ptr<Rehearsals> rehearsals_;
  x86::rehearsal::Steps steps_;
  ThreadStops stops_;
  absl::flat_hash_map<uint32_t, Open> open_;  // by Fault::thread
  std::vector<uint32_t> unstored_;            // threads whose own stores are late
};

}  // namespace keyspan::pager
