#pragma once

#include <unistd.h>

#define getrandom(to, size, flags) syscall(318, to, size, flags)
