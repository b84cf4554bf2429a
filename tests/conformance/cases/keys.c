// Keys, ids, limits and listing.
#include "harness/ipc.h"

CASE(keys, one_key_is_one_object) {
  int set = OK(AT(0, get_set(key(0), 2, kCreate | IPC_EXCL)));
  FAILS(msgget(key(0), 0), ENOENT);
  FAILS(shmget(key(0), 0, 0), ENOENT);
  int queue = OK(AT(1, get_queue(key(0), kCreate | IPC_EXCL)));
  int segment = OK(AT(2, get_segment(key(0), 1, kCreate | IPC_EXCL)));
  EQ(semget(key(0), 0, 0), set);
  EQ(msgget(key(0), kCreate), queue);
  EQ(shmget(key(0), 0, IPC_EXCL), segment);
  EQ(stat_set(set).sem_perm.__key, key(0));
  EQ(stat_queue(queue).msg_perm.__key, key(0));
  EQ(stat_segment(segment).shm_perm.__key, key(0));
}

CASE(keys, private_always_creates) {
  int first = OK(AT(0, get_set(IPC_PRIVATE, 1, 0600)));
  CHECK(OK(get_set(IPC_PRIVATE, 1, kCreate | IPC_EXCL)) != first);
  EQ(stat_set(first).sem_perm.__key, 0);
}

CASE(keys, negative) {
  int id = OK(AT(0, get_queue(-key(0), kCreate)));
  EQ(msgget(-key(0), 0), id);
  FAILS(msgget(key(0), 0), ENOENT);
}

CASE(keys, exclusive_creation_has_one_winner) {
  for (int round = 0; round < 50; round++) {
    meet();
    int id = get_set(key(round), 1, kCreate | IPC_EXCL);
    if (id < 0) FAILS(id, EEXIST);
    int winners = 0;
    for (int party = 0; party < kParties; party++) winners += AT(party, id >= 0);
    EQ(winners, 1);
  }
}

CASE(keys, dead_ids_stay_dead) {
  int first = OK(AT(0, get_queue(key(0), kCreate)));
  OK(AT(1, remove_queue(first)));
  FAILS(msgget(key(0), 0), ENOENT);
  ON(2) for (int i = 0; i < 300; i++) {
    int id = OK(get_queue(key(0), kCreate | IPC_EXCL));
    FAILS(send_message(first, 1, 0, 0), EINVAL);
    OK(remove_queue(id));
  }
}

CASE(keys, get_error_order) {
  int set = OK(AT(0, get_set(key(0), 2, IPC_CREAT | 0600)));
  int segment = OK(AT(0, get_segment(key(0), 100, IPC_CREAT | 0600)));
  act_as(kAlice, kAlice);
  FAILS(semget(key(0), 3, kCreate | IPC_EXCL), EEXIST);
  FAILS(semget(key(0), 3, kCreate), EINVAL);
  FAILS(semget(key(0), 2, kCreate), EACCES);
  FAILS(semget(key(0), 0, 0004), EACCES);
  EQ(semget(key(0), 2, 0), set);
  FAILS(shmget(key(0), 101, kCreate | IPC_EXCL), EEXIST);
  FAILS(shmget(key(0), 101, kCreate), EINVAL);
  FAILS(shmget(key(0), 100, 0400), EACCES);
  EQ(shmget(key(0), 100, 0), segment);
  FAILS(semget(key(1), 0, kCreate), EINVAL);
  FAILS(shmget(key(1), 0, kCreate), EINVAL);
  FAILS(semget(key(1), 0, 0), ENOENT);
  FAILS(semget(key(1), -1, 0), EINVAL);
  FAILS(semget(key(1), 32001, 0), EINVAL);
}

CASE(keys, default_limits) {
  struct seminfo sets;
  struct msginfo queues;
  struct shminfo segments;
  OK(semctl(0, 0, IPC_INFO, &sets));
  OK(msgctl(0, IPC_INFO, (struct msqid_ds*)&queues));
  OK(shmctl(0, IPC_INFO, (struct shmid_ds*)&segments));
  CHECK(sets.semmni == 32000 && sets.semmsl == 32000 && sets.semopm == 500 && sets.semvmx == kMaxValue);
  CHECK(queues.msgmni == 32000 && queues.msgmax == kMaxText && queues.msgmnb == kQueueBytes);
  CHECK(segments.shmmni == 4096 && segments.shmmin == 1);
}

CASE(keys, full_table) {
  struct shm_info usage;
  OK(shmctl(0, SHM_INFO, (struct shmid_ds*)&usage));
  ON(0) for (int i = usage.used_ids + 1; i < 4096; i++) OK(get_segment(IPC_PRIVATE, 1, 0600));
  int last = new_segment(1);
  FAILS(get_segment(key(me), 1, kCreate), ENOSPC);
  OK(AT(1, remove_segment(last)));
  OK(AT(2, get_segment(key(0), 1, kCreate)));
}

CASE(keys, removal_wakes_sleepers) {
  int set = new_set(1), queue = new_queue();
  OK(AT(0, set_capacity(queue, 0)));
  Task tasks[] = {SLEEPER(0, set, SEMOP(set, {0, -1})), QUEUED(1, queue, receive_type(queue, 0, 0)),
                  QUEUED(0, queue, send_message(queue, 1, 1, 0))};
  OK(AT(2, remove_set(set)));
  OK(AT(2, remove_queue(queue)));
  for (int i = 0; i < 3; i++) FAILS(join(tasks[i]), EIDRM);
  FAILS(SEMOP(set, {0, 1}), EINVAL);
  FAILS(receive_type(queue, 0, 0), EINVAL);
  FAILS(remove_set(set), EINVAL);
}

CASE(keys, usage_totals) {
  struct seminfo sets[2];
  struct msginfo queues[2];
  struct shm_info segments[2];
  for (int i = 0; i < 2; i++) {
    OK(semctl(0, 0, SEM_INFO, &sets[i]));
    OK(msgctl(0, MSG_INFO, (struct msqid_ds*)&queues[i]));
    OK(shmctl(0, SHM_INFO, (struct shmid_ds*)&segments[i]));
    new_set(5);
    new_segment(2 * PAGE + 1);
    OK(send_message(new_queue(), 1, 10, 0));
    meet();
  }
  EQ(sets[1].semusz - sets[0].semusz, 1);
  EQ(sets[1].semaem - sets[0].semaem, 5);
  EQ(queues[1].msgpool - queues[0].msgpool, 1);
  EQ(queues[1].msgmap - queues[0].msgmap, kParties);
  EQ(queues[1].msgtql - queues[0].msgtql, 10 * kParties);
  EQ(segments[1].used_ids - segments[0].used_ids, 1);
  EQ(segments[1].shm_tot - segments[0].shm_tot, 3);
}

typedef union {
  struct semid_ds set;
  struct msqid_ds queue;
  struct shmid_ds segment;
} Buffer;

static int control_set(int id, int command, void* buffer) { return semctl(id, 0, command, buffer); }
static int control_queue(int id, int command, void* buffer) { return msgctl(id, command, buffer); }
static int control_segment(int id, int command, void* buffer) { return shmctl(id, command, buffer); }
static int make_set(void) { return get_set(IPC_PRIVATE, 1, 0600); }
static int make_queue(void) { return get_queue(IPC_PRIVATE, 0600); }
static int make_segment(void) { return get_segment(IPC_PRIVATE, 1, 0600); }

typedef struct {
  int (*make)(void);
  int (*control)(int id, int command, void* buffer);
  int info, stat, stat_any;
} Kind;

static const Kind kKinds[] = {{make_set, control_set, SEM_INFO, SEM_STAT, SEM_STAT_ANY},
                              {make_queue, control_queue, MSG_INFO, MSG_STAT, MSG_STAT_ANY},
                              {make_segment, control_segment, SHM_INFO, SHM_STAT, SHM_STAT_ANY}};
#define EACH_KIND(kind) for (const Kind*(kind) = kKinds; (kind) < kKinds + 3; (kind)++)

CASE(keys, stat_finds_every_object) {
  enum { kCount = 9 };
  Buffer buffer;
  EACH_KIND(kind) {
    int ids[kCount], found[kCount] = {0};
    for (int i = 0; i < kCount; i++) ids[i] = OK(AT(i % kParties, kind->make()));
    int highest = OK(kind->control(0, kind->info, &buffer));
    EQ(kind->control(0, IPC_INFO, &buffer), highest);
    for (int slot = 0; slot <= highest; slot++) {
      int id = kind->control(slot, kind->stat, &buffer);
      if (id < 0) FAILS(id, EINVAL);
      for (int i = 0; i < kCount; i++) found[i] += ids[i] == id;
    }
    for (int i = 0; i < kCount; i++) EQ(found[i], 1);
  }
}

CASE(keys, stat_accepts_an_id) {
  Buffer buffer;
  EACH_KIND(kind) {
    int id = OK(AT(0, kind->make()));
    EQ(kind->control(id, kind->stat, &buffer), id);
    FAILS(AS(1, kAlice, kind->control(id, kind->stat, &buffer)), EACCES);
    EQ(AS(2, kAlice, kind->control(id, kind->stat_any, &buffer)), id);
  }
}

CASE(keys, bad_commands) {
  enum { kIpc64 = 0x100 };
  Buffer buffer;
  EACH_KIND(kind) {
    int id = OK(AT(0, kind->make()));
    FAILS(kind->control(id, 99, &buffer), EINVAL);
    FAILS(kind->control(id, -1, &buffer), EINVAL);
    FAILS(kind->control(id, IPC_STAT | kIpc64, &buffer), EINVAL);
    FAILS(kind->control(-1, IPC_INFO, &buffer), EINVAL);
  }
}

CASE(keys, bad_pointers) {
  EACH_KIND(kind) {
    int id = OK(AT(0, kind->make()));
    FAILS(kind->control(id, IPC_STAT, BAD_POINTER), EFAULT);
    FAILS(kind->control(id, IPC_STAT, (void*)kKinds), EFAULT);
    FAILS(kind->control(id, IPC_SET, NULL), EFAULT);
    FAILS(kind->control(0, IPC_INFO, BAD_POINTER), EFAULT);
    OK(AT(1, kind->control(id, IPC_RMID, BAD_POINTER)));
    FAILS(kind->control(id, IPC_SET, BAD_POINTER), EFAULT);
    FAILS(kind->control(id, IPC_STAT, BAD_POINTER), EINVAL);
  }
  int set = new_set(1);
  OK(AT(1, semctl(set, -5, IPC_RMID)));
}

CASE(keys, unknown_flags_are_ignored) {
  int set = OK(get_set(key(0), 1, kCreate | 0x1000000)), queue = OK(get_queue(key(0), kCreate | 0x1000000));
  EQ(stat_set(set).sem_perm.mode, 0666);
  OK(SEMOP(set, {0, 1, 0x4}));
  OK(send_message(queue, 1, 1, 0x1000000));
  EQ(receive_type(queue, 0, 0x1000000), 1);
}

CASE(keys, success_leaves_errno) {
  errno = EDOM;
  int set = OK(get_set(key(0), 1, kCreate)), queue = OK(get_queue(key(0), kCreate));
  OK(SEMOP(set, {0, 1, SEM_UNDO}));
  OK(value(set, 0));
  OK(send_message(queue, 1, 1, 0));
  OK(receive_type(queue, 0, 0));
  OK(shmdt(attach(OK(get_segment(key(0), 1, kCreate)), 0)));
  EQ(errno, EDOM);
}

CASE(keys, highest_slot_of_an_empty_table) {
  struct msginfo usage;
  dead_queue();
  int highest = OK(msgctl(0, MSG_INFO, (struct msqid_ds*)&usage));
  if (usage.msgpool > 0) skip("other queues exist");
  EQ(highest, 0);
}
