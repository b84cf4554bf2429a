#pragma once

#include <sys/msg.h>

#include <deque>

#include "base/debris.h"
#include "sysv/home/roll_call.h"
#include "sysv/objects/type_index.h"
#include "sysv/objects/waiting_room.h"

namespace keyspan::sysv {

// A message queue and its sleepers.
//
// Every message that is received is first offered. It keeps its place and its room until the claim commits.
// Offers to receivers that compete commit in order, and a lapse cancels the later ones. Linux hands nothing
// to a blocked sender, but wakes it to try again; so a sender that has room is handed back, to be
// summoned and run anew.
class MessageQueue final : public WaitingRoom {
 public:
  using Description = msqid_ds;
  static constexpr Kind kKind = Kind::Queue;

  MessageQueue() = default;
  explicit MessageQueue(uint64_t capacity) : capacity_(capacity) {}

  uint64_t size() const { return 0; }
  int64_t footprint() const;
  bool has_offers() const { return !deliveries_.empty(); }

  // Whether the call may run though offers are open.
  bool commutes(const Call& call) const;

  Bearing bearing_of(const Call& call, const StepContext& context) const;  // of a send or a receive

  // For a send that is being summoned. Its thread will have been seen after the room that is offered by now.
  void note_room(Call& call) const { call.ever_offered = ever_offered_; }

  void run(Call call, const StepContext& context);

  // Whether it is a send that will fit once the open offers are claimed, but not before.
  bool awaits_room(const Call& call) const;

  // Whether a send that fits now would have to block once those in line have run.
  bool would_lose_room(const Call& send, const RollCall& line, const StepContext& context) const;
  void block(Call call, const StepContext& context);

  // Removes the blocked senders for which there will be room, beside the sends that are in line, and the
  // interrupted ones for which there is room now.
  std::vector<Call> wake_senders(const RollCall& line, const StepContext& context);

  void describe(msqid_ds& out) const;
  int reconfigure(const msqid_ds& wanted, const Credentials& who, const StepContext& context);
  QueueStatus totals() const;
  ObjectStatus status() const;
  void check_invariants(const StepContext& context) const;

  Header header;

  KS_FIELDS(static_cast<WaitingRoom&>(*this), header, capacity_, messages_.contents(), held_, offered_,
            ever_offered_, free_, in_doubt_, deliveries_, receivers_, reaches_, senders_, sender_sizes_,
            last_return_, sent_, received_)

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
    bool fresh = false;  // made as its receiver called

    KS_FIELDS(number, receiver, message, type, error, fresh)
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
  void on_claim(Ticket ticket, const StepContext& context) override;
  void on_lapse(const StepContext& context) override;
  void on_return(const StepContext& context) override;
  void on_leave(Ticket ticket) override;

  bool fits(const Load& load) const { return load.messages <= capacity_ && load.bytes <= capacity_; }
  Load load_after(const RollCall& line, const StepContext& context) const;  // if nothing is withdrawn

  void send(Call call, const StepContext& context);
  void receive(Call call, const StepContext& context);
  void copy(const Call& call, const StepContext& context) const;
  void store(const Call& call, const StepContext& context);
  std::pair<int64_t, Bytes> take(Ticket message, const Receive& receive, const LastUse& stamp);

  std::pair<int64_t, Ticket> place_of(Ticket receiver);
  void line_up_receiver(Ticket receiver);
  void step_out(Ticket receiver);
  std::optional<Ticket> first_receiver(int64_t type, const StepContext& context);
  void nominate(int64_t type, Candidates& candidates, const StepContext& context);
  void serve(Candidates& candidates, const StepContext& context);
  void match(Ticket receiver, const StepContext& context);
  bool deliver(Ticket receiver, std::optional<Ticket> message, const StepContext& context);
  bool stands_apart(const Delivery& delivery) const;
  void close(const Delivery& delivery);
  void commit(const std::deque<Delivery>::const_iterator& claimed, const StepContext& context);
  void commit(const StepContext& context);

  uint64_t capacity_ = 0;
  Piecemeal<absl::btree_map<Ticket, Message>> messages_;
  Load held_;           // all of messages_
  Load offered_;        // the part of it that is offered
  Load ever_offered_;   // counts again after a lapse
  TypeIndex free_;      // messages that are not offered
  TypeIndex in_doubt_;  // deliveries, by their message's type
  std::deque<Delivery> deliveries_;
  absl::btree_set<std::pair<int64_t, Ticket>> receivers_;  // with no offer, by the one type they want, or 0
  absl::btree_set<std::pair<int64_t, Ticket>> reaches_;    // those under 0, by the highest type they may take
  absl::btree_set<Ticket> senders_;
  absl::btree_set<std::pair<uint64_t, Ticket>> sender_sizes_;
  Ticket last_return_ = 0;  // no receiver chooses as if it had come earlier
  LastUse sent_;
  LastUse received_;
};

}  // namespace keyspan::sysv
