// libc's ways to make a thread or copy a process. Only fork itself runs the handlers of pthread_atfork.

#include "shim/process/forks.h"

#include <pthread.h>
#include <sched.h>
#include <unistd.h>

#include <cstdarg>
#include <new>
#include <utility>

#include "abi/undo_marks.h"
#include "shim/ipc/seat.h"
#include "shim/memory/segment_door.h"
#include "shim/move/trigger.h"
#include "shim/process/process.h"
#include "shim/runtime/agent.h"
#include "shim/runtime/bad_pointers.h"
#include "shim/runtime/next.h"
#include "shim/runtime/numbered_path.h"
#include "shim/runtime/own_memory.h"
#include "shim/runtime/spare_stack.h"
#include "shim/signals/signals_blocked.h"

namespace keyspan::shim {
namespace {

using Body = int(void*);

KS_NEXT(pthread_create, int(pthread_t*, const pthread_attr_t*, void* (*)(void*), void*))
KS_NEXT(_Fork, pid_t())
KS_NEXT(clone, int(Body*, void*, int, void*, ...))

// One comes with a seat.
void get_exit_word() {
  if (may_have_own_filter()) return;
  const SignalsBlocked blocked;
  take_seat(Need::Optional);
}

__attribute__((constructor)) void inherit_undo() {
  const NumberedPath mark(programs::kUndoMarksPath, static_cast<pid_t>(raw(SYS_getpid)), "");
  if (marked(SYS_access, mark.text, F_OK) == 0) get_exit_word();
}

void inherit() {
  inherit_seat();
  LoadedObject::set_lone_child(may_have_threads());
}

__attribute__((constructor)) void watch_forks() {
  pthread_atfork(
      [] {
        prepare_for_child();
        bequeath_seat();
      },
      [] { ring(pager::Bell::Forked); },
      [] {
        inherit();
        start_forked_child();
      });
}

struct Start {
  Body* body;
  void* argument;
};

// /proc is the node's. In a pid namespace of its own, a process would take the others' seats for dead
// threads'.
bool has_nodes_pids() {
  char name[16];
  const long size = marked(SYS_readlink, "/proc/self", name, sizeof(name));
  return size > 0 && pid_named({name, static_cast<size_t>(size)}) == raw(SYS_getpid);
}

// clone is not told the size of its child's stack. No handler runs on the spare one, since it might not
// return.
void lodge() {
  if (may_have_own_filter()) return;
  const SignalsBlocked blocked;
  run_on_spare_stack([] {
    if (has_nodes_pids()) get_exit_word();
  });
}

// The child finds `start` in its copy of the parent's stack.
int start_child(void* start) {
  note_fork(0);
  return static_cast<Start*>(start)->body(static_cast<Start*>(start)->argument);
}

// The child finds `start` on its own stack.
int start_sharer(void* start) {
  lodge();
  return static_cast<Start*>(start)->body(static_cast<Start*>(start)->argument);
}

[[gnu::used]] void before_vfork() asm("keyspan_before_vfork");
void before_vfork() { prepare_for_child(); }

[[gnu::used]] pid_t after_vfork(long result) asm("keyspan_after_vfork");
pid_t after_vfork(long result) { return to_libc(note_sharing(CLONE_VFORK, result)); }

// An exiting thread does not wait for a page, so the word would keep its value and the joiner would sleep on.
bool allows_exit_word(uintptr_t word) {
  if (!touches_segment(word, 1)) return true;
  warn("a thread with its stack in shared memory is refused: it could not be joined. Use private memory.");
  return false;
}

}  // namespace

bool allows_clone(const programs::SystemCall& call) {
  if (!announces_exit(clone_flags(call))) return true;
  uint64_t word = call.arguments[3];
  constexpr size_t kChildTid = 16;  // in clone3's arguments
  if (call.number == SYS_clone3) OwnMemory().read(call.arguments[0] + kChildTid, &word, sizeof(word));
  return allows_exit_word(word);
}

long note_fork(long result) {
  if (result >= 0) ring(result > 0 ? pager::Bell::Forked : pager::Bell::Settle);
  return result;
}

long note_sharing(uint64_t flags, long result) {
  if ((flags & CLONE_VFORK) != 0) {
    if (result > 0) ring(pager::Bell::Release);
    if (result > 0 && may_have_threads()) ring(pager::Bell::Release);  // that answer may have been another's
  } else if (result == 0 && (is_guarded() || makes_hidden_lodger(flags))) {
    lodge();
  }
  return result;
}

void prepare_for_child() {
  if (may_have_threads() && own_seat() == nullptr && raw(SYS_gettid) != raw(SYS_getpid)) get_exit_word();
}

void start_forked_child() {
  note_fork(0);
  if (is_guarded()) get_exit_word();
}

// glibc keeps the word at the top of the stack.
KS_EXPORT int pthread_create(pthread_t* thread, const pthread_attr_t* attributes, void* (*body)(void*),
                             void* argument) noexcept {
  void* stack = nullptr;
  size_t size = 0;
  if (attributes != nullptr) pthread_attr_getstack(attributes, &stack, &size);
  const uintptr_t top = reinterpret_cast<uintptr_t>(stack) + size;
  if (top != 0 && !allows_exit_word(top - 1)) return EINVAL;
  move_if_due();
  LoadedObject::set_lone_child(false);
  return next_pthread_create.get()(thread, attributes, body, argument);
}

KS_EXPORT pid_t _Fork() noexcept {
  bequeath_seat();
  const pid_t result = next__Fork.get()();
  if (result == 0) inherit();
  return note_fork(result);
}

// The child may overwrite the return address, so a register keeps that.
KS_EXPORT [[gnu::naked]] pid_t vfork() noexcept {
  asm(R"(
    push %rax
    call keyspan_before_vfork
    pop %rax
    pop %rdi
    mov $58, %eax
    syscall
    push %rdi
    mov %rax, %rdi
    jmp keyspan_after_vfork
  )");
}

KS_REPLACE_FOR_LIBC(int, clone, "2.2.5", Body* body, void* stack, int flags, void* argument, ...) {
  va_list rest;
  va_start(rest, argument);
  void* parent_tid = va_arg(rest, void*);  // harmless to read when they were not passed
  void* storage = va_arg(rest, void*);
  void* child_tid = va_arg(rest, void*);
  va_end(rest);
  if (announces_exit(flags) && !allows_exit_word(reinterpret_cast<uintptr_t>(child_tid)))
    return to_libc(-EINVAL);
  if (makes_lodger(flags) && body != nullptr && stack != nullptr &&
      (is_guarded() || makes_hidden_lodger(flags))) {
    stack = argument =
        new (static_cast<Start*>(stack) - 1) Start{std::exchange(body, start_sharer), argument};
  }
  if ((flags & CLONE_VM) != 0 || body == nullptr)
    return note_sharing(flags,
                        next_clone.get()(body, stack, flags, argument, parent_tid, storage, child_tid));
  Start start{body, argument};
  return note_fork(next_clone.get()(start_child, stack, flags, &start, parent_tid, storage, child_tid));
}

}  // namespace keyspan::shim
