#include "transport/resend_time_out.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>
#include <utility>

namespace keyspan::transport {
namespace {

constexpr uint32_t kWritesPerLook = 16;
constexpr int kShortLooks = 32;

// TCP_RTO_MIN_US. A kernel before 6.15 refuses it.
constexpr int kRtoMinOption = 45;

void set_least_time_out(int socket, int microseconds) {
  setsockopt(socket, IPPROTO_TCP, kRtoMinOption, &microseconds, sizeof(microseconds));
}

}  // namespace

void ResendTimeOut::before_write(int socket) {
  if (++writes_ % kWritesPerLook != 0) return;
  tcp_info info{};
  socklen_t size = sizeof(info);
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  const uint32_t resends = info.tcpi_total_retrans - std::min(info.tcpi_total_retrans, info.tcpi_dsack_dups);
  // The peer's word on the latest may be on its way.
  const uint32_t losses = std::min(std::exchange(last_resends_, resends), resends);
  if (losses > losses_) {
    losses_ = losses;
    if (std::exchange(short_looks_left_, kShortLooks) == 0) set_least_time_out(socket, 5'000);
  } else if (short_looks_left_ > 0) {
    if (--short_looks_left_ == 0) set_least_time_out(socket, 200'000);
  }
}

}  // namespace keyspan::transport
