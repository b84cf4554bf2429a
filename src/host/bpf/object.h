#pragma once

#include <memory>
#include <string_view>

struct bpf_object;

// Defines `name`, the bytes of the compiled BPF program name.bpf.o.
#define KS_EMBED_BPF(name)                                                                    \
  asm(".section .rodata\n.balign 8\n" #name "_start: .incbin \"" KEYSPAN_BPF_FOLDER "/" #name \
      ".bpf.o\"\n" #name "_end:\n.previous");                                                 \
  extern "C" const char name##_start[], name##_end[];                                         \
  static const std::string_view name(name##_start, name##_end)

namespace keyspan::bpf {

// BPF programs that have been loaded, and are attached to nothing. Failures throw, with a remedy.
class Object {
 public:
  explicit Object(std::string_view compiled);

  int program(const char* name) const;
  int map(const char* name) const;

  // The variable that the programs keep in the section .data.call, shared with them.
  template <class Call>
  Call* map_call() const {
    return static_cast<Call*>(map_call(sizeof(Call)));
  }

  // For a program of the kind raw_tp.
  static void run(int program);

 private:
  void* map_call(size_t size) const;

  std::unique_ptr<bpf_object, void (*)(bpf_object*)> object_;
};

}  // namespace keyspan::bpf
