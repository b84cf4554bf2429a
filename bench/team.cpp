#include "bench/team.h"

#include <sys/msg.h>

#include <algorithm>
#include <thread>

#include "bench/check.h"

namespace keyspan::bench {
namespace {

constexpr int kFanOut = 32;

// Part of a report, typed by the sender's rank. A short one is the last.
struct Chunk {
  long rank;
  char text[4096];
};

struct Announcement {
  long rank;
  uint64_t value;
};

}  // namespace

Team::Team(key_t first_key, int rank, int size)
    : rank_(rank),
      size_(size),
      first_child_(rank * kFanOut + 1),
      children_(std::clamp(size - first_child_, 0, kFanOut)) {
  auto open = [&](int parent) {
    return Queues{checked(msgget(first_key + 2 * parent, IPC_CREAT | 0600), "msgget"),
                  checked(msgget(first_key + 2 * parent + 1, IPC_CREAT | 0600), "msgget")};
  };
  if (rank > 0) to_parent_ = open((rank - 1) / kFanOut);
  if (children_ > 0) to_children_ = open(rank);
}

Tally Team::gather(Tally mine) {
  Chunk chunk{};
  std::map<long, std::string> reports;
  for (int complete = 0; complete < children_;) {
    size_t size = checked(msgrcv(to_children_.up, &chunk, sizeof chunk.text, 0, 0), "msgrcv");
    reports[chunk.rank].append(chunk.text, size);
    if (size < sizeof chunk.text) ++complete;
  }
  for (const auto& [rank, bytes] : reports) mine.merge(Tally::decode(bytes));
  if (rank_ > 0) {
    std::string bytes = mine.encode();
    chunk.rank = rank_;
    for (size_t offset = 0; offset <= bytes.size(); offset += sizeof chunk.text) {
      size_t size = bytes.copy(chunk.text, sizeof chunk.text, offset);
      checked(msgsnd(to_parent_.up, &chunk, size, 0), "msgsnd");
    }
  }
  return mine;
}

uint64_t Team::announce(uint64_t value) {
  Announcement message{0, value};
  if (rank_ > 0) checked(msgrcv(to_parent_.down, &message, sizeof value, rank_, 0), "msgrcv");
  for (message.rank = first_child_; message.rank < first_child_ + children_; ++message.rank) {
    checked(msgsnd(to_children_.down, &message, sizeof value, 0), "msgsnd");
  }
  return message.value;
}

Tally Team::total(Tally mine) {
  Tally sum = gather(std::move(mine));
  announce(0);
  return sum;
}

uint64_t Team::share(uint64_t value) {
  gather({});
  return announce(value);
}

Time Team::start_together() {
  // A rehearsal shows how long the announcement needs to reach everyone.
  gather({});
  Time rehearsal = Clock::now();
  announce(0);
  gather({});
  Duration notice = 2 * (Clock::now() - rehearsal) + std::chrono::milliseconds(20);
  Duration wall_start(announce((wall_clock() + notice).count()));
  Time start = Clock::now() + (wall_start - wall_clock());
  std::this_thread::sleep_until(start);
  return start;
}

void Team::disband() {
  gather({});
  if (children_ == 0) return;
  checked(msgctl(to_children_.up, IPC_RMID, nullptr), "msgctl");
  checked(msgctl(to_children_.down, IPC_RMID, nullptr), "msgctl");
}

}  // namespace keyspan::bench
