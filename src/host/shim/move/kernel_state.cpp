#include "shim/move/kernel_state.h"

#include <asm/prctl.h>
#include <dirent.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/time.h>
#include <sys/wait.h>

#include <algorithm>
#include <span>

#include "abi/own_area.h"
#include "shim/loader/loaded_object.h"
#include "shim/process/process.h"

namespace keyspan::shim {
namespace {

constexpr uint32_t kSequenceSignature = 0x53053053;  // glibc's
constexpr uint32_t kSmallestSequenceArea = 32;
constexpr int kUnregisterSequences = 1;
constexpr int kGetDenyWriteExecute = 66;  // PR_GET_MDWE

// For the mover, the stand-in and the shim in each.
constexpr rlim_t kSpareDescriptors = 16;

int64_t processor_time() {
  timespec time{};
  raw(SYS_clock_gettime, CLOCK_PROCESS_CPUTIME_ID, &time);
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

bool has_children() {
  siginfo_t child{};
  return marked(SYS_waitid, P_ALL, 0, &child, WEXITED | WNOHANG | WNOWAIT | __WALL, nullptr) == 0;
}

bool has_timer(int kind) {
  itimerval timer{};
  raw(SYS_getitimer, kind, &timer);
  return timerisset(&timer.it_value);
}

// The kernel gives AMX's registers only to a process that has asked for them.
bool has_tile_registers() {
  constexpr int kGetPermitted = 0x1022;  // ARCH_GET_XCOMP_PERM
  constexpr uint64_t kTileData = 1 << 18;
  uint64_t permitted = 0;
  raw(SYS_arch_prctl, kGetPermitted, &permitted);
  return (permitted & kTileData) != 0;
}

}  // namespace

const char* KernelState::save() {
  if (has_children()) return "it has children already";
  if (has_timer(ITIMER_REAL) || has_timer(ITIMER_VIRTUAL) || has_timer(ITIMER_PROF))
    return "it has a timer running";
  if (has_tile_registers()) return "it has asked for AMX";
  if (raw(SYS_prctl, PR_GET_DUMPABLE) != 1) return "it has changed its ids, or has hidden its memory";
  if (raw(SYS_prctl, PR_GET_SECUREBITS) != 0 || raw(SYS_prctl, kGetDenyWriteExecute) > 0)
    return "it has secure bits, or may not make code";
  __user_cap_header_struct thread{_LINUX_CAPABILITY_VERSION_3};
  raw(SYS_capget, &thread, capabilities_);
  asm volatile("fxsave64 %0" : "=m"(floating_point_));
  for (int signal = 1; signal < NSIG; ++signal) actions_[signal] = SignalAction::of(signal);
  raw(SYS_sigaltstack, nullptr, &signal_stack_);
  signal_stack_.ss_flags &= ~SS_ONSTACK;
  if (raw(SYS_prctl, PR_GET_TID_ADDRESS, &tid_word_) != 0)
    return "the kernel lacks CONFIG_CHECKPOINT_RESTORE";
  raw(SYS_arch_prctl, ARCH_GET_GS, &gs_base_);
  raw(SYS_prctl, PR_GET_NAME, name_);
  timer_slack_ = raw(SYS_prctl, PR_GET_TIMERSLACK);
  refuses_huge_pages_ = raw(SYS_prctl, PR_GET_THP_DISABLE);
  processor_time_ = processor_time();
  if (const char* obstacle = save_robust_list()) return obstacle;
  if (const char* obstacle = save_restartable_sequences()) return obstacle;
  return save_descriptors();
}

// The entries in the shim's own area are exit words, which stay behind.
const char* KernelState::save_robust_list() {
  size_t size = 0;
  marked(SYS_get_robust_list, 0, &robust_list_, &size);
  if (robust_list_ == nullptr) return nullptr;
  const robust_list* link = robust_list_->list.next;
  while (link != &robust_list_->list && is_in_own_area(reinterpret_cast<uintptr_t>(link))) link = link->next;
  return link == &robust_list_->list && robust_list_->list_op_pending == nullptr ? nullptr
                                                                                 : "it holds a robust mutex";
}

// The kernel tells only whether a guess at the registered area is right.
const char* KernelState::save_restartable_sequences() {
  const auto* offset =
      static_cast<const long*>(LoadedObject::find("__rseq_offset", LoadedObject::Among::All));
  const auto* size =
      static_cast<const uint32_t*>(LoadedObject::find("__rseq_size", LoadedObject::Among::All));
  alignas(kSmallestSequenceArea) char trial[kSmallestSequenceArea] = {};
  const long result = raw(SYS_rseq, trial, sizeof(trial), 0, kSequenceSignature);
  if (result == 0) raw(SYS_rseq, trial, sizeof(trial), kUnregisterSequences, kSequenceSignature);
  if (result == 0 || result == -ENOSYS) return nullptr;
  if (offset != nullptr && size != nullptr) {
    asm("mov %%fs:0, %0" : "=r"(sequences_));
    sequences_ += *offset;
    sequences_size_ = std::max(*size, kSmallestSequenceArea);
    if (raw(SYS_rseq, sequences_, sequences_size_, 0, kSequenceSignature) == -EBUSY) return nullptr;
  }
  return "it has restartable sequences that are not libc's";
}

const char* KernelState::save_descriptors() {
  const long folder = marked(SYS_open, "/proc/self/fd", O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (failed(folder)) return "its descriptors cannot be listed";
  rlim_t count = 0;
  alignas(dirent64) char entries[4096];
  for (long size = 0; (size = marked(SYS_getdents64, folder, entries, sizeof(entries))) > 0;) {
    for (long offset = 0; offset < size;) {
      const auto* entry = reinterpret_cast<const dirent64*>(entries + offset);
      offset += entry->d_reclen;
      const int number = pid_named(entry->d_name);  // also 0 for "0"
      if (entry->d_type != DT_LNK || number == folder) continue;
      if (++count <= std::size(closing_) && marked(SYS_fcntl, number, F_GETFD) == FD_CLOEXEC)
        closing_[closing_count_++] = number;
    }
  }
  raw(SYS_close, folder);
  rlimit limit{};
  marked(SYS_prlimit64, 0, RLIMIT_NOFILE, nullptr, &limit);
  return count <= std::size(closing_) && count + kSpareDescriptors <= limit.rlim_cur
             ? nullptr
             : "it has too many files open";
}

void KernelState::set_close_on_exec(bool closes) const {
  for (const int number : std::span(closing_, closing_count_))
    marked(SYS_fcntl, number, F_SETFD, closes ? FD_CLOEXEC : 0);
}

const char* KernelState::restore() {
  asm volatile("fxrstor64 %0" ::"m"(floating_point_)
               : "xmm0", "xmm1", "xmm2", "xmm3", "xmm4", "xmm5", "xmm6", "xmm7", "xmm8", "xmm9", "xmm10",
                 "xmm11", "xmm12", "xmm13", "xmm14", "xmm15");
  for (int signal = 1; signal < NSIG; ++signal)
    raw(SYS_rt_sigaction, signal, &actions_[signal], nullptr, sizeof(SignalSet));
  raw(SYS_set_tid_address, tid_word_);
  raw(SYS_prctl, PR_SET_NAME, name_);
  raw(SYS_prctl, PR_SET_TIMERSLACK, timer_slack_);
  raw(SYS_prctl, PR_SET_THP_DISABLE, refuses_huge_pages_ & 1, refuses_huge_pages_ & ~1L);
  set_close_on_exec(true);
  if (robust_list_ != nullptr) robust_list_->list.next = &robust_list_->list;
  __user_cap_header_struct thread{_LINUX_CAPABILITY_VERSION_3};
  const bool is_whole =
      raw(SYS_capset, &thread, capabilities_) == 0 && raw(SYS_sigaltstack, &signal_stack_, nullptr) == 0 &&
      raw(SYS_arch_prctl, ARCH_SET_GS, gs_base_) == 0 &&
      marked(SYS_set_robust_list, robust_list_, sizeof(*robust_list_)) == 0 &&
      (sequences_ == nullptr || raw(SYS_rseq, sequences_, sequences_size_, 0, kSequenceSignature) == 0);
  return is_whole ? nullptr : "the kernel refuses a part of its state";
}

void KernelState::catch_up_processor_time() const {
  while (processor_time() < processor_time_) continue;
}

}  // namespace keyspan::shim
