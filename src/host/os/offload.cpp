#include "os/offload.h"

#include "os/scheduling.h"
#include "os/start_thread.h"

namespace keyspan::os {
namespace {

constexpr Duration kLinger = 300us;
constexpr Duration kRouseEvery = 1ms;  // it may find no core to spare

}  // namespace

Offload::~Offload() {
  if (!helper_.joinable()) return;
  stopping_ = true;
  rouse_helper();
  helper_.join();
  flush();
}

void Offload::run(Job job, bool wants_help) {
  if (wants_help && helping_ && given_ - done_ < ring_.size()) {
    ring_[given_ % ring_.size()] = std::move(job);
    ++given_;
    if (!helping_) flush();
    return;
  }
  flush();
  job();
  if (!wants_help) return;
  if (const Time now = clock_.now(); now >= rouse_again_at_) {
    rouse_again_at_ = now + kRouseEvery;
    rouse_helper();
  }
}

void Offload::flush() {
  if (done_ == given_) return;
  const std::lock_guard lock(running_);
  run_waiting();
}

void Offload::catch_up() {
  if (done_ == given_) return;
  if (const std::unique_lock lock(running_, std::try_to_lock); lock) run_waiting();
}

void Offload::run_waiting() {
  for (const uint32_t end = given_; done_ != end; ++done_) ring_[done_ % ring_.size()]();
}

void Offload::rouse_helper() {
  if (!helper_.joinable()) {
    const auto body = [this, scheduling = Scheduling::present()] {
      scheduling.apply();
      help();
    };
    helper_ = start_thread([&] { return std::thread(body); });
  }
  helping_ = true;
  helping_.notify_one();
}

void Offload::help() {
  while (!stopping_) {
    helping_.wait(false);
    Time now = clock_.now();
    for (Time last_job = now; now - last_job < kLinger && spare_cores_.any(now, true); now = clock_.now()) {
      if (done_ == given_) {
        spare_cores_.give_way();
      } else {
        catch_up();
        last_job = now;
      }
    }
    helping_ = false;
    flush();
  }
}

}  // namespace keyspan::os
