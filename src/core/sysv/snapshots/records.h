#pragma once

// The records of a snapshot, as docs/snapshot-format.md describes them. Every later release must read these,
// so they use no type from elsewhere. Change none: add a kind at the end, or raise kFormatVersion.

#include <array>
#include <cstdint>
#include <map>
#include <string>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/fields.h"

namespace keyspan::snapshot {

inline constexpr uint32_t kFormatVersion = 1;

struct End {
  KS_NO_FIELDS
};

// The records up to the next Space belong to it.
struct Space {
  std::string name;
  uint8_t salt = 0;
  uint32_t owner = 0;
  std::vector<uint32_t> users;
  std::vector<uint32_t> groups;
  std::map<std::string, uint64_t> settings;

  KS_FIELDS(name, salt, owner, users, groups, settings)
};

struct Identity {
  int32_t key = 0;
  int32_t id = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
  uint32_t cuid = 0;
  uint32_t cgid = 0;
  uint32_t mode = 0;
  int64_t ctime = 0;

  KS_FIELDS(key, id, uid, gid, cuid, cgid, mode, ctime)
};

struct Set {
  Identity identity;
  int64_t otime = 0;
  std::vector<uint16_t> values;
  std::vector<int32_t> pids;

  KS_FIELDS(identity, otime, values, pids)
};

struct Queue {
  Identity identity;
  uint64_t capacity = 0;
  int32_t lspid = 0;
  int32_t lrpid = 0;
  int64_t stime = 0;
  int64_t rtime = 0;

  KS_FIELDS(identity, capacity, lspid, lrpid, stime, rtime)
};

// The next ones of a queue, each with its type.
struct Messages {
  int32_t queue = 0;
  std::vector<std::pair<int64_t, Bytes>> messages;

  KS_FIELDS(queue, messages)
};

struct Segment {
  Identity identity;
  uint64_t serial = 0;  // by which its Pages name it
  uint64_t size = 0;
  bool lazy = false;
  int32_t cpid = 0;
  int32_t lpid = 0;
  int64_t atime = 0;
  int64_t dtime = 0;

  KS_FIELDS(identity, serial, size, lazy, cpid, lpid, atime, dtime)
};

// What is not zeros in one megabyte of a segment.
struct Pages {
  uint64_t serial = 0;
  uint64_t index = 0;
  std::array<uint64_t, 4> present{};  // a bit for each page
  Bytes bytes;

  KS_FIELDS(serial, index, present, bytes)
};

// Names a file of Pages in the same folder.
struct Part {
  uint64_t number = 0;

  KS_FIELDS(number)
};

// These three keep ftok's keys; see sysv/files.
struct Memo {
  uint64_t name = 0;
  uint64_t value = 0;
  uint64_t author = 0;
  bool expendable = false;

  KS_FIELDS(name, value, author, expendable)
};

struct File {
  uint8_t bits = 0;
  uint64_t inode = 0;
  uint32_t number = 0;
  uint32_t reach = 0;
  uint64_t born = 0;
  uint64_t changed = 0;
  uint64_t leaf = 0;
  bool roamed = false;
  std::vector<std::array<uint64_t, 3>> views;  // node, device and birth
  std::vector<uint64_t> names;

  KS_FIELDS(bits, inode, number, reach, born, changed, leaf, roamed, views, names)
};

struct Device {
  uint32_t number = 0;
  std::vector<uint64_t> names;

  KS_FIELDS(number, names)
};

struct Policy {
  std::map<std::string, uint64_t> defaults;
  std::map<uint32_t, std::map<std::string, uint64_t>> caps;

  KS_FIELDS(defaults, caps)
};

// The address of the node that made an earlier Segment.
struct Maker {
  int32_t segment = 0;
  uint32_t ip = 0;
  uint16_t port = 0;

  KS_FIELDS(segment, ip, port)
};

// The last pid that each node had given out.
struct LastPids {
  std::vector<uint32_t> pids;

  KS_FIELDS(pids)
};

// The last id of each of one shard's series, for one kind of object.
struct LastIds {
  uint8_t kind = 0;
  std::vector<int32_t> ids;

  KS_FIELDS(kind, ids)
};

// How an earlier Segment's named semaphore was made. Its page may still have been empty.
struct NamedSemaphore {
  int32_t segment = 0;
  uint32_t first_value = 0;
  std::string name;

  KS_FIELDS(segment, first_value, name)
};

using Record = std::variant<End, Space, Set, Queue, Messages, Segment, Pages, Part, Memo, File, Device,
                            Policy, Maker, LastPids, LastIds, NamedSemaphore>;

}  // namespace keyspan::snapshot
