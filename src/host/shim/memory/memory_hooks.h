#pragma once

// MPI libraries hook munmap and its kin, to learn when memory that they have registered with a network card
// goes away. They expect one function of each name, which the program and libc's malloc both call. Here there
// are two, and a hook on either must hear the calls of both. So the shim's passes ordinary calls to libc's,
// until something sets out to patch it. From then on, libc's jumps to the shim's instead.

#include <cstddef>
#include <cstdint>

namespace keyspan::shim {

enum class Hookable : uint8_t { Map, Unmap, Remap, Advise };

// Where to pass a call that is no concern of Keyspan's, or null if it must go straight to the kernel.
void* successor_of(Hookable function);

// The program has made these pages writable.
void expect_patches(uintptr_t start, size_t length);

}  // namespace keyspan::shim
