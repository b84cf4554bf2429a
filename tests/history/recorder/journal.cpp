#include "history/recorder/journal.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <immintrin.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <system_error>
#include <utility>

namespace history {
namespace {

constexpr size_t kMaxRecords = 50'000'000;
constexpr size_t kGrowth = 100;
constexpr size_t kMappedBytes = sizeof(Header) + kMaxRecords * sizeof(Record);
constexpr Nanos kSlow = 100 * kMillisecond;

Nanos clock_offset = 0;
volatile sig_atomic_t signals_seen = 0;
volatile sig_atomic_t stop_asked = 0;

Nanos read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec * kSecond + time.tv_nsec;
}

void on_signal(int signal) {
  signals_seen = signals_seen + 1;
  if (signal != SIGUSR1) stop_asked = 1;
}

[[noreturn]] void fail(const std::string& what) {
  throw std::system_error(errno, std::generic_category(), what);
}

// A record counts once it has a kind, so the kind goes last.
void publish(Record& place, Record record) {
  const Kind kind = std::exchange(record.kind, Kind::None);
  place.kind = Kind::None;
  std::atomic_signal_fence(std::memory_order_seq_cst);
  place = record;
  if (place.start == 0) place.start = now();
  std::atomic_signal_fence(std::memory_order_seq_cst);
  place.kind = kind;
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

bool worth_keeping(const Record& record) {
  if (record.error == EINTR) return (record.flags & kSignalled) == 0;
  if (record.error == EAGAIN || record.error == ENOMSG) return (record.flags & (kNoWait | kTimed)) == 0;
  const bool may_sleep = record.kind == Kind::Receive && (record.flags & kNoWait) == 0;
  return record.error != 0 || (!may_sleep && record.end - record.start > kSlow);
}

}  // namespace

void use_wall_clock() { clock_offset = read_clock(CLOCK_REALTIME) - read_clock(CLOCK_MONOTONIC); }

// The fence keeps a later load from running before the clock is read.
Nanos now() {
  const Nanos time = read_clock(CLOCK_MONOTONIC) + clock_offset;
  _mm_lfence();
  return time;
}

void sleep_until(Nanos time) {
  const timespec until{(time - clock_offset) / kSecond, (time - clock_offset) % kSecond};
  while (!stopping() && now() < time) clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &until, nullptr);
}

void catch_signals() {
  struct sigaction action{};
  action.sa_handler = on_signal;
  sigfillset(&action.sa_mask);
  for (const int signal : {SIGUSR1, SIGTERM, SIGINT}) sigaction(signal, &action, nullptr);
}

bool stopping() { return stop_asked != 0; }

Journal::Journal(const std::filesystem::path& folder, const Header& header) {
  const auto path = folder / fmt::format("{}.{}.{}.history", header.node, header.life, header.slot);
  file_ = open(path.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0644);
  if (file_ < 0) fail("cannot create " + path.string() + " (each run on a node needs its own --life)");
  if (write(file_, &header, sizeof(header)) != sizeof(header)) fail("cannot write " + path.string());
  void* mapped = mmap(nullptr, kMappedBytes, PROT_READ | PROT_WRITE, MAP_SHARED, file_, 0);
  if (mapped == MAP_FAILED) fail("cannot map " + path.string());
  header_ = static_cast<Header*>(mapped);
}

Journal::~Journal() {
  munmap(header_, kMappedBytes);
  close(file_);
}

Record& Journal::next() {
  if (count_ == room_) {
    room_ += std::max(kGrowth, room_ / 8);
    if (room_ > kMaxRecords) throw std::runtime_error("too many records: raise --sample");
    if (ftruncate(file_, sizeof(Header) + room_ * sizeof(Record)) != 0) fail("cannot extend the record");
  }
  return reinterpret_cast<Record*>(header_ + 1)[count_++];
}

Record& Journal::begin(const Record& call) {
  Record& record = call.watched() ? next() : header_->unwatched;
  signals_at_begin_ = signals_seen;
  publish(record, call);
  return record;
}

void Journal::end(Record& record, int error) {
  record.error = error;
  if (signals_seen != signals_at_begin_) record.flags |= kSignalled;
  std::atomic_thread_fence(
      std::memory_order_seq_cst);  // a store has happened once it leaves the store buffer
  record.end = now();
  if (!record.watched() && worth_keeping(record)) publish(next(), record);
}

void Journal::complain(Complaint what, uint32_t object, uint64_t value, uint64_t extra) {
  const Nanos time = now();
  publish(next(), {.start = time,
                   .end = time,
                   .value = value,
                   .extra = extra,
                   .object = object,
                   .detail = static_cast<int16_t>(what),
                   .kind = Kind::Complaint});
}

}  // namespace history
