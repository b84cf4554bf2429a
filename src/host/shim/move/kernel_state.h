#pragma once

#include <linux/capability.h>
#include <linux/futex.h>

#include <csignal>

#include "abi/forwarded_files.h"
#include "shim/signals/signals_blocked.h"

namespace keyspan::shim {

// What the kernel knows of a moving child, and no runner carries. It starts as zeros. The first two functions
// return why the child must stay, or null.
class KernelState {
 public:
  const char* save();
  const char* restore();

  // For the descriptors that had that flag.
  void set_close_on_exec(bool closes) const;

  // Spins, so that clock() does not go back.
  void catch_up_processor_time() const;

 private:
  const char* save_descriptors();
  const char* save_robust_list();
  const char* save_restartable_sequences();

  alignas(16) char floating_point_[512];
  SignalAction actions_[NSIG];
  stack_t signal_stack_;
  robust_list_head* robust_list_;
  int* tid_word_;
  char* sequences_;  // rseq's area
  uint32_t sequences_size_;
  uint64_t gs_base_;
  __user_cap_data_struct capabilities_[_LINUX_CAPABILITY_U32S_3];
  char name_[16];
  long timer_slack_;
  long refuses_huge_pages_;
  int64_t processor_time_;
  uint32_t closing_count_;
  int closing_[spread::kMostFiles];
};

}  // namespace keyspan::shim
