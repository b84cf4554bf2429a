// Senders and receivers share one small queue. A message whose send returned reaches exactly one receive,
// in order. A receiver that died can have taken one message, but only one whose offer reached it alive.

#include <deque>
#include <map>

#include "base/probe.h"
#include "sim/workload.h"

namespace keyspan::sim {
namespace {

constexpr int kTypes = 3;
constexpr Duration kSettling = 1s;

bool selects(int64_t wanted, int64_t type) { return wanted == 0 || wanted == type || type <= -wanted; }

class MessageWorkload final : public Workload {
 public:
  MessageWorkload(Cluster& cluster, const Tempo& tempo)
      : Workload(cluster, tempo, cluster.sim().random().between(3, 7)),
        senders_(random_.between(1, seats() - 1)),
        longest_(random_.one_of({16, 16, 200, 3000, 7000})),
        types_(random_.between(1, kTypes)),
        inbox_share_(random_.one_of({0, 0, 50, 100})) {
    sim_.every(kSettling / 4, [this] { note_sleepers(); });
  }

  Task set_up(Process& process) override {
    const sysv::Result made = co_await process.call(get(sysv::Kind::Queue, IPC_PRIVATE, 0, kCreate));
    id_ = static_cast<int32_t>(made.value);
    const int bytes = std::min(longest_ * random_.one_of({1, 2, 5}), static_cast<int>(Limits().msgmnb));
    const sysv::Result sized = co_await process.call(set_queue_bytes(id_, bytes));
    if (sized.value != 0) unexpected(process, "messages: IPC_SET", sized);
  }

  Task work(Process& process, int seat) override {
    if (seat >= senders_ && random_.percent(inbox_share_)) co_await make_inbox(process);
    for (co_await think(process); carries_on() && !removed_;) {
      if (seat < senders_) {
        co_await send_one(process);
      } else {
        const int64_t wanted = random_.percent(40) ? 0 : random_.between(-types_, types_);
        const int flags = random_.percent(20) ? IPC_NOWAIT : 0;
        const Interruption limit = impatience(EINTR);
        co_await receive_one(process, wanted, flags, limit);
      }
      co_await think(process);
    }
  }

  // Empties the queue, which frees the senders, and then removes it, which frees the receivers.
  Task release(Process& process) override {
    const Interruption none;
    for (bool last = false; !last && !gone();) {
      co_await process.sleep(kSettling);
      last = std::ranges::none_of(messages_, [](const Message& message) {
        return message.sender->alive() && message.sent == kEndOfTime && !message.refused;
      });
      for (bool empty = false; !empty && !gone();) {
        const size_t mine = receives_.size();
        co_await receive_one(process, 0, IPC_NOWAIT, none);
        empty = receives_[mine].message == nullptr;
      }
    }
    removed_ = true;
    const sysv::Result result = co_await process.call(control(sysv::Kind::Queue, id_, IPC_RMID));
    if (result.value != 0) unexpected(process, "messages: IPC_RMID", result);
  }

  Task audit(Process& /*process*/) override {
    for (const Receive& receive : receives_) {
      check_choice(receive);
      check_wake_up(receive);
    }
    if (!gone()) check_losses();
    co_return;
  }

 private:
  struct Receive;

  struct Message {
    const Process* sender;
    int64_t type;
    std::string text;
    Instant began;
    Instant sent = kEndOfTime;
    bool refused = false;
    const Receive* taken_by = nullptr;
  };

  struct Receive {
    const Process* receiver;
    int64_t wanted;
    Instant began;
    Instant still_asleep{};  // the last time, after a spell of calm, at which it had not returned
    Instant returned = kEndOfTime;
    const Message* message = nullptr;
    bool found_none = false;
  };

  // It goes with the process.
  static Task make_inbox(Process& process) {
    const sysv::Result made = co_await process.call(get(sysv::Kind::Segment, IPC_PRIVATE, 1, kCreate));
    if (made.value < 0) co_return;
    const auto id = static_cast<int32_t>(made.value);
    const sysv::Result attached = co_await process.call(attach(id));
    if (attached.value >= 0) process.set_inbox(attached.segment);
    co_await process.call(control(sysv::Kind::Segment, id, IPC_RMID));
  }

  Task send_one(Process& process) {
    std::string text = fmt::format("{:<8}", messages_.size());
    text.resize(random_.between(8, longest_), static_cast<char>(random_.between('a', 'z')));
    Message& message =
        messages_.emplace_back(Message{&process, random_.between(1, types_), text, sim_.now()});
    const int flags = random_.percent(20) ? IPC_NOWAIT : 0;
    const Interruption limit = impatience(EINTR);
    const sysv::Result result = co_await process.call(send(id_, message.type, text, flags), limit);
    if (result.value == 0) {
      message.sent = sim_.now();
    } else if (result.value == -EINTR || (flags != 0 && result.value == -EAGAIN)) {
      message.refused = true;
      sim_.require(message.taken_by == nullptr, "messages: a send failed, yet its message arrived");
    } else {
      unexpected(process, "messages: msgsnd", result);
    }
  }

  Task receive_one(Process& process, int64_t wanted, int flags, Interruption limit) {
    Receive& mine = receives_.emplace_back(Receive{&process, wanted, sim_.now()});
    open_.push_back(&mine);
    const sysv::Result result = co_await process.call(receive(id_, wanted, flags), limit);
    std::erase(open_, &mine);
    mine.returned = sim_.now();
    mine.found_none = flags != 0 && result.value == -ENOMSG;
    if (result.value >= 0) {
      take(mine, result);
    } else if (result.value == -EFAULT && cluster_.audit().pages_lost()) {
      process.kill();
      co_await process.sleep(0ns);
    } else if (!mine.found_none && result.value != -EINTR && !removed_) {
      unexpected(process, "messages: msgrcv", result);
    }
  }

  void note_sleepers() {
    if (!cluster_.calm_for(kSettling)) return;
    for (Receive* receive : open_) {
      if (receive->began > sim_.now() - kSettling || !receive->receiver->alive()) continue;
      receive->still_asleep = sim_.now();
    }
  }

  void take(Receive& receive, const sysv::Result& result) {
    const std::string text = text_of(result);
    const size_t number = std::strtoul(text.c_str(), nullptr, 10);
    sim_.trace(Verbosity::Calls, "{} has message {}", receive.receiver->name(), number);
    sim_.require(number < messages_.size() && messages_[number].text == text &&
                     messages_[number].type == type_of(result),
                 "messages: {} got a message that nobody sent", receive.receiver->name());
    Message& message = messages_[number];
    sim_.require(selects(receive.wanted, message.type), "messages: message {} has the wrong type", number);
    sim_.require(!message.refused, "messages: a send failed, yet message {} arrived", number);
    sim_.require(message.taken_by == nullptr, "messages: message {} arrived twice", number);
    message.taken_by = &receive;
    receive.message = &message;
  }

  // No message that it should have preferred may have lain in the queue all the while.
  void check_choice(const Receive& receive) const {
    const Message* got = receive.message;
    if (got == nullptr && !receive.found_none) return;
    for (const Message& other : messages_) {
      if (other.began > receive.returned) break;
      if (other.taken_by == nullptr || other.taken_by->began < receive.returned) continue;
      if (!selects(receive.wanted, other.type)) continue;
      if (got == nullptr) {
        sim_.require(other.sent > receive.began, "messages: ENOMSG while message {:.8} waited", other.text);
        continue;
      }
      const bool by_type = receive.wanted < 0 && other.type != got->type;
      const bool passed_over =
          by_type ? other.type < got->type && other.sent < std::max(receive.began, got->began)
                  : other.sent < got->began;
      sim_.require(!passed_over, "messages: message {:.8} overtook {:.8}", got->text, other.text);
    }
  }

  void check_wake_up(const Receive& receive) const {
    for (const Message& message : messages_) {
      if (message.began > receive.still_asleep) break;
      const bool waited = message.sent < receive.still_asleep - kSettling && message.taken_by != nullptr &&
                          message.taken_by->began > receive.still_asleep;
      sim_.require(!waited || !selects(receive.wanted, message.type),
                   "messages: {} slept while message {:.8} waited", receive.receiver->name(), message.text);
    }
  }

  // Each message that never arrived needs a dead receiver of its own.
  void check_losses() const {
    std::map<const Receive*, const Message*> blamed;
    for (const Message& message : messages_) {
      if (message.sent == kEndOfTime || message.taken_by != nullptr) continue;
      KS_PROBE("sim: a receiver died with its message");
      std::set<const Receive*> tried;
      sim_.require(blame(message, blamed, tried), "messages: message {:.8} was sent and never arrived",
                   message.text);
    }
  }

  bool blame(const Message& message, std::map<const Receive*, const Message*>& blamed,
             std::set<const Receive*>& tried) const {
    for (const Receive* receive : open_) {
      const bool has_claimed = receive->receiver->last_claim() > std::max(receive->began, message.began);
      if (!selects(receive->wanted, message.type) || !has_claimed || !tried.insert(receive).second) continue;
      if (blamed.contains(receive) && !blame(*blamed[receive], blamed, tried)) continue;
      blamed[receive] = &message;
      return true;
    }
    return false;
  }

  const int senders_;
  const int longest_;
  const int types_;
  const int inbox_share_;  // the percentage of receivers whose buffer is in a segment
  int32_t id_ = 0;
  bool removed_ = false;
  std::deque<Message> messages_;
  std::deque<Receive> receives_;
  std::vector<Receive*> open_;
};

}  // namespace

std::unique_ptr<Workload> make_message_workload(Cluster& cluster, const Tempo& tempo) {
  return std::make_unique<MessageWorkload>(cluster, tempo);
}

}  // namespace keyspan::sim
