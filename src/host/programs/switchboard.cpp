#include "programs/switchboard.h"

#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <array>
#include <bit>

#include "os/unix_socket.h"

namespace keyspan::programs {
namespace {

// A thread that cannot ring is likely to call again.
constexpr Duration kNap = 1ms;
constexpr Duration kNapping = 1s;

constexpr Duration kMessageGap = 1s;  // anyone can send them

// Clears the word, and calls `visit` with the place of each bit that was set.
template <class Visit>
void take_bits(std::atomic<uint64_t>& word, Visit visit) {
  if (word.load(std::memory_order_relaxed) == 0) return;
  for (uint64_t bits = word.exchange(0); bits != 0; bits &= bits - 1) visit(std::countr_zero(bits));
}

}  // namespace

// Not a FIFO: a writer whose buffer faults would hold its lock, and the agent would wait for that.
Switchboard::Switchboard(os::EventLoop& loop, const std::filesystem::path& doorbell)
    : loop_(loop), path_(doorbell) {
  hang_doorbell();
}

void Switchboard::hang_doorbell() {
  os::ForeignFd doorbell(os::listen_unix(path_, SOCK_DGRAM, 0666));
  watch_ = loop_.watch(doorbell.get(), EPOLLIN, [this](uint32_t) { answer(loop_.turn_time()); });
  doorbell_ = std::move(doorbell);
}

// A ring is empty. A program that has no standard error sends the shim's messages this way.
void Switchboard::answer(Time now) {
  std::array<char, 512> text;
  const long size = std::min<long>(os::receive_plain(doorbell_.get(), text.data(), text.size()), text.size());
  if (size == -EBADMSG) {  // the socket goes with it
    watch_ = {};
    doorbell_ = {};
  }
  if (size <= 0 || now < next_message_) return;
  next_message_ = now + kMessageGap;
  spdlog::warn("from a program without standard error: {:?}", std::string_view(text.data(), size));
}

std::optional<Switchboard::Line> Switchboard::connect(uint32_t uid, Thread& thread) {
  User& user = users_[uid];
  if (user.free.empty()) {
    if (user.threads.size() == kMaxSlotsPerUser) return std::nullopt;
    user.free.push_back(user.threads.size());
    user.threads.push_back(nullptr);
  }
  const uint32_t index = user.free.back();
  user.free.pop_back();
  user.threads[index] = &thread;
  return Line{uid, index};
}

void Switchboard::disconnect(Line line) {
  User& user = users_.at(line.uid);
  user.threads[line.index] = nullptr;
  user.free.push_back(line.index);
  if (user.free.size() == user.threads.size()) users_.erase(line.uid);
}

void Switchboard::collect(std::vector<Thread*>& marked) {
  for (auto& entry : users_) {
    User& user = entry.second;
    for (size_t top = 0; top < std::size(user.bell->marked_words); ++top) {
      take_bits(user.bell->marked_words[top], [&](size_t place) {
        const size_t word = top * 64 + place;
        take_bits(user.bell->marked_slots[word], [&](size_t bit) {
          const size_t index = word * 64 + bit;
          if (index < user.threads.size() && user.threads[index] != nullptr)
            marked.push_back(user.threads[index]);
        });
      });
    }
  }
}

bool Switchboard::any_marked() const {
  for (const auto& [uid, user] : users_) {
    for (const auto& word : user.bell->marked_words) {
      if (word.load() != 0) return true;
    }
  }
  return false;
}

Time Switchboard::prepare_to_sleep(Time now) {
  set_polling(false);
  try {
    if (!doorbell_) hang_doorbell();
  } catch (const std::system_error&) {
    nap_until_ = now + kNapping;
  }
  if (any_marked()) return Time::min();
  // A program marks, then reads `asleep`. The agent does the reverse, so at least one sees the other.
  sleeps_ += 2;
  asleep_ = true;
  for (auto& [uid, user] : users_) {
    user.bell->asleep.store(sleeps_);
    if (user.bell->unrung.load() != 0 && user.bell->unrung.exchange(0) != 0) nap_until_ = now + kNapping;
  }
  if (any_marked()) return Time::min();
  return now < nap_until_ ? now + kNap : kNever;
}

void Switchboard::set_polling(bool polling) {
  for (auto& [uid, user] : users_) {
    std::atomic<uint32_t>& word = user.bell->polling;
    if ((word.load(std::memory_order_relaxed) != 0) != polling) word.store(polling ? 1 : 0);
  }
}

void Switchboard::awake() {
  if (!std::exchange(asleep_, false)) return;
  for (auto& [uid, user] : users_) user.bell->asleep.store(0, std::memory_order_relaxed);
}

}  // namespace keyspan::programs
