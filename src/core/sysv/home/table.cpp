#include "sysv/home/table.h"

#include <map>

#include "base/check.h"
#include "base/codec.h"
#include "model/lazy_segments.h"
#include "sysv/files/device_numbers.h"
#include "sysv/files/file_keys.h"
#include "sysv/files/memos.h"
#include "sysv/home/object_table.h"
#include "sysv/home/table_codec.h"
#include "sysv/keyspaces/space_directory.h"
#include "sysv/quota/quota_server.h"
#include "sysv/snapshots/shard_snapshots.h"

namespace keyspan::sysv {
namespace {

uint64_t size_asked(const Call& call) { return std::get<Get>(call.request).size; }

QuotaServer make_quota_server(Kind kind, const Limits& limits, const Birth& birth) {
  return {limit_of(kind, limits), birth.settings.object_shards,
          birth.lost_at != 0 || birth.shard != kQuotaServerShard};
}

class Table final : public Machine {
 public:
  explicit Table(const Birth& birth)
      : birth_(birth),
        configs_(birth.settings.limits),
        lender_(birth.settings),
        sets_(birth, closed_, lender_, gate(),
              [](const Call& call, const StepContext&) { return SemaphoreSet(size_asked(call)); }),
        queues_(
            birth, closed_, lender_, gate(),
            [this](const Call& call, const StepContext&) { return MessageQueue(limits_for(call).msgmnb); },
            [this](MessageQueue& queue, const StepContext&) { snapshots_.on_removed(queue); }),
        segments_(
            birth, closed_, lender_, gate(),
            [this](const Call& call, const StepContext& context) { return make_segment(call, context); },
            [this](const Segment& segment, const StepContext&) { frees_.add({segment.info()}); }),
        spaces_(birth) {
    device_numbers_ = DeviceNumbers(birth.lost_at != 0);
    if (birth.lost_at != 0) reminders_.add({});
  }

  void apply(const Origin& from, const Bytes& command, Step& step) override {
    std::optional<Command> decoded = decode_command(command);
    if (!decoded) return;
    const StepContext context{step, configs_, suspects_};
    lender_.begin_step(context);
    dispatch(from, std::move(*decoded), context);
    resume_after_loans(context);
    assign_jobs(context);
    end_step(context);
  }

  void set_standing(const Origin& origin, Standing standing, Step& step) override {
    if (standing == Standing::Suspected) {
      suspects_.insert(origin);
    } else {
      suspects_.erase(origin);
    }
    const StepContext context{step, configs_, suspects_};
    lender_.begin_step(context);
    if (standing == Standing::Expelled) lender_.expel(origin);
    sets_.set_standing(origin, standing, context);
    queues_.set_standing(origin, standing, context);
    segments_.set_standing(origin, standing, context);
    for (auto& [name, quota_server] : quota_servers_) quota_server.set_standing(origin, standing, context);
    if (standing == Standing::Expelled) {
      frees_.take_back(origin);
      reminders_.take_back(origin);
      std::erase_if(unsure_, [&](const Call& call) { return call.from == origin; });
    }
    spaces_.set_standing(origin, standing, context);
    snapshots_.set_standing(origin, standing, context);
    release_held(context);
    resume_after_loans(context);
    if (standing != Standing::Expelled || step.keeper != origin) assign_jobs(context);
    end_step(context);
  }

  void encode_state(Encoder& out) const override { out(*this); }
  void decode_state(Decoder& in) override { in(*this); }

  KS_FIELDS(suspects_, closed_, configs_, sets_, queues_, segments_, quota_servers_, segments_made_, spaces_,
            frees_, reminders_, unsure_, file_keys_, memos_, device_numbers_, snapshots_, lender_)

 private:
  template <class Use>
  void with_object_table(Kind kind, const Use& use) {
    switch (kind) {
      case Kind::Set:
        return use(sets_);
      case Kind::Queue:
        return use(queues_);
      case Kind::Segment:
        return use(segments_);
    }
  }

  std::function<bool(Call&)> gate() {
    return [this](Call& call) { return snapshots_.hold(call); };
  }

  void end_step(const StepContext& context) {
    snapshots_.end_step(context);
    if (!checks_every_step) return;
    snapshots_.check_invariants();
    sets_.check_invariants(context);
    queues_.check_invariants(context);
    segments_.check_invariants(context);
  }

  void dispatch(const Origin& from, Command&& command, const StepContext& context) {
    std::visit([&](auto& body) { handle(from, std::move(body), context); }, command);
  }

  void resume_after_loans(const StepContext& context) {
    if (lender_.is_idle()) return;
    for (KeyLender::Waiting& waited : lender_.end_step(context))
      dispatch(waited.from, std::move(waited.command), context);
  }

  void handle(const Origin& from, Invoke&& invoke, const StepContext& context) {
    Call call{std::move(invoke), from};
    if (call.expiry)  // so that no time overflows
      call.expiry->life = std::clamp(call.expiry->life, Duration(), Duration::max() / 4);
    if (call.interrupted == kAbandoned) return context.reply(call, -kNeverSlept);
    if (!reminders_.empty() && std::holds_alternative<Get>(call.request))
      return unsure_.push_back(std::move(call));
    if (const int error = argument_error(call.request, limits_for(call))) return context.reply(call, -error);
    if (std::holds_alternative<SpaceCall>(call.request)) return spaces_.call(std::move(call), context);
    if (const auto* mounted = std::get_if<FileSystem>(&call.request))
      return context.reply(call, device_numbers_.resolve(*mounted));
    if (const auto* file = std::get_if<Sighting>(&call.request)) {
      const int bits = file_keys_.resolve(from.node, *file);
      return context.reply(call, bits >= 0 && birth_.lost_at != 0 ? bits + Sighting::kRecordLost : bits);
    }
    if (const auto* memo = std::get_if<Memo>(&call.request)) {
      const KeySpaceId space = call.subject.credentials.space;
      if (snapshots_.is_restoring(space) && snapshots_.hold(call)) return;
      const int64_t value = closed_.contains(space) ? -EIDRM : memos_.resolve(space, *memo);
      return context.reply(call, value >= 0 && birth_.lost_at != 0 ? value | Memo::kRecordLost : value);
    }
    if (snapshots_.hold(call)) return;
    for (Call& earlier : snapshots_.release_before(call)) enter(std::move(earlier), context);
    enter(std::move(call), context);
  }

  void enter(Call&& call, const StepContext& context) {
    // As on Linux, a message needs its memory before it finds its queue.
    if (const auto* send = std::get_if<Send>(&call.request);
        send != nullptr && !context.affords(call, send->text.size() + kBytesPerMessage))
      return;
    with_object_table(target_of(call.request).kind,
                      [&](auto& object_table) { object_table.call(std::move(call), context); });
  }

  void handle(const Origin& from, const Update& update, const StepContext& context) {
    for (Call& barred : snapshots_.release_before(from, update)) enter(std::move(barred), context);
    if (snapshots_.update(from, update, context)) return;
    if (update.is<verb::Withdraw>() && lender_.withdraw(from, update.call, context)) return;
    with_object_table(update.kind, [&](auto& object_table) { object_table.update(from, update, context); });
  }

  void handle(const Origin& from, const Resume& resume, const StepContext& context) {
    with_object_table(resume.kind,
                      [&](auto& object_table) { object_table.thaw(from, resume.object, context); });
  }

  void handle(const Origin& from, const Stored& stored, const StepContext& context) {
    context.spaces.transits().end(from, stored.call);
  }

  void handle(const Origin& from, const EndUndo& end, const StepContext& context) {
    sets_.undo(from, end, context);
  }

  void handle(const Origin& from, const FindAdjustments& asked, const StepContext& context) {
    context.tell(from, asked.call, Done{sets_.has_adjustments({from, asked.list}) ? 1 : 0});
  }

  void handle(const Origin& from, const Recounted& answer, const StepContext& context) {
    with_object_table(answer.kind, [&](auto& object_table) { object_table.hear(from, answer, context); });
  }

  void handle(const Origin& from, const Ping& ping, const StepContext& context) {
    bool is_asleep = false;
    with_object_table(ping.kind,
                      [&](auto& object_table) { is_asleep = object_table.show_asleep(from, ping, context); });
    context.tell(from, ping.call, Done{is_asleep ? 1 : 0});
  }

  void handle(const Origin& from, const AskWoken& ask, const StepContext& context) {
    bool is_found = false;
    with_object_table(ask.kind,
                      [&](auto& object_table) { is_found = object_table.ask_woken(from, ask, context); });
    if (!is_found) context.tell(from, ask.call, Done{});
  }

  // A reminder and the end of a restore change objects without a recall, so nothing is lent before them.
  void handle(const Origin& from, const BorrowKeys& borrow, const StepContext& context) {
    const KeySpaceId space = borrow.loan.space;
    if (closed_.contains(space) || !reminders_.empty() || snapshots_.is_restoring(space)) return;
    std::vector<LentKey> keys;
    segments_.add_keys(space, keys, context);
    queues_.add_keys(space, keys, context);
    sets_.add_keys(space, keys, context);
    lender_.lend(from, borrow.loan, std::move(keys), context);
  }

  void handle(const Origin& from, const ReturnKeys& returned, const StepContext&) {
    lender_.take_back(from, returned.loan);
  }

  void handle(const Origin&, const ExpireLoans&, const StepContext& context) { lender_.expire(context); }

  void handle(const Origin& from, const Admit& admit, const StepContext& context) {
    if (!is_valid(admit.kind) || admit.tallies.empty()) return;
    if (closed_.contains(admit.space))
      return context.tell(from, admit.call, Verdict{Verdict::Outcome::Refused});
    quota_server(admit.space, admit.kind).admit(from, admit, context);
  }

  QuotaServer& quota_server(KeySpaceId space, Kind kind) {
    return quota_servers_.try_emplace({space, kind}, make_quota_server(kind, configs_.limits(space), birth_))
        .first->second;
  }

  const Limits& limits_for(const Call& call) const { return configs_.limits(call.subject.credentials.space); }

  void configure(const SpaceConfig& config, const StepContext& context) {
    const Limits before = configs_.limits(config.space);
    if (closed_.contains(config.space) || !configs_.configure(config)) return;
    if (!snapshots_.configure(config, context) && configs_.limits(config.space) == before) return;
    for (const Kind kind : {Kind::Set, Kind::Queue, Kind::Segment}) {
      with_object_table(kind, [&](auto& object_table) { object_table.recall_quota(config.space); });
      if (birth_.shard == kQuotaServerShard || quota_servers_.contains({config.space, kind}))
        quota_server(config.space, kind).set_limit(limit_of(kind, configs_.limits(config.space)));
    }
  }

  void handle(const Origin& from, const Configure& order, const StepContext& context) {
    const SpaceConfig& config = order.config;
    const bool bears_on_gets =
        config.restore != 0 ||
        configs_.limits(config.space).semmsl != limits_with(config.overrides, birth_.settings.limits).semmsl;
    if (bears_on_gets && lender_.hold_change(from, order, {config.space, config.space}, context)) return;
    configure(order.config, context);
    release_held(context);
    context.tell(from, order.call, Done{0, encode(configs_.answer(config))});
  }

  void release_held(const StepContext& context) {
    for (Call& call : snapshots_.release(context)) handle(Origin(call.from), std::move(call), context);
  }

  void handle(const Origin& from, const Copy& order, const StepContext& context) {
    if (closed_.contains(order.who.space)) return context.tell(from, order.call, Done{-EIDRM});
    snapshots_.run(from, order, context);
    release_held(context);
  }

  void handle(const Origin& from, const ReadCopy& read, const StepContext& context) {
    context.tell(from, read.call, Done{0, snapshots_.read(read)});
  }

  void handle(const Origin& from, const Adopt& order, const StepContext& context) {
    context.tell(from, order.call, snapshots_.adopt(order, context));
  }

  void handle(const Origin& from, const Configured& result, const StepContext& context) {
    spaces_.on_configured(from, result, context);
  }

  void handle(const Origin& from, const Borrow& borrow, const StepContext& context) {
    spaces_.borrow(from, borrow, context);
  }

  void handle(const Origin& from, const Lend& lend, const StepContext& context) {
    configs_.take(lend.space, lend.loan);
    context.tell(from, lend.call, Done{});
  }

  void handle(const Origin& from, const Delivered& delivered, const StepContext& context) {
    spaces_.on_delivered(from, delivered, context);
  }

  void handle(const Origin& from, const Survey& survey, const StepContext& context) {
    with_object_table(survey.kind, [&](auto& object_table) { object_table.survey(from, survey, context); });
  }

  void handle(const Origin& from, const ListSlots& order, const StepContext& context) {
    with_object_table(order.kind, [&](const auto& object_table) {
      context.tell(from, order.call, Done{0, encode(object_table.slots_in(order.space))});
    });
  }

  void handle(const Origin& from, const Inspect& inspect, const StepContext& context) {
    const SpaceRange spaces = inspect.closes.value_or(SpaceRange{kDefaultSpace, UINT64_MAX});
    if (inspect.closes) {
      if (spaces.first == kDefaultSpace || spaces.first > spaces.last) return;
      if (lender_.hold_change(from, inspect, spaces, context)) return;
      close(spaces, context);
    }
    Lister lister(inspect.scope, spaces);
    sets_.list(lister);
    queues_.list(lister);
    segments_.list(lister);
    if (lister.is_crowded()) return context.tell(from, inspect.call, Crowded{birth_.shard});
    context.tell(from, inspect.call, lister.take());
  }

  void close(const SpaceRange& spaces, const StepContext& context) {
    closed_.add(spaces);
    configs_.forget(spaces);
    memos_.forget(spaces);
    sets_.close(spaces, context);
    queues_.close(spaces, context);
    segments_.close(spaces, context);
    snapshots_.close(spaces, context);
    release_held(context);
    for (const auto& [name, quota_server] : quota_servers_) {
      if (spaces.contains(name.first)) quota_server.dismiss(context);
    }
    std::erase_if(quota_servers_,
                  [&](const auto& quota_server) { return spaces.contains(quota_server.first.first); });
  }

  void handle(const Origin& from, const Swept& swept, const StepContext& context) {
    spaces_.on_swept(from, swept, context);
  }

  void handle(const Origin& from, const AskRemoved& ask, const StepContext& context) {
    spaces_.remind(from, ask.call, context);
  }

  void handle(const Origin& from, const Reminder& reminder, const StepContext& context) {
    if (!reminders_.finish(from, Remind::id())) return;
    for (const SpaceRange& spaces : reminder.removed) close(spaces, context);
    for (const SpaceConfig& config : reminder.configs) configure(config, context);
    release_held(context);
    for (Call& call : std::exchange(unsure_, {})) handle(Origin(call.from), std::move(call), context);
  }

  void handle(const Origin& from, const AttachNews& news, const StepContext& context) {
    segments_.hear(from, news, context);
  }

  void handle(const Origin& from, const Freed& freed, const StepContext&) {
    frees_.finish(from, freed.segment);
  }

  uint64_t new_storage_id(bool lazy) {
    return storage_id(birth_.shard, birth_.epoch, ++segments_made_) | (lazy ? kLazySegment : 0);
  }

  Segment make_segment(const Call& call, const StepContext& context) {
    const int flags = std::get<Get>(call.request).flags;
    const bool lazy =
        birth_.settings.pages.strict_saves ? (flags & kAskLazySaves) != 0 : (flags & kAskStrictSaves) == 0;
    const uint64_t id = new_storage_id(lazy);
    const Credentials& creator = call.subject.credentials;
    return Segment({id, size_asked(call), context.step.map_version, creator.uid, creator.space},
                   call.subject.pid, call.subject.machine, std::get<Get>(call.request).first_value,
                   std::get<Get>(call.request).name);
  }

  void assign_jobs(const StepContext& context) {
    frees_.assign(context);
    reminders_.assign(context);
    spaces_.assign_jobs(context);
  }

  Birth birth_;
  absl::btree_set<Origin> suspects_;
  ClosedSpaces closed_;
  ShardSpaces configs_;
  KeyLender lender_;
  ObjectTable<SemaphoreSet> sets_;
  ObjectTable<MessageQueue> queues_;
  ObjectTable<Segment> segments_;
  std::map<std::pair<KeySpaceId, Kind>, QuotaServer> quota_servers_;  // see kQuotaServerShard
  uint64_t segments_made_ = 0;
  FileKeys file_keys_;
  Memos memos_;
  DeviceNumbers device_numbers_;
  SpaceDirectory spaces_;
  ShardSnapshots snapshots_{{birth_.shard, sets_, queues_, segments_, memos_, file_keys_, device_numbers_,
                             spaces_, std::bind_front(&Table::new_storage_id, this)}};
  KeeperJobs<Free> frees_;  // of destroyed segments' pages
  KeeperJobs<Remind> reminders_;
  std::vector<Call> unsure_;  // gets, which need the reminder's removals and limits
};

}  // namespace

std::unique_ptr<Machine> make_table(const Birth& birth) { return std::make_unique<Table>(birth); }

}  // namespace keyspan::sysv
