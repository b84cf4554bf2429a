#pragma once

#include <absl/container/btree_map.h>

#include <map>

#include "sysv/objects/step_context.h"

namespace keyspan::sysv {

// What sets and queues share: their blocked calls, and the conversation with each one's node.
//
// A home cannot tell whether a blocked thread still lives. So it only offers to finish the call, and works on
// from the assumption that the node will claim it. If the offer lapses instead, whatever was decided after it
// is decided again.
//
// Nor can it tell whether a signal came before an offer. The node decides that; see Caller::is_served.
class WaitingRoom {
 public:
  void update(const Origin& from, const Update& update, const StepContext& context);
  void resume(const Origin& origin, const StepContext& context);
  void set_standing(const Origin& origin, Standing standing, const StepContext& context);

  // Whether the call sleeps in its place. If so it now counts as seen, as do its rivals ahead of it.
  bool show_asleep(const Origin& from, const Ping& ping, const StepContext& context);

  // The second answers those that are due, and follows every step that may close an offer.
  void ask_woken(const Origin& from, const AskWoken& ask) { askers_.push_back({from, ask}); }
  void answer_askers(bool is_removed, const StepContext& context);

  // Its space is no longer still.
  void go_on(const StepContext& context);

  // Ends the interrupted calls that are not in doubt. Requires that no undo waits, since that too may yet
  // turn out to have granted one before its signal.
  void release_interrupted(const StepContext& context);

  // The object is being removed, and has no offer open that others must wait for.
  void dismiss_sleepers(const StepContext& context) const;
  bool has_sleepers() const { return !sleepers_.empty(); }
  std::vector<Origin> nodes_with_parked_calls() const;
  void visit_calls(CallVisitor visit) const;

  KS_FIELDS(sleepers_, tickets_, leaving_, parked_, askers_, last_ticket_)

 protected:
  // A paused sleeper's node is frozen. One that is gone has been withdrawn, or its node expelled.
  enum class Stage : uint8_t { Asleep, Paused, Offered, Pledged, Claimed, Gone };

  // See Offer. Only one that no other's lapse can cancel may be more than open.
  enum class Firmness : uint8_t { Open, Assured, Firm };

  struct Sleeper {
    Call call;
    int64_t since = 0;
    Stage stage = Stage::Asleep;
    Offer offer;         // without its text
    Ticket message = 0;  // the one that the offer names
    // Until GETNCNT, GETZCNT or its thread's state has shown a semop asleep, nobody can tell that it has
    // begun, so it may be passed over while its node is frozen or suspected. From then on it may not.
    // Nor may it while it or a rival behind it is parked.
    bool counted = false;
    bool seen = false;  // by a program. A receiver may still be passed over, and a parked one counts as seen
    Ticket sleep = 0;   // see Asleep; 0 once it could have been served
    Epoch sleep_epoch = 0;
    std::optional<Moment> alive_at;  // its node's latest word, if it came when the sleeper was next in line
    std::optional<Moment> probed_at;
    // The earliest offer whose lapse has led to its own, or else its own. It is kNoLapse once a receive into
    // a segment has been looked at, since a waker waits for the look, and not for pages.
    Ticket heir_of = 0;
    bool is_owed_time = true;  // it has not slept since it arrived or was passed over

    void pass_over() {
      sleep = 0;
      is_owed_time = true;
    }
    bool is_unclaimed() const { return stage == Stage::Offered || stage == Stage::Pledged; }
    bool has_offer() const { return is_unclaimed() || stage == Stage::Claimed; }
    bool awaits_claim_of(const OfferId& id) const { return is_unclaimed() && offer.id == id; }
    KS_FIELDS(call, since, stage, offer, message, counted, seen, sleep, sleep_epoch, alive_at, probed_at,
              heir_of, is_owed_time)
  };

  ~WaitingRoom() = default;

  // Whether the open offers bear on a sleeper's call.
  virtual bool in_doubt(const Call& call) const = 0;

  // Whether the end of a suspected node's processes does.
  virtual bool suspect_could_serve(const Call& /*blocked*/, const StepContext& /*context*/) const {
    return false;
  }

  // Whether the sleeper's offer could go through now, whatever becomes of the others.
  virtual bool is_certain(Ticket /*ticket*/) const { return false; }

  // Some sleeper's offer has been claimed. One that was pledged keeps that stage, and must go through at
  // once.
  virtual void on_claim(Ticket ticket, const StepContext& context) = 0;

  // Some sleepers have lost their offers. Ends with sleep_or_end for each that has no new one.
  virtual void on_lapse(const StepContext& context) = 0;

  // Some sleepers that were passed over can take offers again.
  virtual void on_return(const StepContext& context) = 0;

  // Whether what wakes the one could wake the other.
  virtual bool are_rivals(const Call& one, const Call& other) const = 0;

  virtual void on_seen(Sleeper& sleeper, bool by_program) = 0;

  // A parked call's thread is held again.
  virtual void on_unparked(const StepContext& /*context*/) {}

  // Gives a sleeper, which has been removed, its result.
  virtual void answer(const Call& call, int64_t value, Bytes data, const StepContext& context) {
    context.reply(call, value, std::move(data));
  }

  // The sleeper is about to be removed.
  virtual void on_leave(Ticket ticket) = 0;

  void check_sleepers(const StepContext& context) const;

  Ticket next_ticket() { return ++last_ticket_; }
  Sleeper& sleeper(Ticket ticket) { return sleepers_.at(ticket); }
  const std::map<Ticket, Sleeper>& sleepers() const { return sleepers_; }
  const Sleeper* find_sleeper(const Origin& from, CallId call) const;
  const absl::btree_set<Ticket>& leaving() const { return leaving_; }  // some may have left
  const absl::btree_set<Ticket>& parked() const { return parked_; }
  static bool available(const Sleeper& sleeper, const StepContext& context);
  static SleeperStatus status_of(const Sleeper& sleeper, Awaited awaited, int64_t which, int32_t last_pid);

  // On Linux such a call might have slept until then, and a signal might have ended it first. So it gets an
  // offer, like a sleeper. Its node then looks at the thread after that change, and sees any earlier signal.
  static bool was_on_its_way(const Call& call, const Moment& change) {
    return call.expiry && precedes(call.expiry->left, change);
  }

  Ticket add_sleeper(Call call, const StepContext& context);
  Sleeper remove_sleeper(Ticket ticket);
  // An offer that `renews` gives nothing younger than the sleeper's last one did.
  void make_offer(Sleeper& sleeper, Firmness firmness, const StepContext& context, Bytes message = {},
                  bool renews = false);
  static bool has_just_spoken(const Sleeper& sleeper, const StepContext& context);
  static void probe(Sleeper& sleeper, const StepContext& context);
  void finish(Ticket ticket, int64_t value, Bytes data, const StepContext& context);

  // At once if it is gone, and otherwise at release_interrupted. One that is being passed over stays until
  // it can take offers again, since what it waits for may be there. One that is not interrupted starts its
  // time-out.
  void sleep_or_end(Ticket ticket, const StepContext& context);

 private:
  struct Asker {
    Origin from;
    AskWoken ask;
    Ticket awaited = 0;  // the sleeper that held it up at the last look

    KS_FIELDS(from, ask, awaited)
  };

  static constexpr Ticket kNoLapse = UINT64_MAX;

  // Takes away the sleeper's offer, if it has one, and says whether it did. If so, pass_on must follow.
  bool set_back(Sleeper& sleeper, Stage stage);
  void pass_on(const StepContext& context);

  static bool is_reachable(const Sleeper& sleeper, const StepContext& context);
  std::vector<Ticket> tickets_of(const Origin& origin) const;
  void interrupt(Ticket ticket, int error, const StepContext& context);
  void claim(Ticket ticket, const OfferId& offer, const StepContext& context);
  static bool may_pledge(const Sleeper& sleeper, const StepContext& context);
  void pledge(Ticket ticket, const OfferId& offer, const StepContext& context);
  void keep_pledges(const Origin& origin, const StepContext& context);
  void decline(Ticket ticket, const OfferId& offer, const StepContext& context);
  void set_parked(Ticket ticket, bool may_be_parked, const StepContext& context);
  void withdraw(Ticket ticket, const StepContext& context);
  void time_out(Ticket ticket, const StepContext& context);
  void take_firm_offers(const Origin& origin, const StepContext& context);
  void pause(const Origin& origin);
  bool is_blocked_in_semop(const Sleeper& sleeper, const StepContext& context) const;

  std::map<Ticket, Sleeper> sleepers_;
  absl::btree_map<std::pair<Origin, CallId>, Ticket> tickets_;
  absl::btree_set<Ticket> leaving_;  // interrupted
  absl::btree_set<Ticket> parked_;   // whose calls may be
  std::vector<Asker> askers_;
  Ticket last_ticket_ = 0;
  Ticket lapsed_ = kNoLapse;  // the least heir_of among the offers that are lapsing; only within a step
};

}  // namespace keyspan::sysv
