#include "pager/faults/mappers.h"

namespace keyspan::pager {

bool MapJob::leave_queue(Stage next) {
  Stage expected = Stage::Queued;
  return stage_.compare_exchange_strong(expected, next);
}

// It ends before the thread wakes, so the thread's next fault finds nothing to wait for. The functions keep a
// userfaultfd open, and so must not last as long as the job.
void MapJob::run() {
  if (!leave_queue(Stage::Running)) return;
  std::exchange(map_, nullptr)();
  stage_ = Stage::Ended;
  std::exchange(wake_, nullptr)();
}

bool MapJob::withdraw() {
  if (leave_queue(Stage::Ended)) {
    map_ = nullptr;
    std::exchange(wake_, nullptr)();
  }
  return has_ended();
}

void Mappers::add(const std::shared_ptr<MapJob>& job, std::function<void()> done) {
  has_progressed_ |= workers_.any_idle();
  jobs_.push_back(job);
  workers_.run([job] { job->run(); },
               [this, done = std::move(done)] {
                 on_return();
                 done();
               });
}

void Mappers::on_return() {
  has_progressed_ = true;
  is_stuck_ = false;
  while (!jobs_.empty() && (jobs_.front()->has_ended() || jobs_.front()->is_running())) jobs_.pop_front();
}

void Mappers::sweep() {
  if (std::exchange(has_progressed_, false) || workers_.any_idle()) return;
  is_stuck_ = true;
  for (const std::shared_ptr<MapJob>& job : std::exchange(jobs_, {})) job->withdraw();
}

}  // namespace keyspan::pager
