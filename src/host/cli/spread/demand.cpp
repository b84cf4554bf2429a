#include "cli/spread/demand.h"

#include <fmt/format.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>

#include <algorithm>
#include <climits>
#include <fstream>
#include <sstream>

#include "cli/spread/arguments.h"
#include "os/proc.h"

namespace keyspan::spread {
namespace {

using namespace std::chrono_literals;

constexpr auto kLongestPause = 128ms;

// The descriptors that a call waits to become readable.
std::vector<int> watched_by(pid_t thread, long call, uint64_t first, uint64_t second) {
  std::vector<int> found;
  if (call == SYS_poll || call == SYS_ppoll) {
    for (const pollfd& entry : read_array<pollfd>(thread, first, second)) {
      if ((entry.events & POLLIN) != 0) found.push_back(entry.fd);
    }
  } else if (call == SYS_select || call == SYS_pselect6) {
    const std::vector<uint8_t> bits = read_array<uint8_t>(thread, second, (first + 7) / 8);
    for (int number = 0; std::cmp_less(number, std::min(first, 8 * bits.size())); ++number) {
      if ((bits[number / 8] >> number % 8 & 1) != 0) found.push_back(number);
    }
  } else if (call == SYS_epoll_wait || call == SYS_epoll_pwait || call == SYS_epoll_pwait2) {
    std::istringstream words(os::read_proc(thread, fmt::format("fdinfo/{}", first)));
    for (std::string word; words >> word;) {
      if (word == "tfd:") words >> found.emplace_back();
    }
  }
  return found;
}

bool is_empty(int pipe) {
  int unread = 0;
  return ioctl(pipe, FIONREAD, &unread) == 0 && unread == 0;
}

}  // namespace

void Demand::ask(uint32_t stream, Want want) {
  if (std::exchange(inputs_.at(stream).want, want) != want)
    channel_.send(Flow{stream, want.first, want.second});
}

bool Demand::admits(const Data& data) {
  const auto input = inputs_.find(data.stream);
  if (input == inputs_.end()) return true;
  end_preview(data.stream);
  input->second.want = kNothing;
  if (data.is_preview && !data.bytes.empty()) {
    if (!is_empty(streams_.sink(data.stream))) return false;
    input->second.previewed = data.bytes.size();
    input->second.pipe =
        os::open_proc(getpid(), fmt::format("fd/{}", streams_.sink(data.stream)), O_RDONLY | O_NONBLOCK);
  }
  // A preview lasts until the next look, since another reader may take the real bytes.
  pause_ = data.is_preview ? kLongestPause : 0ms;
  next_look_ = Clock::now() + pause_;
  return true;
}

// What is missing has gone to a read that the filter does not hold.
void Demand::end_preview(uint32_t stream) {
  const size_t shown = std::exchange(inputs_.at(stream).previewed, 0);
  if (shown == 0) return;
  const os::Fd out = std::move(inputs_[stream].pipe);
  std::string rest(shown, '\0');
  const size_t left = std::max<ssize_t>(read(out.get(), rest.data(), rest.size()), 0);
  if (left < shown) channel_.send(Flow{stream, Flow::Kind::Skipped, static_cast<uint32_t>(shown - left)});
}

void Demand::end_previews() {
  for (const auto& [stream, input] : inputs_) end_preview(stream);
}

bool Demand::begin_fetch(uint32_t stream, uint64_t size) {
  Input& input = inputs_.at(stream);
  end_preview(stream);
  if (size == 0 || !is_empty(streams_.sink(stream))) return false;
  // A look may have found this very read already.
  if (input.want.first == Flow::Kind::Watched || input.want == kNothing)
    ask(stream, {Flow::Kind::Wanted, std::min<uint64_t>(size, PIPE_BUF)});
  ask(stream, kNothing);
  ++input.fetches;
  return true;
}

void Demand::end_fetch(uint32_t stream) {
  --inputs_.at(stream).fetches;
  end_preview(stream);
  pause_ = 1ms;
  next_look_ = Clock::now() + pause_;
}

Demand::Want Demand::awaited_from(uint32_t stream, const os::Fd& cgroup) const {
  if (!is_empty(streams_.sink(stream))) return kNothing;
  const tracer::Guest::File pipe = tracer::identity_of(getpid(), streams_.sink(stream));
  Want want = kNothing;
  std::ifstream threads(fmt::format("/proc/self/fd/{}/cgroup.threads", cgroup.get()));
  for (pid_t thread = 0; threads >> thread;) {
    const std::optional<programs::SystemCall> call = call_of(thread);
    if (!call) continue;
    if (is_read(*call) && tracer::identity_of(thread, call->arguments[0]) == pipe)
      return {Flow::Kind::Wanted, std::min<uint64_t>(size_of(buffers_of(thread, *call)), PIPE_BUF)};
    for (const int number : watched_by(thread, call->number, call->arguments[0], call->arguments[1])) {
      if (tracer::identity_of(thread, number) == pipe)
        want = {guest_.streams.contains(pipe) ? Flow::Kind::Watched : Flow::Kind::Wanted, PIPE_BUF};
    }
  }
  return want;
}

int Demand::look(const os::Fd& cgroup) {
  if (std::ranges::all_of(inputs_, [&](const auto& each) { return streams_.sink(each.first) < 0; }))
    return -1;
  if (Clock::now() < next_look_) return pause_.count();
  end_previews();
  for (const auto& [stream, input] : inputs_) {
    if (input.fetches == 0) ask(stream, awaited_from(stream, cgroup));
  }
  pause_ = std::clamp(2 * pause_, 1ms, kLongestPause);
  next_look_ = Clock::now() + pause_;
  return pause_.count();
}

}  // namespace keyspan::spread
