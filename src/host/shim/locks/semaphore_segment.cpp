#include "shim/locks/semaphore_segment.h"

#include <fcntl.h>
#include <sys/shm.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>

#define XXH_INLINE_ALL
#define XXH_NO_STDLIB
#include <xxhash.h>

#include "shim/files/sightings.h"
#include "shim/ipc/calls.h"
#include "shim/ipc/exchange.h"
#include "shim/ipc/seat.h"
#include "shim/memory/segment.h"
#include "shim/process/process.h"
#include "shim/runtime/agent.h"
#include "shim/runtime/kernel.h"
#include "shim/runtime/own_memory.h"
#include "sysv/named_semaphore.h"

namespace keyspan::shim {
namespace {

constexpr mode_t kOwnerAccess = S_IRUSR | S_IWUSR;

using Words = std::array<uint64_t, sizeof(sem_t) / sizeof(uint64_t)>;

// The start of the segment. The semaphore exists once `name_hash` is set.
struct Contents {
  uint64_t name_hash;
  uint64_t words[sizeof(sem_t) / sizeof(uint64_t)];  // the value is in the first, and the rest never changes
};

// Sets the hash and the value in one step, which only the first to try takes.
bool fill(Contents& contents, uint64_t name_hash, const sem_t& initial) {
  const auto wanted = std::bit_cast<Words>(initial);
  for (size_t i = 1; i < wanted.size(); ++i) {
    if (wanted[i] != 0) std::atomic_ref(contents.words[i]) = wanted[i];
  }
  return __sync_bool_compare_and_swap(reinterpret_cast<__uint128_t*>(&contents), 0,
                                      __uint128_t{wanted[0]} << 64 | name_hash);
}

// Who has opened a semaphore before its maker had attached it. They note that first, so a maker that finds
// its segment gone knows of them.
enum class Adopter : uint8_t { Nobody, Creator, Opener };

Adopter note_adopter(long id, uint64_t name_hash, Adopter adopter = Adopter::Nobody) {
  constexpr uint64_t kAnyone = 1;
  const long noted = ask_cluster(sysv::Memo{sysv::digest(sysv::Topic::SemaphoreAdopted, id, name_hash),
                                            static_cast<uint64_t>(adopter), kAnyone, 1});
  return static_cast<Adopter>(std::max(noted, 0L) & sysv::Memo::kValueMask);
}

// The segment has its maker's owner and mode, so the semaphore must be that maker's too, however slow or dead
// it is. Gives 0, or -EEXIST to an exclusive creator, or 1 if it is this caller's after all, since an older
// release's snapshot lacked the first value.
long fill_for_maker(long id, Contents& contents, uint64_t name_hash, const sem_t& initial, int flags) {
  const bool creates = (flags & O_CREAT) != 0;
  const long first_value = perform({SYS_shmctl, {id, sysv::kGetFirstValue}});
  if (first_value < 0) return creates && fill(contents, name_hash, initial) ? 1 : 0;
  if (creates && (flags & O_EXCL) != 0) return -EEXIST;
  note_adopter(id, name_hash, creates ? Adopter::Creator : Adopter::Opener);
  auto words = std::bit_cast<Words>(initial);
  words[0] = first_value;
  fill(contents, name_hash, std::bit_cast<sem_t>(words));
  return 0;
}

// A semaphore that has been unlinked, and that only its maker has ever opened.
SemaphoreSegment::Opened make_nameless(uint64_t name_hash, const sem_t& initial) {
  const long id = submit({SYS_shmget, {IPC_PRIVATE, sizeof(Contents), kOwnerAccess | sysv::kNamedSemaphore}});
  if (id < 0) return {id};
  const long address = map_segment(id, nullptr, 0);
  perform({SYS_shmctl, {id, IPC_RMID}});
  if (failed(address)) return {address};
  auto& contents = *reinterpret_cast<Contents*>(address);
  fill(contents, name_hash, initial);
  return {id, reinterpret_cast<sem_t*>(contents.words)};
}

long refuse_spent() {
  warn(
      "sem_open fails: another process has opened, unlinked and closed this semaphore during its creation, "
      "so its value is lost");
  return -EIO;
}

void set_mode(long id, mode_t mode) {
  std::optional<shmid_ds> status = status_of(id);
  if (!status) return;
  status->shm_perm.mode = mode;
  perform({SYS_shmctl, {id, IPC_SET, reinterpret_cast<long>(&*status)}});
}

bool is_gone(long error) { return error == -EINVAL || error == -EIDRM; }

// Python and its like try another name after EEXIST.
long refuse_taken_key(bool exclusive) {
  warn("sem_open is refused: another segment has the key that stands for this name. Use another name.");
  return exclusive ? -EEXIST : -ENOSPC;
}

// A claim is never listed, so it needs no name.
long unlink_segment(long id, std::string_view name = {}) {
  const long result = id < 0 ? id : perform({SYS_shmctl, {id, sysv::kUnlinkSemaphore}});
  if (result == sysv::kWasListed) {
    tell_agent({.op = programs::Op::Unlist, .id = static_cast<int32_t>(id), .length = name.size()},
               name.data());
    return 0;
  }
  return is_gone(result) ? -ENOENT : result == -EPERM ? -EACCES : result;
}

long refuse_lost() {
  warn("this named semaphore was lost with a machine; sem_unlink frees its name");
  return -EIO;
}

enum class Holder { ThisNode, Another, Gone, None };  // None if there is no claim, or no longer

// A node that restarts is a new one, with other pids.
Holder holder_of(long claim) {
  if (claim < 0) return claim == -ENOENT ? Holder::None : Holder::Another;
  shmid_ds status{};
  if (const long error = perform({SYS_shmctl, {claim, IPC_STAT, reinterpret_cast<long>(&status)}});
      error != 0)
    return is_gone(error) ? Holder::None : Holder::Another;
  if (is_of_this_node(status.shm_cpid)) return Holder::ThisNode;
  return has_node(status.shm_cpid) ? Holder::Another : Holder::Gone;
}

long refuse_split() {
  warn(
      "refused: this named semaphore is in use on another node, and a program without the preloaded library, "
      "such as a set-user-ID or musl one, can share it only within a machine. Use a System V semaphore, or "
      "sem_unlink it where it was made. For one on each machine, set KEYSPAN_LOCKS=local.");
  return -ELOOP;
}

long refuse_guest() {
  warn(
      "refused: a program without the preloaded library, such as a musl one, can share a named semaphore "
      "only within a machine. Leave it out of --spread, or use a System V semaphore.");
  return -ELOOP;
}

long refuse(Holder holder) { return holder == Holder::Gone ? refuse_lost() : refuse_split(); }

}  // namespace

SemaphoreSegment::SemaphoreSegment(std::string_view name)
    : name_(name), hash_(XXH64(name.data(), name.size(), 0) | 1) {}

// Negative, which few programs' keys are.
key_t SemaphoreSegment::key() const { return static_cast<key_t>(hash_ >> 32 | 1U << 31); }

// Tells this segment from another with its key, without a right to read it. It fits a page.
size_t SemaphoreSegment::size() const { return sizeof(Contents) + (hash_ & 0xffff'ffff) % 4001; }

long SemaphoreSegment::get(size_t size, int flags, std::string_view name) const {
  return submit({SYS_shmget,
                 {key(), static_cast<long>(size), flags | sysv::kNamedSemaphore,
                  reinterpret_cast<long>(name.data()), std::ssize(name)}});
}

// Gives EINVAL for another's segment. IPC_STAT would ask every node that has the semaphore open.
long SemaphoreSegment::find(size_t size) const {
  for (;;) {
    const long id = get(size, 0);
    if (id < 0) return id;
    const long larger = get(size + 1, 0);
    if (larger == -EINVAL) return id;
    if (larger == id) return -EINVAL;
    if (larger < 0) return larger;
  }
}

bool SemaphoreSegment::may_exist() const {
  const long id = find(size());
  return id != -ENOENT && id != -EINVAL;
}

SemaphoreSegment::Opened SemaphoreSegment::open(int flags, mode_t mode, const sem_t& initial) const {
  const bool creates = (flags & O_CREAT) != 0;
  const bool exclusive = creates && (flags & O_EXCL) != 0;
  const uint64_t first_value = std::bit_cast<Words>(initial)[0] << sysv::kFirstValueShift;
  for (;;) {
    // Its creator may use a semaphore whatever the mode.
    long id =
        creates ? get(size() | first_value, IPC_CREAT | IPC_EXCL | mode | kOwnerAccess, name_) : -EEXIST;
    const bool made_segment = id >= 0;
    if (id == -EEXIST) {
      id = find(size());
      if (id == -ENOENT && creates) continue;
      if (id == -EINVAL) {
        const long claim = find(claim_size());
        const Holder holder = holder_of(claim);
        if (holder == Holder::None) continue;
        if (claim >= 0) return {exclusive ? -EEXIST : refuse(holder)};
        return {creates ? refuse_taken_key(exclusive) : -ENOENT};
      }
    }
    if (id < 0) return {id};

    const long address = map_segment(id, nullptr, 0);
    if (is_gone(address)) {
      // An unlink has succeeded, so somebody's creation has too. If no other caller can have been the
      // creator, this one was, and must not be again.
      const Adopter adopter = made_segment ? note_adopter(id, hash_) : Adopter::Creator;
      if (adopter == Adopter::Creator) continue;
      return adopter == Adopter::Nobody ? make_nameless(hash_, initial) : Opened{refuse_spent()};
    }
    if (failed(address)) {
      if (made_segment) perform({SYS_shmctl, {id, IPC_RMID}});
      return {address == -EACCES && exclusive ? -EEXIST : address};
    }
    if (made_segment && (mode & kOwnerAccess) != kOwnerAccess) set_mode(id, mode);

    if (!OwnMemory().is_readable(address, sizeof(Contents))) {
      const long error = refuse_lost();
      unmap_segment(reinterpret_cast<void*>(address));
      return {exclusive ? -EEXIST : error};
    }

    auto& contents = *reinterpret_cast<Contents*>(address);
    const std::atomic_ref name_hash(contents.name_hash);
    if (made_segment) fill(contents, hash_, initial);
    const long filled =
        made_segment || name_hash != 0 ? 0 : fill_for_maker(id, contents, hash_, initial, flags);
    const bool created = made_segment || filled > 0;
    const uint64_t found = name_hash;
    if (found == hash_ && (created || !exclusive)) return {id, reinterpret_cast<sem_t*>(contents.words)};
    unmap_segment(&contents);
    return {found == hash_ || filled < 0 ? -EEXIST : creates ? refuse_taken_key(exclusive) : -ENOENT};
  }
}

void SemaphoreSegment::close(sem_t* semaphore) {
  unmap_segment(reinterpret_cast<char*>(semaphore) - offsetof(Contents, words));
}

bool SemaphoreSegment::is_abandoned(const Opened& opened) {
  if (std::atomic_ref(*reinterpret_cast<uint32_t*>(opened.semaphore)) != 0) return false;
  const std::optional<shmid_ds> status = status_of(opened.id);
  return status && status->shm_nattch == 1 && !is_of_this_node(status->shm_cpid) &&
         !has_node(status->shm_cpid);
}

long SemaphoreSegment::remove() const {
  const long id = find(size());
  if (id != -EINVAL) return unlink_segment(id, name_);
  const long claim = find(claim_size());
  return claim < 0 || holder_of(claim) != Holder::Another ? unlink_segment(claim) : refuse_split();
}

long SemaphoreSegment::claim(File file) const {
  // A claim names its node by its maker's pid, which for a spread worker is another node's.
  if (is_guest(raw(SYS_getpid)))
    return holder_of(find(claim_size())) == Holder::ThisNode ? 0 : refuse_guest();
  for (;;) {
    const long made = get(claim_size(), IPC_CREAT | IPC_EXCL | kOwnerAccess | S_IRGRP | S_IROTH);
    if (made != -EEXIST) return std::min(made, 0L);
    const long id = find(claim_size());
    if (const Holder holder = holder_of(id); holder != Holder::None) {
      if (holder == Holder::ThisNode) return 0;
      if (holder == Holder::Another || file == File::New) return refuse(holder);
      if (const long error = unlink_segment(id); error != 0 && error != -ENOENT) return refuse_lost();
    }
  }
}

long SemaphoreSegment::check_absence() const {
  const long id = find(size());
  if (id != -EINVAL) return id >= 0 ? refuse_split() : 0;
  const long claim = find(claim_size());
  const Holder holder = claim >= 0 ? holder_of(claim) : Holder::None;
  return holder == Holder::ThisNode || holder == Holder::None ? 0 : refuse(holder);
}

void SemaphoreSegment::drop_claim() const {
  if (const long id = find(claim_size()); holder_of(id) != Holder::Another) unlink_segment(id);
}

}  // namespace keyspan::shim
