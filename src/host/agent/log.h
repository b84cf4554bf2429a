#pragma once

#include <memory>
#include <thread>

namespace keyspan::agent {

class QueuedSink;

// While it lives, a thread of its own writes the log to standard error. A leader logs each failure, so if it
// waited for a hung disk or a stalled journal it would fail at the same instant as the other node.
//
// The log still reaches a healthy file before each call returns, so that a crash loses none of it. Callers
// wait for that for only a small share of their time. A flush waits a second at most.
class Log {
 public:
  Log();
  ~Log();

 private:
  std::shared_ptr<QueuedSink> sink_;
  std::thread writer_;
};

}  // namespace keyspan::agent
