// The language of cases. Three parties, one on each node, run the body of a case in step.
//
// A plain statement runs on all three, so a plain check is made from every node. AT and ON run code on one
// party while the others wait. They, and functions marked "collective", must be reached by all three, so
// they do not nest.
#pragma once

#include <errno.h>
#include <stdbool.h>
#include <sys/types.h>
#include <unistd.h>

#include "harness/registry.h"
#include "harness/wire.h"

#define CASE_WITHIN(topic, name, seconds)                                    \
  static void topic##_##name(void);                                          \
  __attribute__((constructor)) static void register_##topic##_##name(void) { \
    register_case((Case){#topic "." #name, topic##_##name, seconds});        \
  }                                                                          \
  static void topic##_##name(void)

// A limit only ends a hang. On a busy machine a case can take ten times as long as on a quiet one.
#define CASE(topic, name) CASE_WITHIN(topic, name, 120)

#define HELPER(name)                                                                               \
  static int name(int argument);                                                                   \
  __attribute__((constructor)) static void register_##name(void) { register_helper(#name, name); } \
  static int name(int argument)

#define HERE __FILE_NAME__, __LINE__

// Evaluates `call` on one party. All parties get its value and errno.
#define AT(party, call) end_turn(party, begin_turn(party, HERE) ? (long)(call) : 0)
// The same, with `user` as the effective user and group.
#define AS(party, user, call) AT(party, (act_as(user, user), back_to_root((long)(call))))
// Runs the following block on one party.
#define ON(party)                                                                                    \
  for (bool mine_ = begin_turn(party, HERE), once_ = true; once_; once_ = false, end_turn(party, 0)) \
    if (mine_)

#define CHECK(condition) ((condition) ? (void)0 : fail(HERE, "%s is false", #condition))
#define EQ(call, expected) check_equal(HERE, #call, (long)(call), (long)(expected))
// Checks that the result is not negative, and yields it.
#define OK(call) check_success(HERE, #call, (long)(call))
#define FAILS(call, error) check_failure(HERE, #call, (long)(call), error)
// Polls until the condition holds or the case runs out of time.
#define AWAIT(condition) \
  for (mark(HERE); !(condition);) usleep(200)

// This party's number.
extern int me;

// A key that no other run uses. `index` is below 256.
key_t key(int index);

// Collective: waits for all parties.
void meet(void);

_Noreturn void fail(const char* file, int line, const char* format, ...)
    __attribute__((format(printf, 3, 4)));
// For a case that this machine cannot run.
_Noreturn void skip(const char* reason);

// Has the party call `remove(id)` when the case ends, however it ends. Returns `id`.
int remove_later(int (*remove)(int), int id);

void act_as(uid_t user, gid_t group);
// Passes on `value` and errno.
long back_to_root(long value);

// Replaces the process by a HELPER, with an empty environment. `suffix` is "" or "-static".
int exec_helper(const char* suffix, const char* name, int argument);

// For the macros above and for main.
bool begin_turn(int party, const char* file, int line);
long end_turn(int party, long value);
void mark(const char* file, int line);
void check_equal(const char* file, int line, const char* call, long value, long expected);
long check_success(const char* file, int line, const char* call, long value);
void check_failure(const char* file, int line, const char* call, long value, int error);
int run_party(const Case* entry, int index, key_t first_key);
