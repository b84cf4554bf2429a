#pragma once

// What can be said of a request before its object is known.

#include <optional>
#include <span>

#include "model/settings.h"
#include "model/sync_call.h"
#include "sysv/protocol.h"

namespace keyspan::sysv {

inline bool is_valid(Kind kind) { return kind <= Kind::Segment; }

// The object that a request names. A Get has only a kind, and the id of a file or a file system only picks a
// shard.
struct Target {
  Kind kind = Kind::Set;
  int32_t id = 0;
};
Target target_of(const Request& request);

// Whether it may record which machine has made a segment, or asks that.
bool concerns_maker(const Request& request);

// Empty for a call that neither waits for other threads nor tells them of its work.
std::optional<SyncCall> as_sync_call(const Subject& subject, const Request& request);

// The error that Linux gives before it looks for the object, or 0.
int argument_error(const Request& request, const Limits& limits);

// The error that Linux gives for making this object, limits on the total aside, or 0.
int creation_error(const Get& get, const Credentials& who, const Limits& limits);

// What an object of this size counts against the limits.
uint64_t units_of(Kind kind, uint64_t size);
Usage limit_of(Kind kind, const Limits& limits);

bool uses_undo(const Request& request);

// Whether the request can let another process go on, and so see what the caller has written.
bool releases(const Request& request);

// Whether it could make or change an object, and so must not take effect after its thread's end.
bool needs_live_thread(const Invoke& invoke);
bool needs_live_thread(const Request& request);

// Whether it carries an Expiry.
bool expires(const Invoke& invoke);

// Whether it leaves values, messages and counts of mappings as they are.
bool only_reads(const Request& request);

enum class StatBySlot : uint8_t { No, Checked, Unchecked };
StatBySlot stat_by_slot(const Control& control);

bool may_create(const Request& request);

// IPC_INFO and the three *_INFO, which are answered from the tallies of all shards.
bool asks_for_info(const Control& control);
Result info(const Control& control, Limits limits, std::span<const Tally> tallies, uint64_t resident_pages);

}  // namespace keyspan::sysv
