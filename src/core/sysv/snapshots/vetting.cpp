#include "sysv/snapshots/vetting.h"

#include <sys/shm.h>

#include <bit>

#include "base/overloaded.h"
#include "sysv/address.h"
#include "sysv/home/registry.h"
#include "sysv/home/slots.h"
#include "sysv/named_semaphore.h"
#include "sysv/objects/permissions.h"
#include "sysv/objects/semaphores.h"
#include "sysv/rules.h"

namespace keyspan::sysv {
namespace {

void require_possible(bool is_possible, const std::string& what) {
  if (!is_possible) throw std::runtime_error("the snapshot is not genuine: it has " + what);
}

void require_allowed(bool is_allowed, const std::string& what) {
  if (!is_allowed) throw std::runtime_error("only root may restore " + what);
}

}  // namespace

ShardId Vetting::admit(const snapshot::Record& record) {
  const auto shard_of = [&](const Request& request) { return shard_of_id(settings_, target_of(request).id); };
  return std::visit(Overloaded{
                        [&](const snapshot::Set& set) {
                          const ShardId home = admit_object(Kind::Set, set.identity, set.values.size());
                          require_possible(set.pids.size() == set.values.size() &&
                                               std::ranges::max(set.values) <= kMaxSemaphoreValue,
                                           "impossible semaphores");
                          return home;
                        },
                        [&](const snapshot::Queue& queue) {
                          require_allowed(is_root() || queue.capacity <= limits_.msgmnb,
                                          "a queue that is larger than msgmnb");
                          queued_.try_emplace(queue.identity.id);
                          return admit_object(Kind::Queue, queue.identity, 0);
                        },
                        [&](const snapshot::Messages& batch) { return admit_messages(batch); },
                        [&](const snapshot::Segment& segment) {
                          return admit_object(Kind::Segment, segment.identity, segment.size);
                        },
                        [&](const snapshot::Maker& maker) { return shard_of_id(settings_, maker.segment); },
                        [&](const snapshot::NamedSemaphore& named) {
                          require_possible(named.name.size() <= kLongestSemaphoreName, "an impossible name");
                          return shard_of_id(settings_, named.segment);
                        },
                        [&](const snapshot::LastIds& last) {
                          require_possible(last.kind <= static_cast<uint8_t>(Kind::Segment) &&
                                               !last.ids.empty() && last.ids.size() <= Slots::kSeriesCount,
                                           "impossible last ids");
                          return shard_of_id(settings_, last.ids.front());
                        },
                        [&](const snapshot::Memo& memo) { return shard_of(Memo{memo.name}); },
                        [&](const snapshot::File& file) {
                          require_allowed(is_root(), "the cluster's records of files");
                          return shard_of(Sighting{file.inode});
                        },
                        [&](const snapshot::Device&) {
                          require_allowed(is_root(), "the cluster's records of files");
                          return kDeviceNumbersShard;
                        },
                        [](const auto&) {
                          require_possible(false, "a record out of place");
                          return ShardId();
                        },
                    },
                    record);
}

void Vetting::admit(const snapshot::Pages& pages, uint64_t segment_size) {
  constexpr uint64_t kPageSize = 4096;
  const uint64_t count = units_of(Kind::Segment, segment_size);
  require_possible(pages.index < count, "pages beyond their segment");
  uint64_t first = pages.index * pages.present.size() * 64;
  uint64_t present = 0;
  for (const uint64_t word : pages.present) {
    require_possible(word == 0 || first + std::bit_width(word) <= count, "pages beyond their segment");
    present += std::popcount(word);
    first += 64;
  }
  require_possible(present != 0 && pages.bytes.size() == present * kPageSize, "pages of the wrong length");
}

ShardId Vetting::admit_object(Kind kind, const snapshot::Identity& identity, uint64_t size) {
  const ShardId home = shard_of_id(settings_, identity.id);
  require_possible(Slots::is_id(identity.id) && (identity.key == IPC_PRIVATE ||
                                                 shard_of_key(settings_, kind, identity.key, space_) == home),
                   "an id that does not go with its key");
  const uint32_t modes = kind == Kind::Segment ? kAccessBits | SHM_LOCKED | kNamedSemaphore : kAccessBits;
  require_possible((identity.mode & ~modes) == 0, "an impossible mode");
  const Get get{kind, identity.key, size};
  require_possible(creation_error(get, who_, Limits()) == 0, "an impossible size");
  spend(quota_cost(kind, size));
  if (is_root()) return home;

  require_allowed(identity.cuid == who_.uid && in_group(who_, identity.cgid),
                  "objects that another user or group created");
  usage_[kind] = usage_[kind] + cost_of(kind, size, identity.mode);
  require_allowed(argument_error(get, limits_) == 0 && creation_error(get, who_, limits_) == 0 &&
                      usage_[kind].fits(limit_of(kind, limits_)),
                  "objects that are over the space's limits");
  return home;
}

ShardId Vetting::admit_messages(const snapshot::Messages& batch) {
  const auto queued = queued_.find(batch.queue);
  require_possible(queued != queued_.end(), "messages without a queue");
  const uint64_t largest = std::ranges::find(kLimitNames, "msgmax", &LimitName::name)->most;
  for (const auto& [type, text] : batch.messages) {
    require_possible(type > 0 && text.size() <= largest, "an impossible message");
    // Senders that were asleep may have taken a space over the quota that it was saved with.
    if (!is_root() || has_new_quota_) spend(text.size() + kBytesPerMessage);
    if (is_root()) continue;
    queued->second = queued->second + Usage{1, text.size()};
    require_allowed(text.size() <= limits_.msgmax && queued->second.fits({limits_.msgmnb, limits_.msgmnb}),
                    "messages that are over the space's limits");
  }
  return shard_of_id(settings_, batch.queue);
}

void Vetting::spend(uint64_t bytes) {
  spent_ += bytes;
  if (quota_ != 0 && spent_ > quota_)
    throw std::runtime_error("the objects are over the space's quota: give it a larger one with --memory");
}

}  // namespace keyspan::sysv
