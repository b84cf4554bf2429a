#include "replication/replica.h"

#include <algorithm>

#include "base/check.h"
#include "base/codec.h"
#include "base/probe.h"

namespace keyspan::replication {
namespace {

// A command that makes no notice for its sender gets no answer either, which saves a packet. The sender
// keeps it until some later delivery, so one is forced when it would keep too much.
constexpr Sequence kMostUnanswered = 32;
constexpr size_t kLargestUnanswered = 512;

// An outbox can hold a large message for each of a node's threads. A delivery ends once it has this much.
constexpr size_t kFullDelivery = size_t{1} << 20;

}  // namespace

// Files a step's notices in their outboxes, and remembers who has news.
class Replica::Stepper final : public Step {
 public:
  struct News {
    Origin to;
    size_t from = 0;  // index in the outbox
    auto operator<=>(const News&) const = default;
  };

  Stepper(Replica& replica, const Entry& entry)
      : replica_(replica), entry_(entry), shard_(replica.shard_), sessions_(replica.sessions_) {
    rationing = entry.rationing;
    wall = entry.wall;
    moment = entry.moment;
    map_version = entry.map_version;
    keeper = entry.keeper;
  }

  void notify(const Origin& to, Bytes notice) override {
    Session* session = find(to);
    if (session == nullptr) return;
    announce(to, *session);
    session->outbox.push_back(std::move(notice));
  }

  void notify_early(const Origin& to, Bytes notice) override {
    Session* session = find(to);
    if (session == nullptr) return;
    early.previews.push_back({shard_, 0, to, session->acknowledged + session->outbox.size() + 1, notice});
    hold(*session, std::move(notice));
  }

  void notify_twice(const Origin& to, Bytes notice) override {
    if (find(to) != nullptr) early.previews.push_back({.shard = shard_, .to = to, .notice = notice});
    notify(to, std::move(notice));
  }

  void notify_assured(const Origin& to, Bytes notice) override {
    const auto* command = std::get_if<Command>(&entry_.action);
    if (command == nullptr || !command->deposited || to != entry_.origin || early.receipt)
      return notify(to, std::move(notice));
    early.receipt = {shard_, 0, to, command->sequence, notice, replica_.horizon_};
    hold(sessions_.at(to), std::move(notice));
  }

  void deliver_held(const Origin& to) override {
    if (Session* session = find(to)) announce(to, *session);
  }

  void charge(Account account, int64_t bytes) override {
    add(replica_.usage_, account, bytes);
    if (replica_.budget_ != nullptr) replica_.budget_->charge(account, bytes);
  }

  // Has the tail deliver what is held, and whatever this step adds.
  void announce(const Origin& to, Session& session) {
    const size_t size = session.outbox.size();
    news.push_back({to, size - std::min<size_t>(std::exchange(session.held, 0), size)});
  }

  absl::InlinedVector<News, 4> news;
  Early early;

 private:
  static void hold(Session& session, Bytes notice) {
    session.outbox.push_back(std::move(notice));
    ++session.held;
  }

  Session* find(const Origin& to) {
    auto found = to == keeper ? sessions_.try_emplace(to).first : sessions_.find(to);
    return found == sessions_.end() ? nullptr : &found->second;
  }

  Replica& replica_;
  const Entry& entry_;
  ShardId shard_;
  Sessions& sessions_;
};

Replica::Replica(const Birth& birth, const MachineFactory& make)
    : shard_(birth.shard), birth_(birth.epoch), lost_at_(birth.lost_at), machine_(make(birth)) {}

Replica::~Replica() {
  if (budget_ == nullptr) return;
  for (const auto& [user, bytes] : usage_) budget_->charge(user, -bytes);
}

void Replica::charge_to(Budget& budget) {
  if (std::exchange(budget_, &budget) != nullptr) return;
  for (const auto& [user, bytes] : usage_) budget.charge(user, bytes);
}

int64_t Replica::bytes_charged() const {
  int64_t total = 0;
  for (const auto& [user, bytes] : usage_) total += bytes;
  return total;
}

Sequence Replica::notices_made(const Origin& to) const {
  const auto found = sessions_.find(to);
  return found == sessions_.end() ? 0 : found->second.acknowledged + found->second.outbox.size();
}

size_t Replica::notice_bytes(const Origin& to, Sequence after) const {
  const Session& session = sessions_.at(to);
  size_t bytes = 0;
  for (size_t i = after - session.acknowledged; i < session.outbox.size(); ++i)
    bytes += session.outbox[i].size();
  return bytes;
}

Replica::Early Replica::apply(const Entry& entry, const Deliver* deliver) {
  Stepper step(*this, entry);
  if (const auto* command = std::get_if<Command>(&entry.action)) {
    apply_command(entry.origin, *command, step);
  } else if (const auto* deposit = std::get_if<Deposit>(&entry.action)) {
    apply_deposit(entry.origin, *deposit, step);
  } else {
    apply_standing(entry.origin, std::get<Standing>(entry.action), step);
  }
  if (deliver == nullptr) return std::move(step.early);

  std::sort(step.news.begin(), step.news.end());
  for (size_t i = 0; i < step.news.size(); ++i) {
    const auto& [to, from] = step.news[i];
    if (i == 0 || step.news[i - 1].to != to) deliver_from(from, to, sessions_.at(to), *deliver);
  }
  return std::move(step.early);
}

void Replica::apply_command(const Origin& origin, const Command& command, Stepper& step) {
  horizon_ = std::max(horizon_, command.horizon);
  Session& session = sessions_[origin];
  if (command.acknowledged > session.acknowledged) {
    const Sequence count = command.acknowledged - session.acknowledged;
    KS_CHECK(count <= session.outbox.size());
    session.outbox.erase(session.outbox.begin(), session.outbox.begin() + count);
    session.acknowledged = command.acknowledged;
  }
  if (command.sequence == 0) return;
  if (command.sequence % kMostUnanswered == 0 || command.body.size() > kLargestUnanswered ||
      KS_BAD_LUCK("replication: an empty answer")) {
    step.announce(origin, session);
  }
  if (command.sequence <= session.applied) {
    KS_PROBE("replication: a command came again after it took effect");
    return;
  }
  KS_CHECK(command.sequence == session.applied + 1);
  session.applied = command.sequence;
  machine_->apply(origin, command.body, step);
}

// The session's count stays, since commands before this one may be missing. The origin sends them all again.
void Replica::apply_deposit(const Origin& origin, const Deposit& deposit, Stepper& step) {
  std::erase_if(deposits_, [&](const Kept& kept) {
    return kept.origin == origin && kept.deposit.sequence == deposit.sequence;
  });
  const auto session = sessions_.find(origin);
  if (session == sessions_.end() || deposit.sequence <= session->second.applied) return;
  KS_PROBE("replication: a new head applies a deposit");
  machine_->apply(origin, deposit.body, step);
}

Replica::Receipts Replica::take_receipts() {
  Receipts receipts;
  for (auto kept = deposits_.begin(); kept != deposits_.end();) {
    const auto session = sessions_.find(kept->origin);
    const bool applied = session != sessions_.end() && session->second.applied >= kept->deposit.sequence;
    if (!applied && notices_made(kept->origin) < kept->deposit.after) {
      KS_PROBE("replication: a deposit overtook the step that it answers");
    } else if (!std::exchange(kept->receipted, true)) {
      receipts.push_back({shard_, 0, kept->origin, kept->deposit.sequence});
    }
    kept = applied ? deposits_.erase(kept) : kept + 1;
  }
  return receipts;
}

void Replica::apply_standing(const Origin& origin, Standing standing, Stepper& step) {
  if (standing == Standing::Expelled) {
    sessions_.erase(origin);
    std::erase_if(deposits_, [&](const Kept& kept) { return kept.origin == origin; });
    horizon_ = std::max(horizon_, step.map_version);
  } else {
    sessions_.at(origin).standing = standing;
  }
  machine_->set_standing(origin, standing, step);
}

void Replica::deliver_outboxes(Deliver deliver) const {
  for (const auto& [origin, session] : sessions_) {
    if (!session.outbox.empty()) deliver_from(0, origin, session, deliver);
  }
}

void Replica::deliver_from(size_t from, const Origin& to, const Session& session, Deliver deliver) const {
  do {
    Delivery delivery{.shard = shard_,
                      .to = to,
                      .applied = session.applied,
                      .first = session.acknowledged + 1 + from,
                      .horizon = horizon_};
    for (size_t size = 0; from < session.outbox.size() && size < kFullDelivery; ++from)
      size += delivery.notices.emplace_back(session.outbox[from]).size();
    deliver(std::move(delivery));
  } while (from < session.outbox.size());
}

void Replica::encode_state(Encoder& out) const {
  out(sessions_, deposits_, horizon_, usage_);
  machine_->encode_state(out);
}

void Replica::decode_state(Decoder& in) {
  in(sessions_, deposits_, horizon_, usage_);
  machine_->decode_state(in);
}

}  // namespace keyspan::replication
