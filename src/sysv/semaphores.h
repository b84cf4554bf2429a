#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <span>

#include "sysv/turn.h"

namespace keyspan::sysv {

inline constexpr int32_t kMaxSemaphoreValue = 32767;

inline std::span<const SemOp> ops_of(const Call& call) { return std::get<Operate>(call.request).ops; }
bool alters(std::span<const SemOp> ops);

// Asks for the adjustments of one undo list, or with no list of all an origin's, to be applied.
struct Undo {
  Origin origin;
  std::optional<UndoList> list;
  int32_t pid = 0;  // with a list

  KS_FIELDS(origin, list, pid)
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

  size_t size() const { return values_.size(); }
  int32_t value(uint16_t number) const { return values_[number]; }
  const std::vector<uint16_t>& values() const { return values_; }
  int32_t last_pid(uint16_t number) const { return pids_[number]; }
  int32_t adjustment(const Call& call, uint16_t number) const;
  std::vector<Holder> holders() const;

  // Must come before the first attempt of a call that uses SEM_UNDO.
  void open_undo_list(const Call& call);

  // Applies all of a semop to values and adjustments, or none.
  Attempt attempt(const Call& call);
  void revert(const Call& call) { revert(call, ops_of(call)); }
  void sign(const Call& call);
  void sign(uint16_t number, int32_t pid) { pids_[number] = pid; }

  void set(uint16_t number, uint16_t value, int32_t pid);
  void set_all(std::vector<uint16_t> values, int32_t pid);

  // Applies and forgets one list that `undo` names, and gives the semaphores changed. Empty if none is left.
  std::optional<std::vector<uint16_t>> apply_one(const Undo& undo);
  std::vector<uint16_t> adjusted(const Undo& undo) const;  // those that it would change
  bool has_list(const Undo& undo) const { return find_list(undo) != lists_.end(); }

  KS_FIELDS(values_, pids_, lists_)

 private:
  struct Adjustments {
    int32_t pid = 0;
    absl::btree_map<uint16_t, int16_t> by_number;

    KS_FIELDS(pid, by_number)
  };
  using Lists = absl::btree_map<std::pair<Origin, UndoList>, Adjustments>;

  Lists::const_iterator find_list(const Undo& undo) const;
  Adjustments& list_of(const Call& call) { return lists_[{call.from, call.subject.undo}]; }
  void revert(const Call& call, std::span<const SemOp> ops);

  std::vector<uint16_t> values_;
  std::vector<int32_t> pids_;
  Lists lists_;
};

}  // namespace keyspan::sysv
