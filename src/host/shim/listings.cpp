// The files of /proc/sysvipc, for programs that open them with fopen, as ipcs does. Without them it would
// list only the objects that its user may read.

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/msg.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <unistd.h>

#include <cstdio>
#include <cstring>

#include "programs/state_file.h"
#include "shim/absence.h"
#include "shim/exchange.h"
#include "shim/kernel.h"
#include "shim/next.h"
#include "shim/states.h"

namespace keyspan::shim {
namespace {

using programs::Row;

KS_NEXT(fopen, FILE*(const char*, const char*))

constexpr char kFolder[] = "/proc/sysvipc/";

void print(FILE* file, const Row& row, const semid_ds& set) {
  const ipc_perm& owner = set.sem_perm;
  fprintf(file, "%10d %10ld  %4o %10lu %5u %5u %5u %5u %10ld %10ld\n", owner.__key, row.id, owner.mode,
          set.sem_nsems, owner.uid, owner.gid, owner.cuid, owner.cgid, set.sem_otime, set.sem_ctime);
}

void print(FILE* file, const Row& row, const msqid_ds& queue) {
  const ipc_perm& owner = queue.msg_perm;
  fprintf(file, "%10d %10ld  %4o  %10lu %10lu %5d %5d %5u %5u %5u %5u %10ld %10ld %10ld\n", owner.__key,
          row.id, owner.mode, queue.__msg_cbytes, queue.msg_qnum, queue.msg_lspid, queue.msg_lrpid, owner.uid,
          owner.gid, owner.cuid, owner.cgid, queue.msg_stime, queue.msg_rtime, queue.msg_ctime);
}

void print(FILE* file, const Row& row, const shmid_ds& segment) {
  const ipc_perm& owner = segment.shm_perm;
  fprintf(file, "%10d %10ld  %4o %21zu %5d %5d  %5lu %5u %5u %5u %5u %10ld %10ld %10ld %21lu %21d\n",
          owner.__key, row.id, owner.mode, segment.shm_segsz, segment.shm_cpid, segment.shm_lpid,
          segment.shm_nattch, owner.uid, owner.gid, owner.cuid, owner.cgid, segment.shm_atime,
          segment.shm_dtime, segment.shm_ctime, row.resident_pages * kPageSize, 0);
}

// The values of sysv::Kind.
enum Kind : uint8_t { kSets, kQueues, kSegments };

// Returns 0 or -errno.
template <class Status>
long list(FILE* file, const char* heading, Kind kind) {
  fputs(heading,
        file);  // allocates the buffer, so no malloc, which may make a call, runs while we read the slot
  long next = 0;
  do {
    SignalHold signals;
    Seat* seat = take_seat(Need::Essential);
    if (seat == nullptr) return -ENOMEM;
    programs::Slot& slot = *seat->slot;
    slot.frame = {.op = programs::Op::List, .id = static_cast<int32_t>(next), .flags = kind};
    Exchange(*seat, signals).run();
    next = slot.frame.result;
    const auto* rows = reinterpret_cast<const Row*>(slot.data());
    for (size_t i = 0; next >= 0 && i < slot.frame.length / sizeof(Row); ++i) {
      Status status{};
      memcpy(&status, rows[i].status, sizeof(status));
      print(file, rows[i], status);
    }
  } while (next > 0);
  return next;
}

long list(FILE* file, const char* name) {
  if (strcmp(name, "sem") == 0) {
    return list<semid_ds>(
        file, "       key      semid perms      nsems   uid   gid  cuid  cgid      otime      ctime\n",
        kSets);
  }
  if (strcmp(name, "msg") == 0) {
    return list<msqid_ds>(
        file,
        "       key      msqid perms      cbytes       qnum lspid lrpid   uid   gid  cuid  cgid"
        "      stime      rtime      ctime\n",
        kQueues);
  }
  if (strcmp(name, "shm") != 0) return -ENOENT;
  return list<shmid_ds>(
      file,
      "       key      shmid perms                  size  cpid  lpid nattch   uid   gid  cuid"
      "  cgid      atime      dtime      ctime                   rss                  swap\n",
      kSegments);
}

FILE* open_listing(const char* name) {
  const int memory = memfd_create("sysvipc", MFD_CLOEXEC);
  FILE* file = memory < 0 ? nullptr : fdopen(memory, "r+");
  if (file == nullptr) {
    if (memory >= 0) close(memory);
    return nullptr;
  }
  const long error = list(file, name);
  if (error == 0 && fseek(file, 0, SEEK_SET) == 0) return file;
  fclose(file);
  to_libc(error);
  return nullptr;
}

}  // namespace

KS_EXPORT FILE* fopen(const char* path, const char* mode) {
  // libc's gives EFAULT for a null path, as from getenv, though its header says that there is none.
  const char* volatile given = path;
  const bool is_listing =
      given != nullptr && strncmp(path, kFolder, sizeof(kFolder) - 1) == 0 && mode[0] == 'r';
  return is_listing ? open_listing(path + sizeof(kFolder) - 1)
                    : on_any_node(AT_FDCWD, given, [&](const char* name) {
                        const bool reads_state = given != nullptr && programs::is_state_file(name) &&
                                                 mode[0] == 'r' && strchr(mode, '+') == nullptr;
                        return reads_state ? open_state_file(name, mode) : next_fopen.get()(name, mode);
                      });
}

KS_EXPORT FILE* fopen64(const char* path, const char* mode) { return shim::fopen(path, mode); }

}  // namespace keyspan::shim
