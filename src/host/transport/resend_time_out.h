#pragma once

#include <cstdint>

namespace keyspan::transport {

// Shortens TCP's least time-out from 200 ms to 5 while a connection loses packets. On one that loses none, a
// queue that suddenly fills would have everything sent several times.
class ResendTimeOut {
 public:
  void before_write(int socket);

 private:
  uint32_t writes_ = 0;
  uint32_t last_resends_ = 0;  // that the peer had not called needless, at the last look
  uint32_t losses_ = 0;
  int short_looks_left_ = 0;
};

}  // namespace keyspan::transport
