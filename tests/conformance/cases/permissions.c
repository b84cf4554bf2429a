// Who may do what.
#include <grp.h>
#include <linux/capability.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include "harness/ipc.h"

static int set_owner(int set, uid_t user, gid_t group, int mode) {
  return semctl(set, 0, IPC_SET, &(struct semid_ds){.sem_perm = {.uid = user, .gid = group, .mode = mode}});
}

static int alices_set(int mode) { return OK(AS(0, kAlice, get_set(IPC_PRIVATE, 1, mode))); }

CASE(permissions, one_class_applies) {
  int set = alices_set(0066);
  FAILS(AS(1, kAlice, value(set, 0)), EACCES);
  OK(AS(2, kBob, value(set, 0)));
  set = alices_set(0606);
  act_as(kBob, kAlice);
  FAILS(value(set, 0), EACCES);
  act_as(kBob, kBob);
  OK(value(set, 0));
}

CASE(permissions, supplementary_groups) {
  int set = alices_set(0060);
  FAILS(AS(1, kBob, value(set, 0)), EACCES);
  OK(setgroups(2, (gid_t[]){kCarol, kAlice}));
  OK(AS(1, kBob, value(set, 0)));
}

CASE(permissions, creator_keeps_rights) {
  int set = alices_set(0640);
  OK(AS(1, kAlice, set_owner(set, kBob, kBob, 0640)));
  struct ipc_perm owners = stat_set(set).sem_perm;
  CHECK(owners.uid == kBob && owners.gid == kBob && owners.cuid == kAlice && owners.cgid == kAlice);
  OK(AS(1, kAlice, set_value(set, 0, 1)));
  OK(AS(2, kBob, set_value(set, 0, 1)));
  act_as(kCarol, kAlice);
  OK(value(set, 0));
  FAILS(set_value(set, 0, 1), EACCES);
  OK(AS(2, kAlice, remove_set(set)));
}

CASE(permissions, no_umask) {
  umask(0777);
  EQ(stat_set(new_set(1)).sem_perm.mode, 0666);
}

CASE(permissions, control_ignores_mode) {
  int set = alices_set(0666), queue = new_queue(), segment = new_segment(1);
  FAILS(AS(1, kBob, set_owner(set, kBob, kBob, 0666)), EPERM);
  FAILS(AS(1, kBob, remove_set(set)), EPERM);
  FAILS(AS(1, kBob, remove_queue(queue)), EPERM);
  FAILS(AS(1, kBob, remove_segment(segment)), EPERM);
  OK(AS(2, kAlice, set_owner(set, kAlice, kAlice, 0)));
  OK(AS(1, kAlice, remove_set(set)));
}

static void keep_only_capability(int capability) {
  struct __user_cap_header_struct header = {.version = _LINUX_CAPABILITY_VERSION_3};
  struct __user_cap_data_struct data[2];
  OK(syscall(SYS_capget, &header, data));
  data[0].effective = 1U << capability;
  data[1].effective = 0;
  OK(syscall(SYS_capset, &header, data));
}

CASE(permissions, capabilities) {
  int set = alices_set(0);
  keep_only_capability(CAP_IPC_OWNER);
  OK(value(set, 0));
  FAILS(remove_set(set), EPERM);
  keep_only_capability(CAP_SYS_ADMIN);
  FAILS(value(set, 0), EACCES);
  OK(AT(1, remove_set(set)));
}

CASE(permissions, what_ipc_set_changes) {
  int set = new_set(2);
  struct semid_ds before = stat_set(set);
  CHECK(recent(before.sem_ctime));
  await_second_after(before.sem_ctime);
  struct semid_ds wish = {
      .sem_perm = {.__key = 7, .uid = kBob, .gid = kCarol, .cuid = 7, .cgid = 7, .mode = 07640},
      .sem_otime = 7,
      .sem_nsems = 7};
  OK(AT(1, semctl(set, 0, IPC_SET, &wish)));
  struct semid_ds after = stat_set(set);
  CHECK(after.sem_perm.uid == kBob && after.sem_perm.gid == kCarol && after.sem_perm.mode == 0640);
  CHECK(after.sem_perm.cuid == 0 && after.sem_perm.cgid == 0 && after.sem_perm.__key == 0);
  CHECK(after.sem_otime == 0 && after.sem_nsems == 2 && after.sem_ctime > before.sem_ctime);
  FAILS(set_owner(set, -1, 0, 0600), EINVAL);
  FAILS(set_owner(set, 0, -1, 0600), EINVAL);
}

CASE(permissions, semop_needs_read_or_write) {
  int readable = alices_set(0004), writable = alices_set(0002);
  act_as(kBob, kBob);
  OK(SEMOP(readable, {0, 0}));
  FAILS(SEMOP(readable, {0, 0}, {0, 1}), EACCES);
  FAILS(SEMOP(writable, {0, 0}), EACCES);
  OK(SEMOP(writable, {0, 0}, {0, 1}, {0, -1}));
}

CASE(permissions, queues_and_segments) {
  int queue = OK(AT(0, get_queue(IPC_PRIVATE, 0042))), segment = OK(AT(0, get_segment(IPC_PRIVATE, 1, 0004)));
  act_as(kBob, kBob);
  OK(send_message(queue, 1, 1, 0));
  FAILS(receive_type(queue, 0, 0), EACCES);
  FAILS(msgctl(queue, IPC_STAT, &(struct msqid_ds){0}), EACCES);
  FAILS(shmat(segment, NULL, 0), EACCES);
  EQ(load(attach(segment, SHM_RDONLY)), 0);
  act_as(kBob, 0);
  FAILS(send_message(queue, 1, 1, 0), EACCES);
  EQ(receive_type(queue, 0, 0), 1);
}

CASE(permissions, semop_sleeper_is_not_checked_again) {
  int set = new_set(1);
  Task sleeper = SLEEPER(1, set, (act_as(kBob, kBob), SEMOP(set, {0, -1})));
  OK(AT(0, set_owner(set, 0, 0, 0)));
  OK(AT(2, SEMOP(set, {0, 1})));
  EQ(join(sleeper), 0);
}

CASE(permissions, receiver_is_checked_again) {
  int queue = new_queue();
  act_as(kBob, kBob);
  Task receiver = QUEUED(1, queue, receive_type(queue, 0, 0));
  OK(AS(0, 0, msgctl(queue, IPC_SET, &(struct msqid_ds){.msg_perm.mode = 0600, .msg_qbytes = 100})));
  FAILS(join(receiver), EACCES);
}
