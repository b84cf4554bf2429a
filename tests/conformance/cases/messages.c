// Message queues.
#include <pthread.h>

#include "harness/ipc.h"

// Collective: a queue with one message of each type, sent from the parties in turn. Message i has i bytes.
static int queue_of(const char* types) {
  int queue = new_queue();
  for (int i = 0; types[i]; i++) OK(AT(i % kParties, send_message(queue, types[i] - '0', i, 0)));
  return queue;
}

CASE(messages, send_error_order) {
  int queue = OK(AT(0, get_queue(IPC_PRIVATE, 0600))), dead = dead_queue();
  char* pages = (char*)OK(mmap(NULL, 2 * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  OK(mprotect(pages + PAGE, PAGE, PROT_NONE));
  long* type_only = (long*)(pages + PAGE) - 1;
  FAILS(msgsnd(-1, BAD_POINTER, kMaxText + 1, 0), EFAULT);
  FAILS(msgsnd(queue, type_only, 1, 0), EINVAL);
  *type_only = 1;
  FAILS(msgsnd(queue, type_only, kMaxText + 1, 0), EINVAL);
  FAILS(msgsnd(queue, type_only, -1, 0), EINVAL);
  FAILS(msgsnd(-1, type_only, 1, 0), EINVAL);
  FAILS(msgsnd(dead, type_only, 1, 0), EFAULT);
  FAILS(msgsnd(dead, type_only, 0, 0), EINVAL);
  FAILS(send_message(queue, -1, 1, 0), EINVAL);
  OK(AT(0, set_capacity(queue, 0)));
  FAILS(AS(1, kBob, send_message(queue, 1, 0, IPC_NOWAIT)), EACCES);
  FAILS(send_message(queue, 1, 0, IPC_NOWAIT), EAGAIN);
}

CASE(messages, status) {
  int queue = new_queue();
  struct msqid_ds status = stat_queue(queue);
  CHECK(status.msg_qbytes == kQueueBytes && !status.msg_stime && !status.msg_lspid &&
        recent(status.msg_ctime));
  pid_t sender = AT(1, (OK(send_message(queue, 1, kMaxText, 0)), getpid()));
  status = stat_queue(queue);
  CHECK(status.msg_qnum == 1 && status.__msg_cbytes == kMaxText && status.msg_lspid == sender);
  CHECK(recent(status.msg_stime) && !status.msg_rtime && !status.msg_lrpid);
  EQ(AT(2, receive(queue, 0, kMaxText, 0)), kMaxText);
  status = stat_queue(queue);
  CHECK(!status.msg_qnum && !status.__msg_cbytes && recent(status.msg_rtime));
  EQ(status.msg_lrpid, AT(2, getpid()));
}

CASE(messages, full_by_bytes_or_count) {
  int queue = new_queue();
  OK(AT(0, set_capacity(queue, 3)));
  OK(AT(1, send_message(queue, 1, 3, 0)));
  FAILS(send_message(queue, 1, 1, IPC_NOWAIT), EAGAIN);
  for (int i = 0; i < 2; i++) OK(AT(2, send_message(queue, 1, 0, 0)));
  FAILS(send_message(queue, 1, 0, IPC_NOWAIT), EAGAIN);
}

CASE(messages, oversized_blocks_until_ipc_set) {
  int queue = new_queue();
  OK(AT(0, set_capacity(queue, 10)));
  Task sender = QUEUED(1, queue, send_message(queue, 1, 11, 0));
  OK(AT(2, set_capacity(queue, 11)));
  EQ(join(sender), 0);
  EQ(stat_queue(queue).msg_qnum, 1);
}

CASE(messages, room_is_checked_before_handoff) {
  int queue = queue_of("1");
  OK(AT(0, set_capacity(queue, 1)));
  Task receiver = QUEUED(1, queue, receive_type(queue, 2, 0));
  FAILS(send_message(queue, 2, 0, IPC_NOWAIT), EAGAIN);
  Task sender = QUEUED(2, queue, send_message(queue, 2, 0, 0));
  EQ(AT(0, receive_type(queue, 1, 0)), 1);
  EQ(join(sender), 0);
  EQ(join(receiver), 2);
}

CASE(messages, selection) {
  int queue = queue_of("5342326789");
  FAILS(receive_type(queue, 1, IPC_NOWAIT), ENOMSG);
  FAILS(receive_type(queue, -1, IPC_NOWAIT), ENOMSG);
  EQ(AT(0, receive(queue, 3, 99, 0)), 1);
  EQ(AT(1, receive(queue, 5, 99, MSG_EXCEPT)), 2);
  EQ(AT(2, receive(queue, -5, 99, 0)), 3);
  EQ(AT(0, receive(queue, -2, 99, MSG_EXCEPT)), 5);
  EQ(AT(1, receive(queue, LONG_MIN, 99, 0)), 4);
  EQ(AT(2, receive(queue, 0, 99, MSG_EXCEPT)), 0);
  EQ(AT(0, receive(queue, 0, 99, 0)), 6);
  OK(AT(1, send_message(queue, LONG_MAX, 1, 0)));
  EQ(AT(2, receive_type(queue, LONG_MAX, 0)), LONG_MAX);
}

CASE(messages, buffer_sizes) {
  int queue = new_queue();
  OK(AT(0, send_message(queue, 1, 10, 0)));
  OK(AT(0, send_message(queue, 1, 2, 0)));
  FAILS(receive(queue, 0, 9, 0), E2BIG);
  FAILS(receive(queue, 0, -1, 0), EINVAL);
  memset(&received, 'x', sizeof received);
  EQ(AT(1, receive(queue, 0, 4, MSG_NOERROR)), 4);
  EQ(AT(2, receive(queue, 0, LONG_MAX, 0)), 2);
  EQ(received.text[me == 1 ? 4 : 2], 'x');
  EQ(stat_queue(queue).__msg_cbytes, 0);
}

CASE(messages, handoff_to_longest_waiting) {
  int queue = new_queue();
  Task other_type = QUEUED(0, queue, receive(queue, 2, 99, 0));
  Task too_small = QUEUED(2, queue, receive(queue, 0, 1, 0));
  Task first = QUEUED(1, queue, receive(queue, -1, 99, 0));
  Task second = QUEUED(2, queue, receive(queue, 1, 99, 0));
  ON(0) {
    OK(send_message(queue, 1, 5, 0));
    EQ(stat_queue(queue).msg_qnum, 0);
    OK(send_message(queue, 1, 6, 0));
    FAILS(receive_type(queue, 0, IPC_NOWAIT), ENOMSG);
    OK(send_message(queue, 2, 7, 0));
  }
  FAILS(join(too_small), E2BIG);
  EQ(join(first), 5);
  EQ(join(second), 6);
  EQ(join(other_type), 7);
}

CASE(messages, bad_buffer_loses_the_message) {
  int queue = queue_of("1");
  FAILS(msgrcv(queue, BAD_POINTER, 9, 2, IPC_NOWAIT), ENOMSG);
  FAILS(AT(1, msgrcv(queue, BAD_POINTER, 9, 1, 0)), EFAULT);
  EQ(stat_queue(queue).msg_qnum, 0);
}

CASE(messages, small_senders_overtake) {
  int queue = new_queue();
  OK(AT(0, set_capacity(queue, 10)));
  for (int i = 0; i < 2; i++) OK(AT(0, send_message(queue, 1, 5, 0)));
  Task big = QUEUED(1, queue, send_message(queue, 2, 10, 0));
  Task small = QUEUED(2, queue, send_message(queue, 3, 5, 0));
  EQ(AT(0, receive_type(queue, 0, 0)), 1);
  EQ(join(small), 0);
  EQ(AT(0, receive_type(queue, 0, 0)), 1);
  EQ(AT(0, receive_type(queue, 0, 0)), 3);
  EQ(join(big), 0);
}

CASE(messages, capacity_limits) {
  int queue = OK(AS(0, kAlice, get_queue(IPC_PRIVATE, 0600)));
  FAILS(AS(1, kAlice, set_capacity(queue, kQueueBytes + 1)), EPERM);
  OK(AS(1, kAlice, set_capacity(queue, (1UL << 32) + 5)));
  EQ(stat_queue(queue).msg_qbytes, 5);
}

CASE(messages, copy) {
  enum { kCopy = MSG_COPY | IPC_NOWAIT };
  int queue = queue_of("789");
  EQ(receive_type(queue, 0, kCopy), 7);
  EQ(receive_type(queue, 2, kCopy), 9);
  FAILS(receive_type(queue, 3, kCopy), ENOMSG);
  FAILS(receive_type(queue, 0, MSG_COPY), EINVAL);
  FAILS(receive_type(queue, 0, kCopy | MSG_EXCEPT), EINVAL);
  FAILS(receive(queue, 2, 1, kCopy), E2BIG);
  FAILS(receive(queue, 2, 1, kCopy | MSG_NOERROR), EINVAL);
  struct msqid_ds status = stat_queue(queue);
  CHECK(status.msg_qnum == 3 && !status.msg_lrpid && !status.msg_rtime);
}

static void* receive_and_return_tid(void* queue) {
  OK(receive_type((int)(long)queue, 0, 0));
  return (void*)(long)gettid();
}

static long receive_in_thread(long queue) {
  pthread_t thread;
  void* tid;
  EQ(pthread_create(&thread, NULL, receive_and_return_tid, (void*)queue), 0);
  EQ(pthread_join(thread, &tid), 0);
  return (long)tid;
}

CASE(messages, lrpid_is_a_thread_id_after_handoff) {
  int queue = queue_of("1");
  Task task = SPAWN(1, receive_in_thread(queue));
  OK(join(task));
  EQ(stat_queue(queue).msg_lrpid, task.pid);
  task = QUEUED(1, queue, receive_in_thread(queue));
  OK(AT(2, send_message(queue, 1, 0, 0)));
  long tid = join(task);
  EQ(stat_queue(queue).msg_lrpid, tid);
}

CASE(messages, each_senders_order_is_kept) {
  enum { kCount = 500 };
  int queue = new_queue();
  OK(AT(0, set_capacity(queue, 1000)));
  size_t next[kParties] = {0};
  for (int i = 0; me != 0 && i < kCount; i++) OK(send_message(queue, me, i, 0));
  for (int i = 0; me == 0 && i < 2 * kCount; i++) {
    long size = OK(receive(queue, 0, kMaxText, 0));
    EQ(size, next[received.type]++);
  }
}

CASE(messages, copy_examines_the_buffer_first) {
  int empty = new_queue(), dead = dead_queue();
  FAILS(msgrcv(empty, BAD_POINTER, 1, 0, MSG_COPY | IPC_NOWAIT), EFAULT);
  FAILS(msgrcv(dead, BAD_POINTER, 1, 0, MSG_COPY | IPC_NOWAIT), EFAULT);
  FAILS(msgrcv(empty, BAD_POINTER, 0, 0, MSG_COPY | IPC_NOWAIT), ENOMSG);
}
