#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <span>

#include "sysv/objects/step_context.h"

namespace keyspan::sysv {

inline constexpr int32_t kMaxSemaphoreValue = 32767;

inline std::span<const SemOp> ops_of(const Call& call) { return std::get<Operate>(call.request).ops; }
inline bool blocks(const SemOp& op, int64_t before) {
  return op.change == 0 ? before != 0 : before + op.change < 0;
}
bool alters(std::span<const SemOp> ops);
bool is_lone_take(std::span<const SemOp> ops);  // that would wait

// Asks for the adjustments of one undo list, or with no list of all an origin's, to be applied.
struct Undo {
  Origin origin;
  std::optional<UndoList> list;
  int32_t pid = 0;        // with a list
  bool deferred = false;  // as in EndUndo
  bool yields = false;    // to the undo of a node that is expelled while it waits
  CallId owed = 0;        // an EndUndo, to be confirmed when it no longer yields

  KS_FIELDS(origin, list, pid, deferred, yields, owed)
};

using ListName = std::pair<Origin, UndoList>;

// How far the ends of processes could move a semaphore, each way.
struct Exposure {
  int64_t rise = 0;
  int64_t fall = 0;

  bool any() const { return rise != 0 || fall != 0; }
  void add(int32_t adjustment, int sign) {
    (adjustment > 0 ? rise : fall) += int64_t{sign} * std::abs(adjustment);
  }
  KS_FIELDS(rise, fall)
};

// The arithmetic of one set: values, last pids and SEM_UNDO adjustments. Knows nothing of waiting.
class Semaphores {
 public:
  struct Attempt {
    int error = 0;
    std::optional<uint32_t> blocked_at;  // the index of the op that must wait

    bool applied() const { return error == 0 && !blocked_at; }
  };

  Semaphores() = default;
  explicit Semaphores(size_t count) : values_(count), pids_(count) {}
  explicit Semaphores(const snapshot::Set& saved) : values_(saved.values), pids_(saved.pids) {}

  size_t size() const { return values_.size(); }
  int32_t value(uint16_t number) const { return values_[number]; }
  const std::vector<uint16_t>& values() const { return values_; }
  int32_t last_pid(uint16_t number) const { return pids_[number]; }
  int32_t adjustment(const ListName& name, uint16_t number) const;

  Exposure exposure(uint16_t number) const {
    return number < exposures_.size() ? exposures_[number] : Exposure();
  }
  Exposure exposure(uint16_t number, std::span<const Origin> origins) const;

  void visit_holders(absl::FunctionRef<void(const Holder&)> visit) const;

  // Whether it has an adjustment to one of these semaphores, which must be ascending, or else to any.
  using Selection = std::optional<std::span<const uint16_t>>;
  bool holds(const Origin& origin, Selection numbers) const;

  // The undo lists are apart from the rest, since each is charged to the user who opened it.
  int64_t footprint() const;
  int64_t list_bytes(Uid opener) const;

  // Whether a call that uses SEM_UNDO would open a list, or reach far beyond all adjustments so far.
  bool opens_list(const Call& call) const { return !lists_.contains({call.from, call.subject.undo}); }
  bool reaches_far(const Call& call) const;
  const absl::btree_map<Uid, uint32_t>& openers() const { return openers_; }

  // Must come before the first attempt of a call that uses SEM_UNDO.
  void open_undo_list(const Call& call);

  // Applies all of a semop to values and adjustments, or none.
  Attempt attempt(const Call& call);
  void revert(const Call& call) { revert(call, ops_of(call)); }
  void sign(const Call& call);
  void sign(uint16_t number, int32_t pid);

  // A signature that takes its place in the order now, though it may never be made. Any later one voids it.
  void reserve_signature(uint16_t number, Ticket place) { reserved_.emplace(number, place); }
  void sign_reserved(uint16_t number, Ticket place, int32_t pid);
  void cancel_signature(uint16_t number, Ticket place) { reserved_.erase({number, place}); }
  bool awaits_signature(uint16_t number) const;

  void set(uint16_t number, uint16_t value, int32_t pid);
  void set_all(std::vector<uint16_t> values, int32_t pid);

  // Applies and forgets one list that `undo` names, and gives the semaphores changed. Empty if none is left.
  // Those that follow it and have no adjustments go with it.
  std::optional<std::vector<uint16_t>> apply_one(const Undo& undo);
  std::vector<uint16_t> adjusted(const Undo& undo) const;  // those that it would change
  bool has_list(const Undo& undo) const { return find_list(undo) != lists_.end(); }
  ListName name_of(const Undo& undo) const { return find_list(undo)->first; }  // requires has_list

  void check_invariants() const;

  KS_FIELDS(values_, pids_, reserved_, lists_, openers_, holding_, exposures_)

 private:
  struct Adjustments {
    int32_t pid = 0;
    Uid opener = 0;
    absl::btree_map<uint16_t, int16_t> by_number;  // none is zero

    KS_FIELDS(pid, opener, by_number)
  };
  using Lists = absl::btree_map<ListName, Adjustments>;

  void void_signatures(uint16_t number, Ticket up_to = UINT64_MAX);
  bool adjust(const ListName& name, uint16_t number, int32_t change);  // false if out of range

  Lists::const_iterator find_list(const Undo& undo) const;
  Adjustments& list_of(const Call& call) { return lists_[{call.from, call.subject.undo}]; }
  void revert(const Call& call, std::span<const SemOp> ops);

  std::vector<uint16_t> values_;
  std::vector<int32_t> pids_;
  absl::btree_set<std::pair<uint16_t, Ticket>> reserved_;
  Lists lists_;
  absl::btree_map<Uid, uint32_t> openers_;  // how many of them each user has opened
  absl::btree_set<ListName> holding_;       // the lists that have adjustments
  std::vector<Exposure> exposures_;         // up to the highest semaphore that has had an adjustment
};

}  // namespace keyspan::sysv
