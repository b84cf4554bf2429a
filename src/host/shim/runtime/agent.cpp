#include "shim/runtime/agent.h"

#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <sys/un.h>

#include <algorithm>
#include <cstring>

#include "abi/entry_protocol.h"
#include "abi/slot.h"
#include "os/standard_error.h"
#include "shim/runtime/descriptors.h"
#include "shim/runtime/kernel.h"
#include "shim/signals/signals_blocked.h"

namespace keyspan::shim {
namespace {

constexpr size_t kMostDescriptors = 4;

iovec part(const char* text) { return {const_cast<char*>(text), std::strlen(text)}; }

sockaddr_un address_of(const char* name) {
  sockaddr_un address{.sun_family = AF_UNIX};
  stpcpy(stpcpy(stpcpy(address.sun_path, warden::kNodeDirectory), "/"), name);
  return address;
}

void send_to_log(std::span<iovec> parts) {
  const SignalsBlocked blocked;
  const DescriptorsBorrowed borrowed;
  const int socket = try_to_connect(programs::kSocketName);
  if (socket < 0) return;
  const msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
  raw(SYS_sendmsg, socket, &message, MSG_DONTWAIT | MSG_NOSIGNAL);
  raw(SYS_close, socket);
}

}  // namespace

void warn(const char* text, const char* more) {
  char name[16] = {};
  iovec line[] = {part("keyspan"), part(": "), part(text), part(more), part("\n")};
  if (os::is_standard_error(STDERR_FILENO, raw<int, int, int>)) {
    raw(SYS_writev, STDERR_FILENO, line, std::size(line));
    return;
  }
  raw(SYS_prctl, PR_GET_NAME, name);
  iovec entry[] = {part(programs::kLogMark), part(name), part(": "), part(text), part(more)};
  send_to_log(entry);
}

void die(const char* text, const char* more) {
  warn(text, more);
  for (;;) raw(SYS_exit_group, 125);
}

int try_to_connect(const char* name, int type) {
  const sockaddr_un address = address_of(name);
  for (;;) {
    const long socket = raw(SYS_socket, AF_UNIX, type | SOCK_CLOEXEC, 0);
    if (failed(socket)) return socket;
    const long result = persist(SYS_connect, socket, &address, sizeof(address));
    if (result == 0) return socket;
    if (result == -EBADF) continue;  // another thread has closed it
    raw(SYS_close, socket);
    return result;
  }
}

bool is_shortage(long error) {
  return error == -ENOMEM || error == -ENOBUFS || error == -EMFILE || error == -ENFILE;
}

int connect_to_agent(const char* name) {
  const int result = try_to_connect(name);
  if (result >= 0 || is_shortage(result)) return result;
  die("no agent answers; check that keyspand is running, and start this program with `keyspan run`. A "
      "container must bind-mount the folder that was tried: ",
      warden::kNodeDirectory);
}

long send_packet(int socket, const void* data, size_t size, int descriptor) {
  iovec packet{const_cast<void*>(data), size};
  msghdr message{.msg_iov = &packet, .msg_iovlen = 1};
  alignas(cmsghdr) char control[CMSG_SPACE(sizeof(int))] = {};
  if (descriptor >= 0) {
    message.msg_control = control;
    message.msg_controllen = sizeof(control);
    cmsghdr* header = CMSG_FIRSTHDR(&message);
    header->cmsg_len = CMSG_LEN(sizeof(int));
    header->cmsg_level = SOL_SOCKET;
    header->cmsg_type = SCM_RIGHTS;
    std::memcpy(CMSG_DATA(header), &descriptor, sizeof(int));
  }
  return persist(SYS_sendmsg, socket, &message, MSG_NOSIGNAL);
}

long receive_packet(int socket, void* data, size_t size, std::span<int> descriptors) {
  std::ranges::fill(descriptors, -1);
  iovec packet{data, size};
  alignas(cmsghdr) char control[CMSG_SPACE(kMostDescriptors * sizeof(int))];
  const msghdr blank{
      .msg_iov = &packet,
      .msg_iovlen = 1,
      .msg_control = control,
      .msg_controllen = CMSG_LEN(std::min(descriptors.size(), kMostDescriptors) * sizeof(int))};
  msghdr message = blank;
  long result = persist(SYS_recvmsg, socket, &message, MSG_CMSG_CLOEXEC);
  // A hang-up can be reported ahead of the answer: if it left the request unread, or if both came after the
  // kernel had found the queue empty. Nothing comes after it, so a second look is sure.
  if (result == -ECONNRESET || result == 0) {
    message = blank;
    result = persist(SYS_recvmsg, socket, &message, MSG_CMSG_CLOEXEC);
  }
  const cmsghdr* header = failed(result) ? nullptr : CMSG_FIRSTHDR(&message);
  if (header != nullptr && header->cmsg_type == SCM_RIGHTS && !descriptors.empty()) {
    std::memcpy(descriptors.data(), CMSG_DATA(header), header->cmsg_len - CMSG_LEN(0));
  }
  return result;
}

void hang_up(int socket, std::span<const int> received) {
  if (std::ranges::count(received, socket) == 0) raw(SYS_close, socket);
}

}  // namespace keyspan::shim
