#pragma once

// For arguments that libc passes on unread, so that a bad one gives EFAULT and not a crash. A look takes a
// system call, for which a program's own seccomp filter might kill it. There only a null string is bad.

namespace keyspan::shim {

bool is_bad_string(const char* text);

// For a list of strings that ends in null, or is null.
bool is_bad_list(char* const* words);

bool may_have_own_filter();
void note_own_filter();

// Call before a prctl or seccomp call, with its first argument.
void note_possible_filter(long number, long operation);

}  // namespace keyspan::shim
