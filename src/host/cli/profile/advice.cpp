#include "cli/profile/advice.h"

#include <fmt/format.h>

#include <map>

namespace keyspan::cli {
namespace {

constexpr char kOrLazy[] = " If the job restarts after any crash, try `keyspan run --saves lazy`.";
constexpr char kCalmHandler[] =
    "Make the signal rarer, or let its handler only set globals, with no loop or call.";

// The cause says why Keyspan cannot foresee the next stores.
const Advice& obstacle_named(const std::string& name) {
  static const std::map<std::string, Advice> obstacles{
      {"system_call",
       {"the code writes only a few pages before its next system call",
        "Write more pages between two calls, or work in private memory and copy the result."}},
      {"atomic", {"an atomic operation or a lock comes between them", "Move it out of the loop."}},
      {"foreign_store",
       {"the code also stores to shared memory that is no segment", "Move that store out of the loop."}},
      {"data_address",
       {"their addresses depend on shared data", "Build the result in private memory, and copy long runs."}},
      {"data_branch",
       {"a test of the data decides whether they happen",
        "Work on a private copy and copy it back, or store in both arms of the test."}},
      {"data_loop",
       {"a loop's end depends on the data",
        "Keep its bounds in private variables, or work in private memory and copy the result."}},
      {"instruction",
       {"it cannot follow an instruction or a call", "Work in private memory, and copy the result."}},
      {"long_gap",
       {"much computing, or no further page, follows each one",
        "Work in private memory, and copy the result."}},
      {"handler", {"a signal's handler keeps interrupting the code", kCalmHandler}},
      {"debugger", {"the program has a debugger or strace", "Run it without."}},
      {"kernel_store",
       {"a system call such as read makes them", "Read into a private buffer, and copy from there."}},
  };
  return obstacles.at(name);
}

std::string waker_text(const Json& waker) {
  return fmt::format("{} {} on {}", printable(waker.at("program")), printable(waker.at("pid")),
                     printable(waker.at("node")));
}

}  // namespace

Advice advise_on_faults(const Json& reason) {
  const std::string need = reason.at("need");
  if (need == "visit") {
    return {
        "Nodes keep using the same page, as they do with status words and counters. It stays on one machine, "
        "and each visit to it takes a round trip.",
        "Use that page less often, or give each process a page of its own."};
  }
  if (need == "mapping") {
    return {"The pages are on the node, but must be mapped after each attach, and again after each save.",
            "Keep workers and their attachments alive, and rewrite less between two calls."};
  }
  if (need == "copy") {
    return {"The node has no current copy of the pages, so they come from another machine.",
            "Read in order, so that they come in advance, and put writers and their readers on one node. If "
            "unchanged data keeps being fetched, raise `pages.cache_mb`."};
  }
  const bool returns = need == "return";
  Advice advice;
  if (returns) {
    advice = {"Another node has used the pages since this one did, so they must move back.",
              "Put processes that share data on one node, and give the others pages of their own."};
  } else {
    advice = {
        "A node must ask before it writes a page that is new or has been saved.",
        std::string("Rewrite less between two calls, and keep scratch data out of segments.") + kOrLazy};
  }
  if (!reason.contains("obstacle")) return advice;
  const Advice& obstacle = obstacle_named(reason["obstacle"]);
  advice.cause += fmt::format(
      " Keyspan cannot foresee the next stores, and so ask for many pages at once: {}.", obstacle.cause);
  advice.remedy = returns ? advice.remedy + " " + obstacle.remedy : obstacle.remedy + kOrLazy;
  return advice;
}

Advice advise_on_stall(const Json& row) {
  const std::string cause = row.at("cause");
  if (cause == "save") {
    return {"Before such a call, the pages that its node has written are copied to another machine.",
            std::string("Make fewer calls after writing, and keep scratch data out of segments.") + kOrLazy};
  }
  if (cause == "handler") {
    return {"Each time, the process first gives back the pages that it was about to write.", kCalmHandler};
  }
  if (cause == "other") return {"Each takes a round trip or more.", "Keep ids and values in variables."};
  if (row.value("by_master", false)) {
    return {"One master makes these calls in a row, each takes a round trip or more, and its workers wait.",
            "Hand out larger tasks, or several in one message."};
  }
  return {"Each call takes a round trip or more.", "Do more work for each call."};
}

Advice advise_on_sleep(const Json& row) {
  const std::string cause = row.at("cause");
  if (cause == "lock")
    return {"Another process holds the lock, or has yet to post.",
            "Take it less often, or split it into many locks."};
  if (row.value("is_lock", false)) {
    return {"The lock is contended. Each hand-over takes round trips, and moves the pages that it guards.",
            "Take it less often, split it into many locks, or sum privately first."};
  }
  if (cause == "zero") {
    return {"At a barrier, all wait for the slowest, and at a lock, for its holder.",
            "Shorten the waits above, or do more work between two barriers."};
  }
  if (cause == "send" && row.at("seen_to_fill"))
    return {"The queue is full.", "Speed up its receivers, or raise the limit `msgmnb`."};
  if (cause == "send") {
    return {
        "The queue had room whenever the profile looked, so a distant or busy node may be slowing the sends.",
        "Send fewer, larger messages. `keyspan blocked` shows any sender that does wait for room."};
  }
  if (!row.contains("waker"))
    return {"The other processes have yet to finish some work.",
            "Shorten the waits above, or even out the work."};
  const Json& waker = row["waker"];
  if (waker.at("makes_serial_calls")) {
    return {
        fmt::format("They wait for {}, a master that makes its calls one after another.", waker_text(waker)),
        "Hand out larger tasks, or several in one message."};
  }
  return {fmt::format("{} has yet to finish some work.", waker_text(waker)),
          "Shorten its waits above, or share its work out."};
}

Advice advise_on_shared_page(const Json& page) {
  if (page.at("false_sharing")) {
    return {"Nodes write different bytes of one 4 KB page.",
            "Give each node's data its own pages, or put these processes on one node."};
  }
  return {"Nodes use the same bytes.", "Keep private copies or sums, and merge them less often."};
}

}  // namespace keyspan::cli
