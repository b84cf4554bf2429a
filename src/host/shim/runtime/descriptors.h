#pragma once

// The shim's descriptors are in the program's table, under numbers that the program takes to be free. So
// dup2 and the closing calls wait until the shim has closed them, and the shim opens none meanwhile.

#include <atomic>

#include "abi/marshal.h"
#include "shim/signals/signals_blocked.h"

namespace keyspan::shim {

struct Gate;

// Must outlive any descriptor that the shim opens for itself. No handler may run meanwhile.
class DescriptorsBorrowed {
 public:
  // Handlers may run while a long loan lasts, and even jump out of it. So no closing call waits for one, and
  // its descriptors need a guard of their own, as a SparedDescriptor has.
  enum class Length { Brief, Long };

  explicit DescriptorsBorrowed(Length length = Length::Brief);
  DescriptorsBorrowed(const DescriptorsBorrowed&) = delete;
  ~DescriptorsBorrowed();

  bool is_shared() const { return gate_ != nullptr; }  // with other threads

  // For a wait that may be long, in a brief loan that has only this descriptor. Closing calls go ahead
  // meanwhile, and leave that one open.
  class Lull {
   public:
    Lull(const DescriptorsBorrowed& loan, int descriptor);
    Lull(const Lull&) = delete;
    ~Lull();

   private:
    Gate* gate_;
    std::atomic<unsigned>* place_ = nullptr;
  };

 private:
  Gate* gate_;
  Length length_;
};

// A descriptor that the shim uses for long, or while handlers may run. Closing calls wait only while it is
// opened and closed, and leave it open in between.
class SparedDescriptor {
 public:
  // `open` returns a descriptor or -errno.
  template <class Open>
  explicit SparedDescriptor(Open open) {
    if (!loan_.is_shared()) {
      descriptor_ = open();
      return;
    }
    const SignalsBlocked blocked;
    const DescriptorsBorrowed opening;
    descriptor_ = open();
    spare();
  }
  SparedDescriptor(const SparedDescriptor&) = delete;
  ~SparedDescriptor();

  long get() const { return descriptor_; }  // or -errno

 private:
  void spare();

  DescriptorsBorrowed loan_{DescriptorsBorrowed::Length::Long};
  long descriptor_;
  std::atomic<unsigned>* place_ = nullptr;
};

// Call before starting a program, which must not take a file that is at descriptor 2 by chance for a chosen
// one.
void judge_standard_error();

// dup2 or dup3. Returns its value or -errno.
long duplicate(const programs::SystemCall& call);

}  // namespace keyspan::shim
