/* The signal handlers that nearly every old suite has. Like those, they print and exit from the handler. */
#pragma once

#include <sys/types.h>

/* SIGHUP, SIGINT, SIGTERM and the watchdog print a line, call `clean_up` unless it is NULL, and exit. */
void handlers_install(void (*clean_up)(void));
/* Gives the process another hour before its watchdog's alarm. */
void handlers_feed_watchdog(void);
/* Reaps each child as it ends, and calls `on_end` from the handler. */
void handlers_reap(void (*on_end)(pid_t child, int status));
