#include "sysv/table.h"

#include <array>

#include "base/check.h"
#include "base/codec.h"
#include "sysv/census.h"
#include "sysv/device_numbers.h"
#include "sysv/file_keys.h"
#include "sysv/shelf.h"

namespace keyspan::sysv {
namespace {

uint64_t size_asked(const Call& call) { return std::get<Get>(call.request).size; }

class Table final : public Machine {
 public:
  explicit Table(const Birth& birth)
      : birth_(birth),
        sets_(birth, [](const Call& call, const Turn&) { return SemaphoreSet(size_asked(call)); }),
        queues_(birth, [](const Call&, const Turn& turn) { return MessageQueue(turn.limits.msgmnb); }),
        segments_(
            birth, [this](const Call& call, const Turn& turn) { return make_segment(call, turn); },
            [this](const Segment& segment, const Turn&) { unassigned_.push_back(segment.info()); }) {
    device_numbers_ = DeviceNumbers(birth.lost_at != 0);
    censuses_.fill(Census(birth.lost_at != 0));
  }

  void apply(const Origin& from, const Bytes& command, Step& step) override {
    std::optional<Command> decoded = decode_command(command);
    if (!decoded) return;
    const Turn turn{step, birth_.settings.limits, suspects_};
    std::visit([&](auto& body) { handle(from, std::move(body), turn); }, *decoded);
    assign_chores(turn);
  }

  void set_standing(const Origin& origin, Standing standing, Step& step) override {
    if (standing == Standing::Suspected) {
      suspects_.insert(origin);
    } else {
      suspects_.erase(origin);
    }
    const Turn turn{step, birth_.settings.limits, suspects_};
    sets_.set_standing(origin, standing, turn);
    queues_.set_standing(origin, standing, turn);
    segments_.set_standing(origin, standing, turn);
    if (standing == Standing::Expelled) {
      take_back_chores(origin);
      if (step.keeper == origin) return;
    }
    assign_chores(turn);
  }

  Bytes snapshot() const override { return encode(*this); }

  void restore(const Bytes& snapshot) override {
    Decoder in(snapshot);
    in(*this);
    KS_CHECK(in.left() == 0);
  }

  KS_FIELDS(suspects_, sets_, queues_, segments_, censuses_, segments_made_, unassigned_, chores_, file_keys_,
            device_numbers_)

 private:
  template <class Use>
  void with_shelf(Kind kind, const Use& use) {
    switch (kind) {
      case Kind::Set:
        return use(sets_);
      case Kind::Queue:
        return use(queues_);
      case Kind::Segment:
        return use(segments_);
    }
  }

  void handle(const Origin& from, Invoke&& invoke, const Turn& turn) {
    Call call{std::move(invoke), from};
    if (call.interrupted == kAbandoned) return turn.reply(call, -EINTR);
    if (const int error = argument_error(call.request, turn.limits)) return turn.reply(call, -error);
    if (const auto* mounted = std::get_if<FileSystem>(&call.request))
      return turn.reply(call, device_numbers_.resolve(*mounted));
    if (const auto* file = std::get_if<Sighting>(&call.request)) {
      const int bits = file_keys_.resolve(from.node, *file);
      return turn.reply(call, bits >= 0 && birth_.lost_at != 0 ? bits + Sighting::kRecordLost : bits);
    }
    with_shelf(target_of(call.request).kind, [&](auto& shelf) { shelf.call(std::move(call), turn); });
  }

  void handle(const Origin& from, const Update& update, const Turn& turn) {
    with_shelf(update.kind, [&](auto& shelf) { shelf.update(from, update, turn); });
  }

  void handle(const Origin& from, const EndUndo& end, const Turn& turn) { sets_.undo(from, end, turn); }

  void handle(const Origin& from, const Answer& answer, const Turn& turn) {
    answer.matter == Matter::Mappings ? segments_.hear(from, answer, turn) : sets_.hear(from, answer, turn);
  }

  static void handle(const Origin& from, const Ping& ping, const Turn& turn) {
    turn.tell(from, ping.call, Done{});
  }

  void handle(const Origin& from, const Admit& admit, const Turn& turn) {
    if (!is_valid(admit.kind) || admit.tallies.empty()) return;
    Census& census = censuses_.at(static_cast<size_t>(admit.kind));
    turn.tell(from, admit.call, census.admit(admit, allowance(admit.kind, turn.limits)));
  }

  void handle(const Origin& from, const Survey& survey, const Turn& turn) {
    with_shelf(survey.kind, [&](auto& shelf) { shelf.survey(from, survey, turn); });
  }

  void handle(const Origin& from, const Inspect& inspect, const Turn& turn) {
    std::vector<ObjectStatus> objects;
    sets_.list(objects);
    queues_.list(objects);
    segments_.list(objects);
    turn.tell(from, inspect.call, std::move(objects));
  }

  void handle(const Origin& from, const AttachNews& news, const Turn& turn) {
    segments_.hear(from, news, turn);
  }

  void handle(const Origin& from, const Freed& freed, const Turn&) { chores_.erase({from, freed.segment}); }

  // The page layer's id: 10 bits of shard, 20 of birth and 34 of count.
  Segment make_segment(const Call& call, const Turn& turn) {
    const uint64_t id =
        uint64_t{birth_.shard} << 54 | uint64_t{birth_.epoch % (1U << 20)} << 34 | ++segments_made_;
    return Segment({id, size_asked(call), turn.step.map_version}, call.subject.pid);
  }

  void assign_chores(const Turn& turn) {
    const Origin& keeper = turn.step.keeper;
    if (keeper.incarnation == kNoIncarnation) return;
    for (const SegmentInfo& segment : unassigned_) {
      chores_[{keeper, segment.id}] = segment;
      turn.tell(keeper, 0, Free{segment});
    }
    unassigned_.clear();
  }

  void take_back_chores(const Origin& keeper) {
    for (auto at = chores_.lower_bound({keeper, 0}); at != chores_.end() && at->first.first == keeper;) {
      KS_PROBE("sysv: a keeper is expelled before it frees a segment");
      unassigned_.push_back(at->second);
      at = chores_.erase(at);
    }
  }

  Birth birth_;
  absl::btree_set<Origin> suspects_;
  Shelf<SemaphoreSet> sets_;
  Shelf<MessageQueue> queues_;
  Shelf<Segment> segments_;
  std::array<Census, 3> censuses_;  // by kind; used only in kCensusShard
  uint64_t segments_made_ = 0;
  FileKeys file_keys_;
  DeviceNumbers device_numbers_;

  // Destroyed segments whose pages are still to be freed.
  std::vector<SegmentInfo> unassigned_;
  absl::btree_map<std::pair<Origin, uint64_t>, SegmentInfo> chores_;  // by keeper and segment
};

}  // namespace

std::unique_ptr<Machine> make_table(const Birth& birth) { return std::make_unique<Table>(birth); }

}  // namespace keyspan::sysv
