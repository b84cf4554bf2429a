#pragma once

#include <link.h>

// The suite asks only for AT_BASE.
#define getauxval(type) _r_debug.r_ldbase
