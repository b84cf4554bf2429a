#include "shim/move/trigger.h"

#include <elf.h>
#include <pthread.h>
#include <ucontext.h>

#include <algorithm>
#include <cstdlib>
#include <cstring>

#include "abi/spread_plan.h"
#include "shim/files/forwarded.h"
#include "shim/files/local_output.h"
#include "shim/move/departure.h"
#include "shim/process/process.h"
#include "shim/runtime/bad_pointers.h"
#include "shim/runtime/own_area.h"
#include "shim/runtime/own_code.h"
#include "shim/runtime/spare_stack.h"
#include "shim/signals/due_signals.h"
#include "shim/signals/latches.h"
#include "shim/signals/signals_blocked.h"

// As libc's own, which debuggers and unwinders know by its bytes.
extern "C" [[gnu::visibility("hidden")]] void keyspan_return_from_timer();
asm(R"(
  .pushsection .text
  nop
keyspan_return_from_timer:
  mov $15, %rax
  syscall
  .popsection
)");

namespace keyspan::shim {
namespace {

// libc keeps this signal for itself, so a program can neither block it nor see its action. libc's own handler
// ignores a timer's. The signal's frame has all the registers, and is memory like any other.
constexpr int kTimerSignal = __SIGRTMIN + 1;

constexpr long kPatienceNs = 20'000'000;  // of the child's processor time
constexpr long kRetryNs = 1'000'000;

constinit Master master{};
constinit pid_t candidate = 0;
constinit int timer = -1;
constinit SignalAction former_action;  // of kTimerSignal

void on_timer(int signal, siginfo_t* info, void* context);

bool has_timers_action() {
  return SignalAction::of(kTimerSignal).handler == reinterpret_cast<uintptr_t>(on_timer);
}

void set_action(const SignalAction& action) {
  raw(SYS_rt_sigaction, kTimerSignal, &action, nullptr, sizeof(SignalSet));
}

void set_timer(long nanoseconds) {
  const itimerspec once{.it_value = {0, nanoseconds}};
  raw(SYS_timer_settime, timer, 0, &once, nullptr);
}

// A timer of processor time fires only as its thread goes back to the program, so it ends no sleep. An exec
// deletes it, with its signal.
void start_timer() {
  constexpr uint64_t kHasRestorer = 0x04000000;
  sigevent event{.sigev_signo = kTimerSignal, .sigev_notify = SIGEV_THREAD_ID};
  event._sigev_un._tid = candidate;
  if (raw(SYS_timer_create, CLOCK_THREAD_CPUTIME_ID, &event, &timer) != 0) return;
  if (!has_timers_action()) former_action = SignalAction::of(kTimerSignal);
  set_action({reinterpret_cast<uintptr_t>(on_timer), SA_SIGINFO | SA_RESTART | kHasRestorer,
              reinterpret_cast<uintptr_t>(keyspan_return_from_timer), ~SignalSet{0}});
  set_timer(kPatienceNs);
}

// Among threads the signal may be on its way to another, so the handler stays.
void stop_timer() {
  if (timer < 0) return;
  raw(SYS_timer_delete, timer);
  if (!is_single_threaded() || !has_timers_action()) return;
  const SignalSet only = signal_bit(kTimerSignal);
  const timespec at_once{};
  marked(SYS_rt_sigtimedwait, &only, nullptr, &at_once, sizeof(only));
  set_action(former_action);
}

// A child that libc's fork has not made has these variables too, and one of vfork shares them.
bool try_move() {
  if (raw(SYS_getpid) != candidate || due_move.exchange(nullptr) == nullptr) return false;
  if (may_have_own_filter()) {
    say_stays(master, "it may be in a sandbox");
    return false;
  }
  const int error = errno;
  const SignalsBlocked blocked;
  stop_timer();
  run_on_spare_stack([] { depart(master); });
  review_outputs_afresh();
  errno = error;
  return is_handler_due(blocked.before() | kForProcessorTime);
}

void on_timer(int signal, siginfo_t* info, void* context) {
  pass_latch(pager::kSpareLatch);
  if (info->si_code != SI_TIMER) {
    if (former_action.has_handler())
      return reinterpret_cast<decltype(&on_timer)>(former_action.handler)(signal, info, context);
    set_action(former_action);
    return put_back(*info);
  }
  if (due_move == nullptr) return;
  const greg_t interrupted = static_cast<const ucontext_t*>(context)->uc_mcontext.gregs[REG_RIP];
  touches_own_code(interrupted, 1) && !may_have_own_filter() ? set_timer(kRetryNs) : void(try_move());
}

// Its files may come to be forwarded at any instruction, so it looks out for that from the start.
void start_candidate() {
  const int error = errno;
  candidate = static_cast<pid_t>(raw(SYS_getpid));
  timer = -1;
  due_move = try_move;
  if (may_have_own_filter()) return;
  if (!may_have_forwarded.exchange(true)) divert_libc();
  start_timer();
  errno = error;
}

const char* executed_name() {
  constexpr int kGetAuxv = 0x41555856;  // PR_GET_AUXV
  Elf64_auxv_t vector[64] = {};
  raw(SYS_prctl, kGetAuxv, vector, sizeof(vector), 0, 0);
  const auto* entry = std::ranges::find(vector, uint64_t{AT_EXECFN}, &Elf64_auxv_t::a_type);
  const char* name = entry != std::end(vector) ? reinterpret_cast<const char*>(entry->a_un.a_val) : "";
  for (const char* next = name; *next != 0; ++next) {
    if (*next == '/') name = next + 1;
  }
  return name;
}

// The program may overwrite its first environment, so both texts are copied.
__attribute__((constructor)) void watch_for_children() {
  const char* plan = getenv(spread::kPlanVariable);
  if (plan == nullptr || !spread::names_master(plan, executed_name())) return;
  const char* name = executed_name();
  const long room = map_own(sizeof(spread::kPlanVariable) + std::strlen(plan) + std::strlen(name) + 2,
                            PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS);
  if (failed(room)) return;
  master.plan_variable = reinterpret_cast<char*>(room);
  master.name = stpcpy(stpcpy(stpcpy(master.plan_variable, spread::kPlanVariable), "="), plan) + 1;
  stpcpy(master.name, name);
  pthread_atfork(nullptr, nullptr, start_candidate);
}

}  // namespace
}  // namespace keyspan::shim
