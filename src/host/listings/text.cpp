#include "listings/text.h"

#include <fmt/format.h>
#include <sys/msg.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/user.h>

#include <cstring>

#include "base/check.h"

namespace keyspan::listings {
namespace {

using sysv::Kind;

template <class Status>
Status parse(const Bytes& bytes) {
  Status status;
  KS_CHECK(bytes.size() >= sizeof(status));
  std::memcpy(&status, std::string(bytes).data(), sizeof(status));
  return status;
}

}  // namespace

std::string_view heading(Kind kind) {
  if (kind == Kind::Set)
    return "       key      semid perms      nsems   uid   gid  cuid  cgid      otime      ctime\n";
  if (kind == Kind::Queue) {
    return "       key      msqid perms      cbytes       qnum lspid lrpid   uid   gid  cuid  cgid"
           "      stime      rtime      ctime\n";
  }
  return "       key      shmid perms                  size  cpid  lpid nattch   uid   gid  cuid"
         "  cgid      atime      dtime      ctime                   rss                  swap\n";
}

std::string line(Kind kind, int32_t id, const Bytes& status, uint64_t resident_pages) {
  const auto owner = parse<ipc_perm>(status);
  const std::string start = fmt::format("{:10} {:10}  {:4o}", owner.__key, id, owner.mode);
  const std::string users = fmt::format("{:5} {:5} {:5} {:5}", owner.uid, owner.gid, owner.cuid, owner.cgid);
  if (kind == Kind::Set) {
    const auto set = parse<semid_ds>(status);
    return fmt::format("{} {:10} {} {:10} {:10}\n", start, set.sem_nsems, users, set.sem_otime,
                       set.sem_ctime);
  }
  if (kind == Kind::Queue) {
    const auto queue = parse<msqid_ds>(status);
    return fmt::format("{}  {:10} {:10} {:5} {:5} {} {:10} {:10} {:10}\n", start, queue.__msg_cbytes,
                       queue.msg_qnum, queue.msg_lspid, queue.msg_lrpid, users, queue.msg_stime,
                       queue.msg_rtime, queue.msg_ctime);
  }
  const auto segment = parse<shmid_ds>(status);
  return fmt::format("{} {:21} {:5} {:5}  {:5} {} {:10} {:10} {:10} {:21} {:21}\n", start, segment.shm_segsz,
                     segment.shm_cpid, segment.shm_lpid, segment.shm_nattch, users, segment.shm_atime,
                     segment.shm_dtime, segment.shm_ctime, resident_pages * PAGE_SIZE, 0);
}

bool was_attached(const Bytes& segment_status) { return parse<shmid_ds>(segment_status).shm_atime != 0; }

}  // namespace keyspan::listings
