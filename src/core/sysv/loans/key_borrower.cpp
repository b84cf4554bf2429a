#include "sysv/loans/key_borrower.h"

#include "base/probe.h"
#include "sysv/objects/permissions.h"
#include "sysv/protocol.h"

namespace keyspan::sysv {
namespace {

constexpr Duration kLongestGap = 250ms;  // between the gets of one burst

// While loans are in use, it seeks contact this long after the last, and tries again at the second interval.
constexpr Duration kContactPause = 50ms;
constexpr Duration kContactInterval = 100ms;

// A recall costs a remover as much as this many hits save. Too many in a row end all of a space's loans.
constexpr uint64_t kHitsPerRecall = 32;
constexpr uint64_t kMostDebt = 4 * kHitsPerRecall;

constexpr int kLongestRest = 10;  // terms

}  // namespace

KeyBorrower::KeyBorrower(const Settings& settings, const Clock& clock, ShardPort& port, ShardId first)
    : clock_(clock),
      port_(port),
      shards_(settings.object_shards),
      first_shard_(first),
      term_(loan_term(settings)) {}

void KeyBorrower::vouch_until(Time until) {
  vouched_until_ = until;
  seek_contact_at_ = clock_.now() + kContactPause;
}

std::optional<int32_t> KeyBorrower::look_up(ShardId home, const Get& get, const Credentials& who) {
  const auto found = spaces_.find(who.space);
  if (found == spaces_.end()) return std::nullopt;
  Space& space = found->second;
  const Time now = clock_.now();
  if (now - std::exchange(space.used_at, now) > kLongestGap) space.missed.clear();
  // A shard that has yet to hear of an expulsion could still run the dead node's removal.
  if (space.horizon != port_.horizon()) space.ends = std::min(space.ends, now);
  if (now >= space.ends) return std::nullopt;
  keep_in_contact(now);
  const auto loan = space.loans.find(home);
  if (loan == space.loans.end() || now >= vouched_until_) return std::nullopt;
  const auto key = loan->second.find({get.kind, get.key});
  if (key == loan->second.end() || get.size > key->second.largest_size) return std::nullopt;
  KS_PROBE("sysv: a loan answers a get");
  ++hits_;
  ++space.hits;
  space.debt -= space.debt > 0 ? 1 : 0;
  const Header& object = key->second.header;
  if ((get.flags & IPC_CREAT) != 0 && (get.flags & IPC_EXCL) != 0) return -EEXIST;
  return permits(object, who, get.flags & kAccessBits) ? object.id : -EACCES;
}

Time KeyBorrower::list(KeySpaceId space, absl::FunctionRef<void(const LentKey&)> take) const {
  const auto found = spaces_.find(space);
  if (found == spaces_.end() || found->second.horizon != port_.horizon()) return Time::min();
  for (const auto& [shard, keys] : found->second.loans) {
    for (const auto& [name, key] : keys) take(key);
  }
  return std::min(found->second.ends, vouched_until_);
}

size_t KeyBorrower::count(KeySpaceId space) const {
  const auto found = spaces_.find(space);
  return found != spaces_.end() ? found->second.keys : 0;
}

void KeyBorrower::note_hits(KeySpaceId space, uint64_t count) {
  hits_ += count;
  const auto found = spaces_.find(space);
  if (found == spaces_.end()) return;
  found->second.hits += count;
  found->second.debt -= std::min(found->second.debt, count);
}

void KeyBorrower::keep_in_contact(Time now) {
  if (now < seek_contact_at_) return;
  seek_contact_at_ = now + kContactInterval;
  seek_contact();
}

void KeyBorrower::note_miss(KeySpaceId space, Kind kind, int32_t id) {
  const Time now = clock_.now();
  Space& own = spaces_[space];
  own.used_at = now;
  tidy_at_ = std::min(tidy_at_, now + term_);
  if (now >= own.ends + (has_paid(own) ? Duration() : own.rest)) own.missed.emplace(kind, id);
  if (own.missed.size() == kMissesToBorrow || KS_BAD_LUCK("sysv: one miss borrows the keys"))
    borrow(space, own);
}

void KeyBorrower::note_removal(KeySpaceId space, Kind kind, int32_t id) {
  if (const auto own = spaces_.find(space); own != spaces_.end()) own->second.missed.erase({kind, id});
}

// A round's commands share packets, so each costs a fraction of a get.
bool KeyBorrower::has_paid(const Space& space) const { return space.hits > shards_ / 4U; }

void KeyBorrower::borrow(KeySpaceId id, Space& space) {
  const Time now = clock_.now();
  const bool last_was_wasted = space.number != 0 && !has_paid(space);
  space = {.used_at = now,
           .number = ++last_number_,
           .ends = now + term_,
           .horizon = port_.horizon(),
           .rest = last_was_wasted ? std::clamp(3 * space.rest, term_, kLongestRest * term_) : Duration()};
  keep_in_contact(now);
  const Bytes command = encode_command(BorrowKeys{{id, space.number}});
  for (ShardId turn = 0; turn < shards_; ++turn) port_.submit((first_shard_ + turn) % shards_, command);
}

KeyBorrower::Space* KeyBorrower::space_of(const LoanId& loan) {
  const auto found = spaces_.find(loan.space);
  const bool runs =
      found != spaces_.end() && found->second.number == loan.number && clock_.now() < found->second.ends;
  return runs ? &found->second : nullptr;
}

void KeyBorrower::on_notice(ShardId shard, const LoanNotice& notice) {
  std::visit([&](const auto& body) { take(shard, body); }, notice);
}

void KeyBorrower::take(ShardId shard, const KeyLoan& loan) {
  Space* space = space_of(loan.loan);
  if (space == nullptr) return;
  Keys& keys = space->loans[shard];
  for (const LentKey& key : loan.keys)
    space->keys += keys.insert_or_assign({key.kind, key.header.key}, key).second ? 1 : 0;
}

void KeyBorrower::take(ShardId shard, const RecallKeys& recall) {
  on_doubt();
  const Bytes command = encode_command(ReturnKeys{recall.loan});
  port_.submit(shard, command);
  Space* space = space_of(recall.loan);
  if (space == nullptr) return;
  space->loans.erase(shard);
  space->debt += kHitsPerRecall;
  if (space->debt <= kMostDebt) return;
  KS_PROBE("sysv: a node returns all its keys");
  space->ends = clock_.now();
  space->hits /= 2;  // this doubles the round's cost
  for (const auto& [lender, keys] : std::exchange(space->loans, {})) port_.submit(lender, command);
}

void KeyBorrower::take(ShardId shard, const LoanTimer& timer) {
  timers_.emplace(clock_.now() + timer.delay, shard);
}

void KeyBorrower::on_shard_lost(ShardId shard) {
  on_doubt();
  for (auto& [id, space] : spaces_) space.loans.erase(shard);
}

void KeyBorrower::tick() {
  const Time now = clock_.now();
  for (; !timers_.empty() && timers_.begin()->first <= now; timers_.erase(timers_.begin()))
    port_.submit(timers_.begin()->second, encode_command(ExpireLoans{}));
  if (now < tidy_at_) return;
  std::erase_if(spaces_, [&](const auto& each) { return now - each.second.used_at >= term_; });
  for (auto& [id, space] : spaces_) {
    if (now >= space.ends) space.loans.clear();
  }
  tidy_at_ = spaces_.empty() ? kNever : now + term_;
}

}  // namespace keyspan::sysv
