#pragma once

#include <absl/container/btree_map.h>

#include "base/debris.h"
#include "sysv/keyspaces/shard_spaces.h"
#include "sysv/protocol.h"

namespace keyspan::sysv {

// A queue's messages as they were at one instant, to be read once. There may be millions, so nothing is
// copied but those that are received before they are read.
template <class Message>
class QueueCopy {
 public:
  using Messages = absl::btree_map<Ticket, Message>;

  // What a message takes in a snapshot, beside its text.
  static constexpr size_t kOverhead = 16;

  explicit QueueCopy(Ticket last = 0) : last_(last) {}

  void on_received(Ticket ticket, const Message& message) {
    if (ticket <= read_ || last_ < ticket) return;
    received_.emplace(ticket, message);
    footprint_ += message.text.size() + kBytesPerMessage;
  }

  int64_t footprint() const { return static_cast<int64_t>(footprint_); }

  // Adds the next ones, until they take `bytes` or there are no more.
  void read(const Messages& queued, size_t bytes, snapshot::Messages& out) {
    auto live = queued.upper_bound(read_);
    for (size_t taken = 0; taken < bytes; taken += kOverhead + out.messages.back().second.size()) {
      const bool has_live = live != queued.end() && live->first <= last_;
      const bool is_gone = !received_.empty() && (!has_live || received_.begin()->first < live->first);
      if (!has_live && !is_gone) return;
      const auto& [ticket, message] = is_gone ? *received_.cbegin() : *live++;
      read_ = ticket;
      out.messages.emplace_back(message.type, message.text);
      if (!is_gone) continue;
      footprint_ -= message.text.size() + kBytesPerMessage;
      received_.erase(received_.begin());
    }
  }

  KS_FIELDS(last_, read_, footprint_, received_.contents())

 private:
  Ticket last_;
  Ticket read_ = 0;
  uint64_t footprint_ = 0;
  Piecemeal<Messages> received_;
};

}  // namespace keyspan::sysv
