#include "agent/log.h"

#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <condition_variable>
#include <mutex>

#include "base/time.h"
#include "os/scheduling.h"

namespace keyspan::agent {
namespace {

using Steady = std::chrono::steady_clock;

constexpr Duration kWaitEachSecond = 20ms;
constexpr Duration kFlushPatience = 1s;
constexpr size_t kMostUnwritten = size_t{1} << 20;

// Not through stdio, since exit() would wait for the stream's lock.
void write_out(std::string_view text) {
  while (!text.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(write(STDERR_FILENO, text.data(), text.size()));
    if (count <= 0) return;
    text.remove_prefix(count);
  }
}

}  // namespace

// It locks for itself, as a waiter must let go of the lock.
class QueuedSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  void write_until_closed() {
    std::unique_lock lock(state_mutex_);
    while (true) {
      changed_.wait(lock, [&] { return closed_ || !unwritten_.empty(); });
      if (unwritten_.empty()) return;
      std::string text = std::exchange(unwritten_, {});
      if (dropped_ > 0) {
        const std::string note =
            fmt::format("{} lines were dropped, since the log took no more", std::exchange(dropped_, 0));
        text += format({"", spdlog::level::warn, note});
      }
      const uint64_t lines = queued_;
      lock.unlock();
      write_out(text);
      lock.lock();
      written_ = lines;
      changed_.notify_all();
    }
  }

  // False if the writer hangs.
  bool close() {
    std::unique_lock lock(state_mutex_);
    await_writer(lock, kFlushPatience);
    closed_ = true;
    changed_.notify_all();
    return written_ == queued_;
  }

 private:
  std::string format(const spdlog::details::log_msg& message) {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    return fmt::to_string(line);
  }

  void sink_it_(const spdlog::details::log_msg& message) override {
    std::unique_lock lock(state_mutex_);
    if (unwritten_.size() >= kMostUnwritten) {
      ++dropped_;
      return;
    }
    unwritten_ += format(message);
    ++queued_;
    changed_.notify_all();

    const Steady::time_point now = Steady::now();
    if (now - refilled_at_ >= 1s) {
      refilled_at_ = now;
      patience_ = kWaitEachSecond;
    }
    await_writer(lock, patience_);
    patience_ -= Steady::now() - now;
  }

  void flush_() override {
    std::unique_lock lock(state_mutex_);
    await_writer(lock, kFlushPatience);
  }

  void await_writer(std::unique_lock<std::mutex>& lock, Duration patience) {
    changed_.wait_for(lock, patience, [&, lines = queued_] { return written_ >= lines; });
  }

  std::mutex state_mutex_;  // guards the formatter and all below
  std::condition_variable changed_;
  std::string unwritten_;
  uint64_t queued_ = 0;  // in lines, as are the next two
  uint64_t written_ = 0;
  uint64_t dropped_ = 0;
  bool closed_ = false;
  Duration patience_{};
  Steady::time_point refilled_at_;
};

Log::Log()
    : sink_(std::make_shared<QueuedSink>()), writer_([sink = sink_, scheduling = os::Scheduling::present()] {
        scheduling.apply();
        sink->write_until_closed();
      }) {
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("keyspand", sink_));
  spdlog::set_pattern("%Y-%m-%d %H:%M:%S.%e %l: %v");
  spdlog::flush_on(spdlog::level::critical);
}

// A thread that outlived the first would keep the agent's locks and ports while /proc shows it as ended.
Log::~Log() { sink_->close() ? writer_.join() : writer_.detach(); }

}  // namespace keyspan::agent
