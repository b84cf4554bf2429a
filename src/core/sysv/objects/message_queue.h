#pragma once

#include <sys/msg.h>

#include <deque>

#include "base/debris.h"
#include "sysv/objects/type_index.h"
#include "sysv/objects/waiting_room.h"
#include "sysv/snapshots/queue_copy.h"

namespace keyspan::sysv {

// Of a message queue.
struct Load {
  uint64_t messages = 0;
  uint64_t bytes = 0;

  static Load of(const Bytes& text) { return {1, text.size()}; }
  Load operator+(const Load& other) const { return {messages + other.messages, bytes + other.bytes}; }
  Load operator-(const Load& other) const { return {messages - other.messages, bytes - other.bytes}; }
  KS_FIELDS(messages, bytes)
};

// A message queue and its sleepers.
//
// A message leaves only by a claim, even if its receiver did not have to wait. The offer carries the text, so
// the claim shows that the receiver's node has it, and that the thread still wants it. An offer's id never
// names another message. Until the claim commits, the message keeps its place and its room. Offers to
// receivers that compete commit in order, and a lapse cancels the later ones.
//
// Blocked senders are offered room, oldest first. That room lies idle for a round trip, so they get at most a
// quarter of the queue at a time. New senders pass them into the rest, as on Linux.
class MessageQueue final : public WaitingRoom {
 public:
  using Description = msqid_ds;
  static constexpr Kind kKind = Kind::Queue;

  MessageQueue() = default;
  explicit MessageQueue(uint64_t capacity) : capacity_(capacity) {}
  explicit MessageQueue(const snapshot::Queue& saved)
      : capacity_(saved.capacity), sent_{saved.lspid, saved.stime}, received_{saved.lrpid, saved.rtime} {}

  // For snapshots. A copy has the offered messages too, and the first of these gives the bytes that it takes.
  size_t begin_copy(SnapshotId id);
  bool has_copy(SnapshotId id) const { return copies_.contains(id); }
  bool has_copies() const { return !copies_.empty(); }
  snapshot::Messages read_copy(SnapshotId id, size_t bytes);
  int64_t footprint_of_copy(SnapshotId id) const { return copies_.at(id).footprint(); }
  void end_copy(SnapshotId id) { copies_.erase(id); }

  // Requires that nobody sleeps.
  void restore(int64_t type, const Bytes& text);

  uint64_t size() const { return 0; }
  int64_t footprint() const;
  int64_t stored_bytes() const;  // without the texts of sleeping senders, which no quota counts
  bool has_offers() const { return !deliveries_.empty(); }
  bool has_offered_room() const { return !woken_.empty(); }

  // Whether the call may run though offers are open.
  bool commutes(const Call& call) const;

  bool would_succeed(const Call& send) const;

  void run(Call call, const StepContext& context);

  // Offers the room that there is.
  void wake_senders(const StepContext& context);

  // Answers those whose messages no longer await the claim of a receiver that was seen asleep. So whoever
  // signals that receiver once the send has returned is too late, as on Linux.
  void answer_senders(bool is_removed, const StepContext& context);

  void describe(msqid_ds& out) const;
  int reconfigure(const msqid_ds& wanted, const Credentials& who, const StepContext& context);
  QueueStatus totals() const;
  ObjectStatus status() const;
  void check_invariants(const StepContext& context) const;

  Header header;

  KS_FIELDS(static_cast<WaitingRoom&>(*this), header, capacity_, messages_.contents(), longest_text_,
            crowded_at_, freed_at_, held_, offered_, reserved_, waiting_, free_, in_doubt_, deliveries_,
            receivers_, reaches_, senders_, sender_sizes_, woken_, owed_, last_return_, sent_, received_,
            copies_)

 private:
  struct Message {
    int64_t type = 0;
    Bytes text;

    KS_FIELDS(type, text)
  };

  // An open offer to a receiver: of a message, of E2BIG for one, or of ENOMSG.
  struct Delivery {
    Ticket number = 0;
    Ticket receiver = 0;
    Ticket message = 0;  // 0 with ENOMSG
    int64_t type = 0;
    int32_t error = 0;

    bool is_handed_over() const { return receiver < message; }
    int32_t pid_of(const Call& call) const {
      return is_handed_over() ? call.subject.tid : call.subject.pid;
    }  // as on Linux
    KS_FIELDS(number, receiver, message, type, error)
  };

  // The last send or receive.
  struct LastUse {
    int32_t pid = 0;
    int64_t time = 0;
    Ticket order = 0;

    KS_FIELDS(pid, time, order)
  };

  // Receivers to serve, each with the type of message whose next taker is to follow it, or 0.
  using Candidates = absl::btree_set<std::pair<Ticket, int64_t>>;

  bool in_doubt(const Call&) const override { return has_offers(); }
  bool is_certain(Ticket ticket) const override;
  void on_claim(Ticket ticket, const StepContext& context) override;
  void on_lapse(const StepContext& context) override;
  void on_return(const StepContext& context) override;
  bool are_rivals(const Call& one, const Call& other) const override;
  void on_seen(Sleeper& sleeper, bool /*by_program*/) override { sleeper.seen = true; }
  void on_leave(Ticket ticket) override;
  void answer(const Call& call, int64_t value, Bytes data, const StepContext& context) override;
  Ticket awaited_delivery(Ticket message, Ticket before = UINT64_MAX) const;  // the last, or 0

  bool fits(const Load& load) const { return load.messages <= capacity_ && load.bytes <= capacity_; }

  void send(Call call, const StepContext& context);
  void receive(Call call, const StepContext& context);
  void copy(const Call& call, const StepContext& context) const;
  void store(const Call& call, const StepContext& context);
  void remove(Ticket message, const LastUse& stamp);

  void line_up_sender(Ticket sender);
  void step_out_sender(Ticket sender);
  void offer_room(Ticket sender, const StepContext& context);
  void send_again(Ticket sender, const StepContext& context);

  std::pair<int64_t, Ticket> place_of(Ticket receiver);
  void line_up_receiver(Ticket receiver);
  void step_out(Ticket receiver);
  std::optional<Ticket> first_receiver(int64_t type, const StepContext& context);
  void nominate(int64_t type, Candidates& candidates, const StepContext& context);
  void serve(Candidates& candidates, const StepContext& context);
  void match(Ticket receiver, const StepContext& context);
  bool deliver(Ticket receiver, std::optional<Ticket> message, const StepContext& context);
  void offer(const Delivery& delivery, const StepContext& context);
  bool stands_apart(const Delivery& delivery) const;
  bool is_provisional(const Delivery& delivery) const;
  bool is_due(const Delivery& delivery) const;
  void close(const Delivery& delivery);
  void commit(const std::deque<Delivery>::const_iterator& claimed, const StepContext& context);
  void commit(const StepContext& context);

  uint64_t capacity_ = 0;
  Piecemeal<absl::btree_map<Ticket, Message>> messages_;
  Load held_;           // all of messages_
  Load offered_;        // the part of it that is offered
  Load reserved_;       // for woken_
  Load waiting_;        // the texts of senders_
  TypeIndex free_;      // messages that are not offered
  TypeIndex in_doubt_;  // deliveries, by their message's type
  std::deque<Delivery> deliveries_;
  absl::btree_set<std::pair<int64_t, Ticket>> receivers_;  // with no offer, by the one type they want, or 0
  absl::btree_set<std::pair<int64_t, Ticket>> reaches_;    // those under 0, by the highest type they may take
  absl::btree_set<Ticket> senders_;                        // with no offer
  absl::btree_set<std::pair<uint64_t, Ticket>> sender_sizes_;
  absl::btree_set<Ticket> woken_;  // senders with one
  // Sends, by the delivery that they wait for, or 0 once it has closed, and by message.
  std::map<std::pair<Ticket, Ticket>, std::pair<Origin, CallId>> owed_;
  Ticket last_return_ = 0;  // no receiver chooses as if it had come earlier
  LastUse sent_;
  LastUse received_;
  std::map<SnapshotId, QueueCopy<Message>> copies_;
  uint64_t longest_text_ = 0;  // that anyone has tried to send
  Moment crowded_at_;          // ever since, there has been room for that
  Moment freed_at_;            // when it last gained room
};

}  // namespace keyspan::sysv
