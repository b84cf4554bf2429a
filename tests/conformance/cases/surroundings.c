// Calls around System V's that its users lean on: ftok, signals to other processes, and clone's relatives.
#include <fcntl.h>
#include <grp.h>
#include <libgen.h>
#include <pthread.h>
#include <sched.h>
#include <stdio.h>
#include <sys/mount.h>
#include <sys/stat.h>

#include "harness/ipc.h"

// Gives this party a fresh file system at /mnt, and makes the first file there.
static void make_private_file(const char* path) {
  OK(unshare(CLONE_NEWNS));
  OK(mount(NULL, "/", NULL, MS_REC | MS_PRIVATE, NULL));
  OK(mount("none", "/mnt", "tmpfs", 0, NULL));
  OK(close(OK(creat(path, 0600))));
}

CASE(ftok, one_inode_number_on_three_file_systems) {
  const char* path = (const char*[]){"/mnt/a", "/mnt/b", "/mnt/c"}[me];
  for (int party = 0; party < kParties; party++) ON(party) make_private_file(path);
  struct stat file;
  OK(stat(path, &file));
  EQ(AT(0, file.st_ino), file.st_ino);
  const key_t mine = OK(ftok(path, 1));
  for (int party = 0; party < kParties; party++) EQ(AT(party, mine) == mine, party == me);
  EQ(ftok(path, 2), mine + (1 << 24));
}

CASE(ftok, links_and_new_names) {
  make_private_file("/mnt/first");
  const key_t mine = OK(ftok("/mnt/first", 1));
  OK(link("/mnt/first", "/mnt/hard"));
  OK(symlink("first", "/mnt/soft"));
  CHECK(ftok("/mnt/hard", 1) == mine && ftok("/mnt/soft", 1) == mine);
  OK(rename("/mnt/first", "/mnt/second"));
  OK(close(OK(creat("/mnt/first", 0600))));
  OK(chdir("/mnt"));
  CHECK(ftok("second", 1) == mine && ftok("first", 1) != mine);
}

static int exec_bystander(const char* linking, const char* action, int argument) {
  char folder[PATH_MAX], path[PATH_MAX + 32], number[16];
  snprintf(folder, sizeof folder, "%s", own_path());
  snprintf(path, sizeof path, "%s/bystander-%s", dirname(folder), linking);
  snprintf(number, sizeof number, "%d", argument);
  return execl(path, path, action, number, NULL);
}

static const char* const kLinkings[] = {"static", "static-pie"};

CASE(bystander, kills) {
  for (int i = 0; i < 2; i++) {
    Task victim = HOLDER(0, 0);
    EQ(reap(SPAWN(1, exec_bystander(kLinkings[i], "kill", victim.pid))), 0);
    EQ(reap(victim), SIGTERM);
  }
}

// Becomes a bystander whose child holds every one of the sets.
static int reap_holder(const char* linking, const int* sets, int count, int report) {
  int ready[2];
  OK(pipe(ready));
  const pid_t child = OK(fork());
  if (child == 0) {
    for (int i = 0; i < count; i++) OK(SEMOP(sets[i], {0, 1, SEM_UNDO}));
    OK(write(ready[1], "", 1));
    for (;;) pause();
  }
  OK(read(ready[0], &(char){0}, 1));
  OK(dup2(report, STDOUT_FILENO));
  return exec_bystander(linking, "wait", child);
}

// The news of the death reaches the other parties by no route of System V's.
CASE(bystander, waits_for_undo) {
  enum { kSets = 100 };
  int sets[kSets], report[2];
  for (int i = 0; i < kSets; i++) sets[i] = new_set(1);
  OK(pipe(report));
  for (int round = 0; round < 60; round++) {
    Task parent = SPAWN(1, reap_holder(kLinkings[round % 2], sets, kSets, report[1]));
    EQ(AT(1, read(report[0], &(char){0}, 1)), 1);
    if (me != 1) EQ(value(sets[kSets - 1 - round], 0), 0);
    EQ(reap(parent), 0);
  }
}

static int lead_group_of_two(int set) {
  OK(setpgid(0, 0));
  OK(fork());
  return SEMOP(set, {0, -1});
}

CASE(groups, kill_reaches_every_member) {
  int set = new_set(1);
  Task leader = SPAWN(0, lead_group_of_two(set));
  AWAIT(sleepers(set) == 2);
  OK(kill(-leader.pid, 0));
  meet();
  OK(AT(1, killpg(leader.pid, SIGKILL)));
  EQ(reap(leader), SIGKILL);
  AWAIT(sleepers(set) == 0);
}

CASE(groups, a_stopped_sleeper_is_not_counted) {
  int set = new_set(1);
  Task leader = SPAWN(0, lead_group_of_two(set));
  AWAIT(sleepers(set) == 2);
  meet();
  OK(AT(0, kill(-leader.pid, SIGSTOP)));
  AWAIT(sleepers(set) == 0);
  meet();
  OK(AT(0, kill(-leader.pid, SIGKILL)));
  EQ(reap(leader), SIGKILL);
}

// Returns non-null if it has posted on an undo list of its own, and given that list up.
static void* post_apart(void* set) {
  if (unshare(CLONE_SYSVSEM) != 0) return NULL;
  OK(SEMOP(*(int*)set, {0, 1, SEM_UNDO}));
  OK(unshare(CLONE_SYSVSEM));
  return set;
}

CASE(works_or_refused, a_thread_leaves_the_undo_list) {
  int set = new_set(1);
  pthread_t thread;
  EQ(pthread_create(&thread, NULL, post_apart, &set), 0);
  EQ(pthread_join(thread, NULL), 0);
  meet();
  EQ(value(set, 0), 0);
}

static int post_with_undo(void* set) { return SEMOP(*(int*)set, {0, 1, SEM_UNDO}); }

CASE(works_or_refused, a_thread_is_born_with_its_own_undo_list) {
  static _Alignas(16) char stack[256 * 1024];
  int set = new_set(1);
  ON(1) {
    const pid_t thread =
        OK(clone(post_with_undo, stack + sizeof stack, CLONE_VM | CLONE_SIGHAND | CLONE_THREAD, &set));
    // It shares this thread's variables, so this one keeps out of the C library's System V calls.
    AWAIT(tgkill(getpid(), thread, 0) != 0);
  }
  EQ(value(set, 0), 0);
}

static int look_from_new_namespace(key_t name) {
  OK(unshare(CLONE_NEWIPC));
  _exit(semget(name, 0, 0) >= 0);
}

CASE(works_or_refused, a_new_ipc_namespace_is_empty) {
  OK(AT(0, get_set(key(0), 1, kCreate)));
  const int status = reap(SPAWN(1, look_from_new_namespace(key(0))));
  CHECK(WIFEXITED(status) && (WEXITSTATUS(status) == 0 || WEXITSTATUS(status) == 125));
}

static void write_file(const char* path, const char* text) {
  const int file = OK(open(path, O_WRONLY));
  EQ(write(file, text, strlen(text)), strlen(text));
  OK(close(file));
}

// Knows the machine's root as user 7 and group 8, and nobody else.
static int own_from_user_namespace(int roots, int bobs) {
  if (unshare(CLONE_NEWUSER) != 0) return 1;
  write_file("/proc/self/setgroups", "deny");
  write_file("/proc/self/uid_map", "7 0 1");
  write_file("/proc/self/gid_map", "8 0 1");
  struct msqid_ds status = stat_queue(roots);
  CHECK(status.msg_perm.uid == 7 && status.msg_perm.cuid == 7 && status.msg_perm.gid == 8);
  EQ(stat_queue(bobs).msg_perm.uid, 65534);
  OK(msgctl(roots, IPC_SET, &status));
  status.msg_perm.uid = kBob;
  FAILS(msgctl(roots, IPC_SET, &status), EINVAL);
  return 0;
}

CASE(credentials, a_user_namespace_has_its_own_ids) {
  int roots = new_queue(), bobs = OK(AS(0, kBob, get_queue(IPC_PRIVATE, kCreate)));
  if (join(SPAWN(1, own_from_user_namespace(roots, bobs))) != 0) skip("this machine has no user namespaces");
  CHECK(stat_queue(roots).msg_perm.uid == 0 && stat_queue(roots).msg_perm.gid == 0);
}

static long read_with_many_groups(int set, gid_t last) {
  gid_t groups[300];
  for (int i = 0; i < 300; i++) groups[i] = i < 299 ? 1000U + i : last;
  OK(setgroups(300, groups));
  act_as(kAlice, kAlice);
  return back_to_root(semctl(set, 0, GETVAL));
}

CASE(credentials, one_of_many_groups_changes) {
  int set = OK(AS(0, kBob, get_set(IPC_PRIVATE, 1, 0660)));
  OK(read_with_many_groups(set, kBob));
  FAILS(read_with_many_groups(set, kCarol), EACCES);
}
