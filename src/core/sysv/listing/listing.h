#pragma once

// What Caller::inspect reports. Each shard is read at a moment of its own.
//
// A listing is handled on the loop that renews the node's lease, so shards leave out what nobody asked for,
// and a long one comes in parts.

#include <vector>

#include "model/rationing.h"
#include "sysv/call.h"

namespace keyspan::sysv {

// What every kind of object has.
struct Header {
  int32_t key = 0;
  int32_t id = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
  uint32_t cuid = 0;
  uint32_t cgid = 0;
  uint32_t mode = 0;
  int64_t ctime = 0;
  uint64_t calls = 0;  // since it was made
  KeySpaceId space = kDefaultSpace;

  Account account() const { return account_of(cuid, space); }
  KS_FIELDS(key, id, uid, gid, cuid, cgid, mode, ctime, calls, space)
};

enum class Awaited : uint8_t { Increase, Zero, Message, Room };

struct SleeperStatus {
  Origin origin;
  int32_t pid = 0;
  int32_t tid = 0;
  Awaited awaited = Awaited::Increase;
  int64_t which = 0;     // the semaphore's number, or the message type
  int32_t last_pid = 0;  // who last changed that semaphore, or last sent (Message) or received (Room)
  int64_t since = 0;     // seconds, time of day
  bool offered = false;  // the home is waiting for its node's claim

  uint32_t uid = 0;
  bool except = false;   // it takes a message of any type but `which`
  uint32_t holders = 0;  // whose ends would help it, listed or not

  KS_FIELDS(origin, pid, tid, awaited, which, last_pid, since, offered, uid, except, holders)
};

// A nonzero SEM_UNDO adjustment: the sign of a lock's holder.
struct Holder {
  Origin origin;
  int32_t pid = 0;
  uint16_t number = 0;
  int32_t adjustment = 0;

  KS_FIELDS(origin, pid, number, adjustment)
};

struct SetStatus {
  uint32_t count = 0;
  int64_t otime = 0;
  std::vector<Holder> holders;  // some of those that each sleeper waits for, since all could be millions

  KS_FIELDS(count, otime, holders)
};

struct QueueStatus {
  uint64_t bytes = 0;
  uint64_t messages = 0;
  uint64_t capacity = 0;
  int32_t lspid = 0;
  int32_t lrpid = 0;
  int64_t stime = 0;
  int64_t rtime = 0;

  KS_FIELDS(bytes, messages, capacity, lspid, lrpid, stime, rtime)
};

struct SegmentStatus {
  SegmentInfo info;
  int32_t cpid = 0;
  int32_t lpid = 0;
  uint64_t mappings = 0;
  int64_t atime = 0;
  int64_t dtime = 0;

  KS_FIELDS(info, cpid, lpid, mappings, atime, dtime)
};

struct ObjectStatus {
  Header header;
  std::variant<SetStatus, QueueStatus, SegmentStatus> detail;
  std::vector<SleeperStatus> sleepers;  // oldest first
  int64_t footprint = 0;                // bytes in one copy of its shard, without a segment's pages
  uint32_t sleeper_count = 0;           // also where they are not listed

  Kind kind() const { return static_cast<Kind>(detail.index()); }
  KS_FIELDS(header, detail, sleepers, footprint, sleeper_count)
};

struct Listing {
  std::vector<ObjectStatus> objects;  // by kind, then slot
  uint32_t lost_shards = 0;
  std::vector<ShardId> crowded;  // each had more than Scope::most to list, and listed nothing
};

// What a listing is wanted for.
struct Scope {
  enum class View : uint8_t {
    Everything,
    Sleepers,  // only the objects that have some
    Outlines,  // with no sleepers or holders
    Segments,
  };

  // Every shard may be asked for this much at once, and this many shards for all that they have.
  static constexpr uint32_t kMostFromEach = 8;
  static constexpr size_t kShardsInPart = 4;

  View view = View::Everything;
  uint32_t user = 0;  // sees the objects that they own or made, and their own sleepers. Root sees all
  uint32_t most = UINT32_MAX;  // objects, sleepers and holders from one shard

  KS_FIELDS(view, user, most)
};

// Collects one shard's share of a listing.
class Lister {
 public:
  Lister(const Scope& scope, SpaceRange spaces) : scope_(scope), spaces_(spaces) {}

  bool may_want(const Header& header, Kind kind, bool has_sleepers) const;
  void add(ObjectStatus object, int64_t footprint);
  bool is_crowded() const { return count_ > scope_.most; }
  std::vector<ObjectStatus> take() { return std::move(objects_); }

 private:
  bool owns(const Header& header) const;

  Scope scope_;
  SpaceRange spaces_;
  std::vector<ObjectStatus> objects_;
  uint64_t count_ = 0;
};

}  // namespace keyspan::sysv
