#include "sysv/files/memos.h"

#include <cerrno>
#include <utility>

namespace keyspan::sysv {

int64_t Memos::resolve(KeySpaceId space, const Memo& memo) {
  if (memo.value > Memo::kValueMask) return -EINVAL;
  const std::pair name(space, memo.name);
  if (memo.expendable != 0) {
    if (recent_.size() >= kMaxRecent) older_ = std::exchange(recent_, {});
    recent_.insert(older_.extract(name));
  }
  Entries& entries = memo.expendable != 0 ? recent_ : lasting_;
  auto found = entries.find(name);
  if (found == entries.end()) {
    if (memo.value == 0) return 0;
    if (entries.size() >= kMaxLasting) return -ENOSPC;
    found = entries.emplace(name, Entry{memo.value, memo.author}).first;
  }
  Entry& entry = found->second;
  if (entry.author != memo.author) entry.author = Memo::kNobody;
  if (entry.author == Memo::kNobody) return static_cast<int64_t>(entry.value) | Memo::kFixed;
  if (memo.value != 0) entry.value = memo.value;
  return static_cast<int64_t>(entry.value);
}

void Memos::save_to(std::vector<snapshot::Record>& records, KeySpaceId space) const {
  for (const Entries* entries : {&lasting_, &older_, &recent_}) {
    for (auto at = entries->lower_bound({space, 0}); at != entries->end() && at->first.first == space; ++at)
      records.emplace_back(
          snapshot::Memo{at->first.second, at->second.value, at->second.author, entries != &lasting_});
  }
}

void Memos::restore(const Memos& saved) {
  for (Entries* entries : {&recent_, &older_})
    entries->erase(entries->begin(), entries->upper_bound({kDefaultSpace, UINT64_MAX}));
  for (const auto& [name, entry] : saved.lasting_) lasting_[name] = entry;
  for (const Entries* entries : {&saved.recent_, &saved.older_})
    recent_.insert(entries->begin(), entries->end());
}

void Memos::forget(const SpaceRange& spaces) {
  for (Entries* entries : {&lasting_, &recent_, &older_})
    entries->erase(entries->lower_bound({spaces.first, 0}), entries->upper_bound({spaces.last, UINT64_MAX}));
}

}  // namespace keyspan::sysv
