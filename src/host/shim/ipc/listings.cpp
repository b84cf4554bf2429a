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

#include "abi/state_file.h"
#include "shim/ipc/calls.h"
#include "shim/ipc/exchange.h"
#include "shim/proc/absence.h"
#include "shim/proc/states.h"
#include "shim/runtime/kernel.h"
#include "shim/runtime/next.h"

namespace keyspan::shim {
namespace {

KS_NEXT(fopen, FILE*(const char*, const char*))

constexpr char kFolder[] = "/proc/sysvipc/";

void print(FILE* file, int id, const semid_ds& set) {
  const ipc_perm& owner = set.sem_perm;
  fprintf(file, "%10d %10d  %4o %10lu %5u %5u %5u %5u %10ld %10ld\n", owner.__key, id, owner.mode,
          set.sem_nsems, owner.uid, owner.gid, owner.cuid, owner.cgid, set.sem_otime, set.sem_ctime);
}

void print(FILE* file, int id, const msqid_ds& queue) {
  const ipc_perm& owner = queue.msg_perm;
  fprintf(file, "%10d %10d  %4o  %10lu %10lu %5d %5d %5u %5u %5u %5u %10ld %10ld %10ld\n", owner.__key, id,
          owner.mode, queue.__msg_cbytes, queue.msg_qnum, queue.msg_lspid, queue.msg_lrpid, owner.uid,
          owner.gid, owner.cuid, owner.cgid, queue.msg_stime, queue.msg_rtime, queue.msg_ctime);
}

void print(FILE* file, int id, const shmid_ds& segment) {
  const ipc_perm& owner = segment.shm_perm;
  // One that has gone since has no pages.
  const long pages =
      segment.shm_atime == 0 ? 0 : std::max(tell_agent({.op = programs::Op::Resident, .id = id}), 0L);
  fprintf(file, "%10d %10d  %4o %21zu %5d %5d  %5lu %5u %5u %5u %5u %10ld %10ld %10ld %21lu %21d\n",
          owner.__key, id, owner.mode, segment.shm_segsz, segment.shm_cpid, segment.shm_lpid,
          segment.shm_nattch, owner.uid, owner.gid, owner.cuid, owner.cgid, segment.shm_atime,
          segment.shm_dtime, segment.shm_ctime, pages * kPageSize, 0);
}

// Returns 0 or -errno.
template <class Status>
long list(FILE* file, const char* heading, long call, long stat_any) {
  const auto control = [&](long slot, long command, void* buffer) {
    const auto address = reinterpret_cast<long>(buffer);
    return perform(call == SYS_semctl ? programs::SystemCall{call, {slot, 0, command, address}}
                                      : programs::SystemCall{call, {slot, command, address}});
  };
  fputs(heading, file);
  Status status{};  // larger than the limits
  const long last = control(0, IPC_INFO, &status);
  for (long slot = 0; slot <= last; ++slot) {
    const long id = control(slot, stat_any, &status);
    if (id >= 0) print(file, static_cast<int>(id), status);
    if (id < 0 && id != -EINVAL) return id;
  }
  return last < 0 ? last : 0;
}

long list(FILE* file, const char* name) {
  if (strcmp(name, "sem") == 0) {
    return list<semid_ds>(
        file, "       key      semid perms      nsems   uid   gid  cuid  cgid      otime      ctime\n",
        SYS_semctl, SEM_STAT_ANY);
  }
  if (strcmp(name, "msg") == 0) {
    return list<msqid_ds>(
        file,
        "       key      msqid perms      cbytes       qnum lspid lrpid   uid   gid  cuid  cgid"
        "      stime      rtime      ctime\n",
        SYS_msgctl, MSG_STAT_ANY);
  }
  if (strcmp(name, "shm") != 0) return -ENOENT;
  return list<shmid_ds>(
      file,
      "       key      shmid perms                  size  cpid  lpid nattch   uid   gid  cuid"
      "  cgid      atime      dtime      ctime                   rss                  swap\n",
      SYS_shmctl, SHM_STAT_ANY);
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

KS_TWINS(FILE*, fopen, fopen64, const char* path, const char* mode) {
  const void* caller = __builtin_return_address(0);
  // libc goes first, since the path may be unreadable.
  const auto open = [&](const char* name) {
    FILE* file = next_fopen.get()(name, mode);
    if (file == nullptr && !may_be_mistaken(errno)) return file;
    const bool is_listing = std::string_view(name).starts_with(kFolder) && mode[0] == 'r';
    const bool is_reviewed = file != nullptr && (name != path || programs::is_state_file(name)) &&
                             suits_state_stream(mode, caller);
    if (!is_listing && !is_reviewed) return file;
    if (file != nullptr) fclose(file);
    return is_listing ? open_listing(name + sizeof(kFolder) - 1) : open_state_file(name, mode);
  };
  return on_any_node(AT_FDCWD, path, open, fclose);
}

}  // namespace keyspan::shim
