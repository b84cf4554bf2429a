#pragma once

// How the shim reaches the node's agent. Everything here is async-signal-safe and leaves errno alone.

#include <sys/socket.h>

#include <cstddef>
#include <span>

namespace keyspan::shim {

// Writes "keyspan: <text><more>" as one line to standard error, or to the agent's log if there is none.
void warn(const char* text, const char* more = "");

// warn(), then ends the process with status 125.
[[noreturn]] void die(const char* text, const char* more = "");

// Connects a blocking, close-on-exec SOCK_SEQPACKET socket to `name` (such as "pager.sock") in the node's run
// folder. The caller closes it before returning to the program. Returns -errno if the process is short of
// descriptors or memory, and dies with cause and remedy if no agent listens.
int connect_to_agent(const char* name);

// The same, but it returns -errno in every case.
int try_to_connect(const char* name, int type = SOCK_SEQPACKET);

// Of descriptors or memory.
bool is_shortage(long error);

// Sends one packet, with `descriptor` unless it is negative. Returns the size sent, or -errno.
long send_packet(int socket, const void* data, size_t size, int descriptor = -1);

// Receives one packet and up to 4 close-on-exec descriptors; places left over get -1. Returns the packet's
// size, 0 if the agent hung up, or -errno.
long receive_packet(int socket, void* data, size_t size, std::span<int> descriptors = {});

// Makes sure that the agent learns of this process's exit or exec before anyone else can see it. Every call
// does this. A process that holds attachments without having made a call, such as a child of fork, must do it
// itself. Returns 0 or -errno. Nothing else in the shim needs to hear of a fork.
long enroll();

// Closes the socket, unless another thread has done so and a descriptor that it brought has its number.
void hang_up(int socket, std::span<const int> received);

}  // namespace keyspan::shim
