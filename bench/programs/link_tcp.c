/* Measures the network between ranks 0 and 1. A step is a round trip of one byte, or one byte of a stream. */
#include "job.h"
#include "net.h"

static void send_and_hear(size_t bytes, int64_t count) {
  static char data[1 << 20];
  if (job.rank == 0) {
    for (int64_t i = 0; i < count; i++) net_send(1, data, bytes);
    net_receive(1, data, 1);
  } else if (job.rank == 1) {
    for (int64_t i = 0; i < count; i++) net_receive(0, data, bytes);
    net_send(0, data, 1);
  }
}

void rank_main(void) {
  job_need_ranks(2);
  const int stream = job_variant((const char*[]){"trips", "stream", NULL});
  const int64_t count = job_lengthened(stream ? 200 : 1000, 2);
  job_begin();
  if (stream) send_and_hear(1 << 20, count);
  for (int64_t trip = 0; !stream && trip < count; trip++) send_and_hear(1, 1);
  job_end(stream ? count << 20 : count);
}
