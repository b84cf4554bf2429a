#pragma once

// An Append, cut up for a voter that only small datagrams reach. The pieces go round and round until the
// voter has the entries, so a lost one needs no receipt.

#include <absl/container/btree_map.h>

#include <optional>

#include "council/raft/raft_messages.h"

namespace keyspan::council {

class OutParcel {
 public:
  OutParcel(uint64_t id, const Append& append);

  // Few enough for one heartbeat.
  std::vector<AppendPiece> next_pieces();

 private:
  uint64_t id_;
  Bytes bytes_;
  uint32_t next_ = 0;
};

class InParcel {
 public:
  // The whole, if that was the last piece missing. A piece of another parcel starts it again.
  std::optional<Append> add(AppendPiece piece);

 private:
  uint64_t id_ = 0;
  absl::btree_map<uint32_t, Bytes> pieces_;
};

}  // namespace keyspan::council
