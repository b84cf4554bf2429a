// The tables of cases and helper programs, filled before main runs.
#pragma once

typedef struct {
  const char* name;
  void (*body)(void);
  int seconds;
} Case;

// Code that a case runs in a new program image. Its result is the exit status.
typedef int (*Helper)(int argument);

void register_case(Case entry);
void register_helper(const char* name, Helper helper);

// Null past the last case.
const Case* case_at(int index);
// Null for an unknown name.
const Case* find_case(const char* name);
Helper find_helper(const char* name);

// The absolute path of this program.
const char* own_path(void);
