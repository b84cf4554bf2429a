#pragma once

#include <mutex>

#include "pager/remote_exec/code_reader.h"
#include "pages/hot/script_site.h"

namespace keyspan::pager {

// Makes the scripts of stopped threads, and keeps what it learns from them: the contents of their pages, and
// the places in their code where scripts pay. Any thread may use it, but only one at a time for each visitor.
class Rehearsals {
 public:
  struct Site {
    pages::ScriptSite record;
    std::vector<uint64_t> pages;  // of its thread's own, that the last rehearsal used
  };

  // Null unless this visit is to rehearse.
  std::shared_ptr<Site> take_turn(const pages::Fault& fault, const CodeReader::Reading& reading);

  // Empty unless it should take the place of `execution`, which has the thread's program, if there is one.
  std::optional<x86::rehearsal::Rehearsal> rehearse(Site& site, const pages::Fault& fault,
                                                    ThreadAccess& access, const CodeReader::Reading& reading,
                                                    x86::rehearsal::ThreadState state, uint64_t page_address,
                                                    x86::rehearsal::Steps& steps);

  // Runs a program on the guess at its page, which so stays right for words that only this node changes.
  // Returns its steps.
  unsigned follow(const pages::Fault& fault, const pages::RemoteExecution& execution, bool is_trial);

  // Returns how many parts were played.
  size_t on_result(Site& site, const pages::Fault& fault, const x86::rehearsal::Rehearsal& rehearsal,
                   const x86::Registers& result);

 private:
  using PageBytes = x86::rehearsal::PageBytes;

  PageBytes& guess_at(const pages::Fault& fault);  // under the lock
  PageBytes copy_guess(const pages::Fault& fault);

  std::mutex mutex_;  // guards the maps, but not the sites
  absl::flat_hash_map<std::pair<pages::SegmentId, pages::PageIndex>, std::unique_ptr<PageBytes>> guesses_;

  // By thread, rip and rsp. The last tells apart most callers of a library's routine.
  absl::flat_hash_map<std::tuple<uint32_t, uint64_t, uint64_t>, std::shared_ptr<Site>> sites_;
};

}  // namespace keyspan::pager
