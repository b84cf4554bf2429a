// Posts its status to a hot page, in the way that WAY names. For each line of its input it makes kRounds
// posts, and checks the page against a private twin that got the same. Usage: memory_poster KEY WAY

#define _GNU_SOURCE
#include <limits.h>
#include <poll.h>
#include <pthread.h>
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/shm.h>
#include <sys/time.h>
#include <unistd.h>

enum { kRounds = 120, kPage = 4096, kRow = 64, kRows = 12, kBoard = 3072 };

// Its result shows what it did to its own memory.
typedef long Post(char* board, long round);

static char text[8192];
static char* guarded;
static volatile long ticks, halves, buffer;
static sigjmp_buf refused;

static char* row_of(char* board, long round) { return board + round % kRows * kRow; }
static const char* word_of(long round) { return text + sizeof(text) - 1 - round * 7 % (kRow - 4); }

static long print(char* board, long round) {
  return snprintf(row_of(board, round), kRow, "shot %ld of %-8.8s %5lx", round * 997, word_of(round), round);
}
static long print_floats(char* board, long round) {
  return sprintf(row_of(board, round), "%.2f%% after %g s", (double)round / 1.7, 1e3 / (double)(round + 1));
}
static long copy_string(char* board, long round) {
  char* row = row_of(board, round);
  row[kRow - 1] = (char)round;
  return stpcpy(row, word_of(round)) - board;
}
static long pad_string(char* board, long round) {
  return strncpy(row_of(board, round), word_of(round), kRow - (size_t)round % 9) - board;
}
static long copy(char* board, long round) {
  return (char*)memcpy(board + round % 50, text + round % 99, 1 + (size_t)(round * round) % 2900) - board;
}
static long fill(char* board, long round) {
  return (char*)memset(board + round % 50, (int)round, 1 + (size_t)(round * round) % 2900) - board;
}
static long fill_a_little(char* board, long round) {
  return (char*)memset(row_of(board, round), (int)round, 1 + (size_t)round % 31) - board;
}

static long tally(char* board, long round) {
  volatile long* row = (long*)board;
  unsigned seed = (unsigned)round;
  ++row[0];
  ++row[2 + rand_r(&seed) % 6];
  row[1] += row[0] + rand_r(&seed);
  return seed;
}

// Its seed is in a frame that returns, so one visit can span the call.
__attribute__((noinline)) static int draw(unsigned seed) { return rand_r(&seed); }

// It starts with a division by a word of the page, and then only loads.
static long consult(char* board, long round) {
  const volatile long* row = (long*)board;
  if (round == 0) ((volatile long*)board)[0] = 7;
  unsigned seed = 0;
  long quotient = round;
  __asm__ volatile("cqo; idivq %2" : "+a"(quotient), "=&d"(seed) : "m"(*(long*)board) : "cc", "memory");
  const long first = row[1 + draw(seed) % 6];
  usleep(100);
  ++((volatile long*)board)[1 + round % 6];
  return quotient + first;
}

// The second store must fault in the thread, and the third must never be made.
static long meet_a_fault(char* board, long round) {
  volatile char* row = row_of(board, round);
  if (sigsetjmp(refused, 1) != 0) return 0;
  row[0] = (char)round;
  row[1] = (char)draw((unsigned)round);
  *(volatile char*)guarded = 1;
  row[2] = 1;
  return -round;
}

// Another process may read the buffer as soon as it sees the second store.
static long publish(char* board, long round) {
  volatile long* row = (long*)board;
  row[0] = round;
  buffer = round;
  row[1] = round;
  return 0;
}

// A sibling keeps adding to the low half of the same private word.
static long share_a_word(char* board, long round) {
  volatile long* row = (long*)board;
  row[0] = round;
  __sync_fetch_and_add(&halves, 1L << 32);
  row[1] = round;
  return 0;
}

static void require(int condition, const char* claim) {
  if (condition) return;
  (void)fprintf(stderr, "expected that %s\n", claim);
  _exit(1);
}

static void* add_to_the_word(void* unused) {
  for (unsigned added = 0; added < UINT_MAX; ++added, usleep(20))
    require((unsigned)__sync_fetch_and_add(&halves, 1) == added, "no addition is lost");
  return unused;
}

static void on_fault(int number) { siglongjmp(refused, number); }
static void on_tick(int number) { ticks += number; }

static Post* post;

static void* serve(void* board) {
  static _Alignas(kPage) char twin[kBoard];
  for (long round = 0; getchar() != EOF; (void)fflush(stdout)) {
    for (int i = 0; i < kRounds; ++i, ++round) {
      usleep(500);
      const long result = post(board, round);
      usleep(500);
      require(result == post(twin, round), "a post has the same result on both");
      if (i % kRows == kRows - 1) require(memcmp(board, twin, kBoard) == 0, "the page is like its twin");
    }
    puts("posted");
  }
  exit(0);
}

int main(int count, char** arguments) {
  require(count == 3, "there is a key and a way");
  char* page = shmat(shmget((key_t)strtol(arguments[1], NULL, 0), kPage, IPC_CREAT | 0600), NULL, 0);
  require(page != MAP_FAILED, "the segment is attached");
  const char* way = arguments[2];
  if (strcmp(way, "heat") == 0) {
    while (poll(&(struct pollfd){.events = POLLIN}, 1, 1) == 0)
      __sync_fetch_and_add((long*)(page + kPage) - 1, 1);
    return 0;
  }
  const struct {
    const char* name;
    Post* post;
  } ways[] = {{"snprintf", print},
              {"sprintf", print_floats},
              {"strcpy", copy_string},
              {"strncpy", pad_string},
              {"memcpy", copy},
              {"memset", fill},
              {"short-memset", fill_a_little},
              {"tally", tally},
              {"signals", tally},
              {"consult", consult},
              {"fault", meet_a_fault},
              {"publish", publish},
              {"threads", share_a_word}};
  for (size_t i = 0; i < sizeof(ways) / sizeof(*ways); ++i) {
    if (strcmp(way, ways[i].name) == 0) post = ways[i].post;
  }
  require(post != NULL, "the way is known");
  for (size_t i = 0; i + 1 < sizeof(text); ++i) text[i] = (char)('a' + i % 23);
  guarded = mmap(NULL, kPage, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (post == meet_a_fault) (void)signal(SIGSEGV, on_fault);
  if (strcmp(way, "signals") == 0) {
    (void)signal(SIGALRM, on_tick);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 1700}, {0, 1700}}, NULL);
  }
  if (post != share_a_word) serve(page);
  pthread_create(&(pthread_t){0}, NULL, add_to_the_word, NULL);
  pthread_create(&(pthread_t){0}, NULL, serve, page);
  pause();
}
