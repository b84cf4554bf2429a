// Preloaded into sshd (packaging/ssh.service.conf). A statically linked shell would not load hook.c, so a
// session that is to have that hook starts through `keyspan login` at once. Every other execve is left alone.

#include <dlfcn.h>
#include <err.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "restart.h"

static int asks_for_hook(const char* variable) {
  return strncmp(variable, "LD_PRELOAD=", strlen("LD_PRELOAD=")) == 0 &&
         strstr(variable, "/libkeyspan-login.so") != NULL;
}

int execve(const char* program, char* const* arguments, char* const* environment) {
  for (char* const* variable = environment; variable != NULL && *variable != NULL; ++variable) {
    if (!asks_for_hook(*variable)) continue;
    const char* keyspan = find_keyspan();
    if (keyspan != NULL) log_in(keyspan, program, arguments, environment);
    // As in a chroot. To refuse the session could lock an administrator out.
    warn("this session is outside Keyspan, and has the machine's own System V objects: cannot start keyspan");
    break;
  }
  return (int)syscall(SYS_execve, program, arguments, environment);
}

// By this sshd starts a session's rc script, which would otherwise warn of a static shell. The session's own
// environment is another array, and does not get the variable.
FILE* popen(const char* command, const char* mode) {
  setenv("KEYSPAN_SSHD", "1", 1);
  return ((FILE * (*)(const char*, const char*)) dlsym(RTLD_NEXT, "popen"))(command, mode);
}
