#include "fuse/answerer.h"

#include <memory>
#include <utility>

namespace keyspan::fuse {

void Answerer::answer_ioctl(RequestId request, int32_t result, std::span<const std::byte> data) {
  if (!loop_.helper_policy().wants_helpers() || !worker_.available())
    return mount_.answer_ioctl(request, result, data);
  {
    const std::lock_guard lock(mutex_);
    waiting_.answers.push_back({request, result, data.size()});
    waiting_.data.insert(waiting_.data.end(), data.begin(), data.end());
    if (std::exchange(is_writing_, true)) return;
  }
  const auto spent = std::make_shared<Duration>();
  worker_.run([this, spent] { *spent = write_all(); },
              [this, spent] { loop_.helper_policy().note_help(*spent); });
}

// On the worker. Returns the time that it took.
Duration Answerer::write_all() {
  const Time began = loop_.clock().now();
  while (true) {
    {
      const std::lock_guard lock(mutex_);
      is_writing_ = !waiting_.answers.empty();
      if (!is_writing_) break;
      std::swap(waiting_, writing_);
    }
    std::span<const std::byte> data = writing_.data;
    for (const auto& [request, result, size] : writing_.answers) {
      mount_.answer_ioctl(request, result, data.first(size));
      data = data.subspan(size);
    }
    writing_.answers.clear();
    writing_.data.clear();
  }
  return loop_.clock().now() - began;
}

}  // namespace keyspan::fuse
