#include "programs/exit_words.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>

#include "abi/undo_marks.h"
#include "programs/stamp.h"

namespace keyspan::programs {
namespace {

constexpr char kExitFileName[] = "keyspan-exit";
constexpr uint32_t kWordPageSize = 4096;

// Nothing tells of other threads' ends. Most take microseconds, but one in a call can take as long as a cut.
constexpr Duration kShortestWait = 100us;
constexpr Duration kLongestWait = 100ms;

// A reader that has not yet mapped its page when that is dropped reads it again.
constexpr Duration kRenewalDelay = 50ms;
constexpr size_t kMostSpent = 1 << 16;

}  // namespace

ExitWords::ExitWords(os::EventLoop& loop, Lives& lives, const std::filesystem::path& run_dir)
    : Mount(loop),
      File(*this, kExitFileName, FOPEN_NOFLUSH),
      loop_(loop),
      lives_(lives),
      opened_(open(kExitFileName, O_RDONLY)),
      marks_(run_dir / kUndoMarks) {
  std::filesystem::remove_all(marks_);
  std::filesystem::create_directory(marks_);
  std::filesystem::permissions(marks_, std::filesystem::perms{0711});
}

void ExitWords::on_read(fuse::Request request, uint64_t offset, uint32_t size) {
  if (size != kWordPageSize) return fail(request.id, EINVAL);
  const std::optional<proc::Status> status = proc::status(request.thread);
  const Process* process = status ? lives_.find_by_pid(status->pid) : nullptr;
  if (has_let_go_ || process == nullptr || process->host_pid != status->host_pid) return answer(request);
  const int32_t pid = process->pid;
  if (const auto held = held_.find(pid); held != held_.end()) {
    if (held->second.has_begun ||
        proc::departure_of(process->host_pid, request.thread) != proc::Departure::Exit)
      return answer(request);
    held->second.requests.push_back(request);
    return look_again(held->second.since, loop_.turn_time());
  }
  held_[pid] = {{request}, process->host_pid, loop_.turn_time(), offset};
  if (at_gate_ && at_gate_->pid == pid) look_at_gate(loop_.turn_time());
  look_at(pid, loop_.turn_time());
}

void ExitWords::on_gate(int32_t pid, std::function<void()> let_go) {
  at_gate_ = {pid, loop_.turn_time(), std::move(let_go)};
  look_at_gate(loop_.turn_time());
}

void ExitWords::look_at_gate(Time now) {
  const int32_t pid = at_gate_->pid;
  const Process* process = held_.contains(pid) ? nullptr : lives_.find_by_pid(pid);
  if (process != nullptr && !process->memory.gone() && proc::has_memory(process->host_pid))
    return look_again(at_gate_->since, now);
  std::function<void()> let_go = std::exchange(at_gate_, std::nullopt)->let_go;
  held_.contains(pid) ? let_go() : lives_.hold_exit(pid, std::move(let_go));
}

void ExitWords::look_again(Time since, Time now) {
  next_look_ = std::min(next_look_, now + std::clamp((now - since) / 4, kShortestWait, kLongestWait));
}

void ExitWords::look_at(int32_t pid, Time now) {
  Held& held = held_.at(pid);
  const proc::Departure departure = proc::departure_of(held.host_pid, held.requests.back().thread);
  if (departure == proc::Departure::None) {
    if (spent_.size() < kMostSpent && CredentialStamp(held.requests.front().thread).holds())
      spent_.push_back({held.offset, now + kRenewalDelay});
    return release(pid);
  }
  std::vector<pid_t> threads(held.requests.size());
  std::ranges::transform(held.requests, threads.begin(), &fuse::Request::thread);
  if (departure == proc::Departure::Unclear ||
      (departure == proc::Departure::Exit && proc::has_memory(held.host_pid, threads)))
    return look_again(held.since, now);
  held.has_begun = true;
  if (lives_.may_have_adjustments(pid)) {
    const std::filesystem::path mark = marks_ / std::to_string(pid);
    departure == proc::Departure::Exec ? mknod(mark.c_str(), S_IFREG, 0) : unlink(mark.c_str());
  }
  lives_.hold_departure(pid, departure, threads.size(), [this, pid] { release(pid); });
}

// One in each turn of the loop.
void ExitWords::renew_spent(Time now) {
  if (spent_.empty() || now < spent_.front().due) return;
  if (drop_page(*this, spent_.front().offset)) return spent_.pop_front();
  spent_.front().due = now + kRenewalDelay;
}

void ExitWords::poll(Time now) {
  renew_spent(now);
  if (now < next_look_) return;
  next_look_ = kNever;
  std::vector<int32_t> unclear;
  for (const auto& [pid, held] : held_) {
    if (!held.has_begun) unclear.push_back(pid);
  }
  for (const int32_t pid : unclear) look_at(pid, now);
  if (at_gate_) look_at_gate(now);
}

void ExitWords::release(int32_t pid) {
  const auto held = held_.extract(pid);
  if (!held) return;
  for (const fuse::Request& request : held.mapped().requests) answer(request);
}

void ExitWords::let_go() {
  has_let_go_ = true;
  while (!held_.empty()) release(held_.begin()->first);
}

// A short answer would mean the file's end.
void ExitWords::answer(fuse::Request request) {
  static constexpr std::array<std::byte, kWordPageSize> kZeros{};
  answer_read(request.id, kZeros);
}

}  // namespace keyspan::programs
