// Workers load and store words of one segment. Every load gives the latest store, or SIGBUS. SIGBUS needs a
// cause: a node that was expelled while it was writing, and has not come back with its memory. In a strict
// segment it must have tried to write that very page since its last release, or been bound to, unless the
// page held no data. In a lazy one it must have tried to write some page, but a process's stores are saved as
// it leaves. Writers may use a segment of the other kind too.

#include <cstring>
#include <map>
#include <set>

#include "base/probe.h"
#include "model/lazy_segments.h"
#include "pages/testing/test_executions.h"
#include "sim/crash_rehearsal.h"
#include "sim/restore_audit.h"
#include "sim/workload.h"

namespace keyspan::sim {
namespace {

using pages::Access;
using pages::kPageSize;
using pages::PageIndex;

constexpr std::array<size_t, 4> kOffsets{0, 1000, 2504, kPageSize - 8};
constexpr int32_t kCounterOffset = 8;
constexpr PageIndex kOtherPages = 4;
constexpr Duration kSavedAfter = 1s;  // of calm: covers 200 ms of quiet and a slow network
constexpr Duration kSweepEvery = 100ms;

class PageWorkload final : public Workload {
 public:
  PageWorkload(Cluster& cluster, const Tempo& tempo)
      : Workload(cluster, tempo, cluster.sim().random().between(2, 5)),
        writing_seats_(random_.between(1, seats())),
        page_count_(random_.one_of({1, 3, 8, 40, 700})),
        hammering_(random_.one_of({0, 10, 60})),
        iterating_(random_.one_of({0, 20})),
        computing_(random_.one_of({0, 10, 30})),
        asked_saves_(random_.one_of({0, 0, 0, 0, kAskStrictSaves, kAskLazySaves})),
        lazy_(asked_saves_ == 0 ? !cluster.blueprint().settings.pages.strict_saves
                                : asked_saves_ == kAskLazySaves),
        mixing_(random_.one_of({0, 0, 50})) {
    sim_.every(kSweepEvery, [this] { sweep(); });
  }

  Task set_up(Process& process) override {
    const sysv::Result segment = co_await process.call(
        get(sysv::Kind::Segment, IPC_PRIVATE, page_count_ * kPageSize, kCreate | asked_saves_));
    const sysv::Result set = co_await process.call(get(sysv::Kind::Set, IPC_PRIVATE, 2, kCreate));
    sim_.require(segment.value >= 0 && set.value >= 0, "pages: cannot create the objects");
    id_ = static_cast<int32_t>(segment.value);
    set_ = static_cast<int32_t>(set.value);
    if (mixing_ == 0) co_return;
    const sysv::Result other =
        co_await process.call(get(sysv::Kind::Segment, IPC_PRIVATE, kOtherPages * kPageSize,
                                  kCreate | (lazy_ ? kAskStrictSaves : kAskLazySaves)));
    sim_.require(other.value >= 0, "pages: cannot create the other segment");
    other_id_ = static_cast<int32_t>(other.value);
  }

  Task work(Process& process, int seat) override {
    if (random_.percent(10)) co_await use_scratch(process);
    const sysv::Result attached = co_await process.call(attach(id_));
    if (attached.value < 0) co_return unexpected(process, "pages: shmat", attached);
    sim_.require(is_lazy(attached.segment.id) == lazy_, "pages: the segment is not of the kind asked for");
    segment_ = attached.segment;
    const bool writes = seat < writing_seats_;
    if (writes && mixing_ != 0) {
      const sysv::Result other = co_await process.call(attach(other_id_));
      if (other.value < 0) co_return unexpected(process, "pages: shmat", other);
      writers_[&process].other = other.segment;
    }
    while (carries_on()) {
      co_await think(process);
      const Access access = writes && random_.percent(50) ? Access::Write : Access::Read;
      // Most accesses go to a few pages, so that nodes contend. Some are scans, which ask for ranges.
      PageIndex page =
          random_.percent(60) ? random_.below(3) * (page_count_ / 3) : random_.below(page_count_);
      for (int left = random_.percent(5) ? random_.between(2, 24) : 1; left > 0 && page < page_count_;
           --left) {
        co_await touch(process, attached.segment, page++, access);
      }
      // Some pages are hammered, so that they are pinned while others go on asking for them.
      const Duration pause = random_.percent(20) ? 30us : 2ms;
      const PageIndex hot = random_.below(2) * (page_count_ / 3);
      const bool wanders = random_.percent(30);  // over neighbours
      for (int left = random_.percent(hammering_) ? random_.between(5, wanders ? 300 : 60) : 0; left > 0;
           --left) {
        const PageIndex next = wanders ? random_.below(std::min<PageIndex>(page_count_, 3)) : hot;
        co_await count(process, attached.segment, next, writes && random_.percent(50));
        co_await process.sleep(random_.spread(10us, pause));
      }
      if (writes && random_.percent(10)) co_await write_rows(process, attached.segment);
      if (writes && random_.percent(10))
        co_await publish(process, attached.segment, operate(set_, op(0, 1, SEM_UNDO)));
      if (writes && random_.percent(iterating_)) co_await iterate(process, attached.segment, seat);
      if (writes && random_.percent(iterating_)) co_await count_under_lock(process, attached.segment);
      if (writes && lazy_ && random_.percent(10)) co_await leave(process, attached.segment);
      if (writes && !lazy_ && random_.percent(computing_)) co_await release_beside(process);
    }
  }

  Task release(Process& /*process*/) override { co_return; }

  Task audit(Process& process) override {
    co_await process.sleep(kSavedAfter + 2 * kSweepEvery);
    const sysv::Result attached = co_await process.call(attach(id_));
    if (attached.value < 0) co_return unexpected(process, "pages: shmat", attached);
    for (const auto& [page, words] : truth_) co_await touch(process, attached.segment, page, Access::Read);
    for (const auto& [page, counter] : counters_) co_await count(process, attached.segment, page, false);
    // The attachments of the dead must go. The run fails if this never ends.
    for (;; co_await process.sleep(kSweepEvery)) {
      const sysv::Result status = co_await process.call(control(sysv::Kind::Segment, id_, IPC_STAT));
      if (status.value < 0) co_return unexpected(process, "pages: IPC_STAT", status);
      sim_.require(attachments_of(status) >= 1, "pages: shm_nattch misses a live attachment");
      if (attachments_of(status) == 1) break;
    }
  }

 private:
  // A process that may have pages out for writing.
  struct Writer {
    std::map<PageIndex, Instant> pages;  // written, or tried, since they were last safe; and when last
    std::optional<SegmentInfo> other;
    std::map<PageIndex, Instant> stored;  // when last
    Instant seen{};                       // another process may have seen its stores up to then
    Instant access_began{};               // a remote execution may miss any later store
    Instant last_write{};
    bool trying = false;
    bool has_tried = false;  // ever
    bool returned = false;   // its node has handed its pages back
  };

  bool holds_data(PageIndex page) const { return with_data_.contains(page); }

  struct Counter {
    uint64_t begun = 0;    // additions
    uint64_t reached = 0;  // the highest value that a finished access has shown
    std::set<uint64_t> drawn;
  };

  void begin_access(const Process& process, PageIndex page, Access access) {
    Writer& writer = writers_[&process];
    writer.access_began = sim_.now();
    if (access == Access::Write) try_write(process, page);
  }

  void try_write(const Process& process, PageIndex page) {
    Writer& writer = writers_[&process];
    writer.last_write = sim_.now();
    writer.trying = true;
    writer.pages[page] = Instant::max();
    writer.has_tried = true;
    if (!std::exchange(checks_line_, true)) sim_.after(random_.spread(100us, 20ms), [this] { check_line(); });
  }

  void end_access(const Process& process, PageIndex page, Access access, bool worked) {
    Writer& writer = writers_.at(&process);
    for (auto& [other, author] : writers_) {
      const auto stored = author.stored.find(page);
      if (worked && other != &process && stored != author.stored.end() &&
          stored->second < writer.access_began)
        author.seen = std::max(author.seen, stored->second);
    }
    if (access == Access::Read) return;
    writer.last_write = sim_.now();
    writer.trying = false;
    writer.pages[page] = sim_.now();
    if (!worked) return;
    writer.stored[page] = sim_.now();
    with_data_.insert(page);
  }

  // A remote execution takes effect at some moment between its start and its end, and only once.
  Task count(Process& process, SegmentInfo segment, PageIndex page, bool adds) {
    Counter& counter = counters_[page];
    const Instant began = sim_.now();
    const uint64_t least = counter.reached;
    const Access access = adds ? Access::Write : Access::Read;
    if (adds) ++counter.begun;
    begin_access(process, page, access);
    const bool guesses = adds && least % 4 == 1;  // with a script, which fails if another adds first
    Process::Outcome outcome;
    if (guesses) {
      pages::RemoteExecution script = pages::add_if_it_is(kCounterOffset, least);
      outcome = co_await process.execute(segment, page, std::move(script));
      if (outcome) outcome->general[0] = least;
    }
    if (!guesses || (outcome && outcome->rip == 0)) {
      pages::RemoteExecution execution = pages::fetch_and_add(kCounterOffset, adds ? 1 : 0);
      outcome = co_await process.execute(segment, page, std::move(execution));
    }
    end_access(process, page, access, outcome.has_value());
    if (!outcome) co_return check_loss(process, page, began);
    const uint64_t found = outcome->general[0];
    const uint64_t left = found + (adds ? 1 : 0);
    sim_.require(found >= least && left <= counter.begun && (!adds || counter.drawn.insert(found).second),
                 "pages: {} found {} in the counter of page {}, which was at least {} and at most {}",
                 process.name(), found, page, least, counter.begun);
    counter.reached = std::max(counter.reached, left);
    if (adds) restores_.on_count(process, page, kCounterOffset, left, began);
    if (adds && random_.percent(40)) check_restore(process.programs(), segment);
  }

  Task touch(Process& process, SegmentInfo segment, PageIndex page, Access access) {
    begin_access(process, page, access);
    const Instant began = sim_.now();
    char* bytes = co_await process.touch(segment, page, access);
    end_access(process, page, access, bytes != nullptr);
    if (bytes == nullptr) co_return check_loss(process, page, began);

    auto& words = truth_[page];
    for (size_t i = 0; i < words.size(); ++i) {
      uint64_t word = 0;
      std::memcpy(&word, bytes + kOffsets[i], sizeof(word));
      sim_.require(word == words[i], "pages: {} read {} in page {}, where the latest store was {}",
                   process.name(), word, page, words[i]);
    }
    if (access == Access::Read) co_return;
    if (process.programs().agent().ram().is_mapped_beside(process.serial(), segment.id, page))
      writers_.at(&process).seen = sim_.now();
    const size_t i = random_.below(words.size());
    words[i] = random_.percent(10) ? 0 : ++stores_;
    std::memcpy(bytes + kOffsets[i], &words[i], sizeof(words[i]));
    last_storers_[page] = &process;
    restores_.on_store(process, page, kOffsets[i], words[i], sim_.now());
    sim_.trace(Verbosity::Calls, "{} stores {} in page {}", process.name(), words[i], page);
  }

  // A loop whose code proves, at each fault, which pages it has yet to write. A signal may end it early, and
  // the pages that it never reached are safe once its handler starts, or it releases.
  Task write_rows(Process& process, SegmentInfo segment) {
    const uint64_t width = random_.between(1, random_.percent(5) ? 40 : 5);
    const uint64_t stride = width + random_.between(1, 20);
    const std::map<PageIndex, Instant> tried = writers_[&process].pages;
    std::vector<pages::PageRange> rows;
    PageIndex first = random_.below(page_count_);
    for (int left = random_.between(1, 3); left > 0 && first < page_count_; --left, first += stride) {
      rows.push_back({first, std::min(width, page_count_ - first)});
      for (PageIndex page = first; page < rows.back().end(); ++page) try_write(process, page);
    }
    const int signals = random_.one_of({0, 0, 30});
    do {
      process.set_bound_writes(rows);
      co_await touch(process, segment, rows.front().first++, Access::Write);
      if (--rows.front().count == 0) rows.erase(rows.begin());
    } while (!rows.empty() && !random_.percent(signals));
    process.set_bound_writes({});
    if (!rows.empty() && !lazy_ && random_.percent(50)) {
      co_await process.enter_handler();
      for (const pages::PageRange row : rows) {
        for (PageIndex page = row.first; page < row.end(); ++page) {
          if (!tried.contains(page)) writers_[&process].pages.erase(page);
        }
      }
      check_risk(process.programs(), segment);
    }
    if (!rows.empty()) co_await publish(process, segment, operate(set_, op(0, 1, SEM_UNDO)));
    check_risk(process.programs(), segment);
  }

  // A new process on the same node computes, while this one and a third release again and again.
  Task release_beside(Process& process) {
    const PageIndex first = random_.below(page_count_);
    const uint64_t count = random_.percent(50) ? random_.between(2, 12) : 20;
    const pages::PageRange area{first, std::min(count, page_count_ - first)};
    Process& neighbour = process.programs().spawn();
    neighbour.run([this, area](Process& self) { return compute(self, area); });
    process.programs().spawn().run(
        [this, area, &neighbour](Process& self) { return keep_releasing(self, neighbour, area); });
    co_await keep_releasing(process, neighbour, area);
  }

  Task keep_releasing(Process& process, const Process& neighbour, pages::PageRange area) {
    const sysv::Result attached = co_await process.call(attach(id_));
    if (attached.value < 0) co_return unexpected(process, "pages: shmat", attached);
    const int peeking = random_.one_of({0, 0, 30});
    for (int left = 12; left > 0 && neighbour.alive(); --left) {
      co_await process.sleep(random_.spread(100us, 10ms));
      if (random_.percent(peeking))
        co_await touch(process, attached.segment, area.first + random_.below(area.count), Access::Read);
      co_await publish(process, attached.segment, operate(set_, op(0, 1, SEM_UNDO)));
    }
  }

  // Sweeps an area, or stores to random pages of it, and now and then to one that other nodes use.
  Task compute(Process& process, pages::PageRange area) {
    const sysv::Result attached = co_await process.call(attach(id_));
    if (attached.value < 0) co_return unexpected(process, "pages: shmat", attached);
    const int talking = random_.one_of({0, 20, 100});
    const int sweeping = random_.one_of({0, 30});
    for (int left = random_.between(5, 30); left > 0; --left) {
      for (PageIndex page = random_.percent(sweeping) ? area.first : area.end(); page < area.end(); ++page)
        co_await touch(process, attached.segment, page, Access::Write);
      const PageIndex page =
          random_.percent(10) ? random_.below(3) * (page_count_ / 3) : area.first + random_.below(area.count);
      co_await touch(process, attached.segment, page, Access::Write);
      if (random_.percent(talking)) process.make_system_call();
      co_await process.sleep(random_.spread(10us, 5ms));
    }
  }

  // Real crashes are too rare to meet most mistakes, so one is rehearsed wherever a mistake would show.
  void check_risk(const Programs& programs, const SegmentInfo& segment) const {
    if (lazy_ || has_lost_shards()) return;
    const Origin origin{programs.incarnation(), programs.agent().id()};
    for (const PageIndex page : rehearse_crash(cluster_, origin, segment)) {
      const auto is_writing = [&](const auto& entry) {
        return &entry.first->programs() == &programs && entry.second.pages.contains(page);
      };
      sim_.require(!holds_data(page) || std::ranges::any_of(writers_, is_writing),
                   "pages: a crash of node{} would lose page {}, which it is not writing",
                   programs.agent().machine(), page);
    }
  }

  void check_restore(const Programs& programs, const SegmentInfo& segment) const {
    if (!lazy_ && !has_lost_shards()) restores_.check(cluster_, programs, segment);
  }

  // Rehearses the crash of a node that waits to write.
  void check_line() {
    checks_line_ = false;
    if (lazy_ || !segment_ || has_lost_shards()) return;
    const Process* waiter = nullptr;
    for (const auto& [process, writer] : writers_) {
      if (writer.trying && process->alive() &&
          (waiter == nullptr || std::pair(writer.last_write, process->serial()) >
                                    std::pair(writers_.at(waiter).last_write, waiter->serial())))
        waiter = process;
    }
    if (waiter == nullptr) return;
    const Programs& programs = waiter->programs();
    const std::optional<PageIndex> page = rehearse_crash_in_line(
        cluster_, {programs.incarnation(), programs.agent().id()}, *segment_, random_.percent(70) ? 0s : 1s);
    sim_.require(!page, "pages: a crash of node{} would lose page {}, for which it only waits",
                 programs.agent().machine(), page.value_or(0));
  }

  bool has_lost_shards() const { return cluster_.audit().pages_lost() || cluster_.audit().objects_lost(); }

  void check_loss(const Process& process, PageIndex page, Instant began) const {
    if (has_lost_shards()) return;
    bool has_cause = began < last_return_;
    bool was_touched = has_cause;
    for (const auto& [other, writer] : writers_) {
      const NodeId node = other->programs().agent().id();
      const Incarnation incarnation = other->programs().incarnation();
      if (writer.returned || cluster_.map().standing({incarnation, node}) != Standing::Expelled) continue;
      was_touched |= writer.pages.contains(page);
      has_cause |= lazy_ ? writer.has_tried : writer.pages.contains(page) || !holds_data(page);
    }
    sim_.require(has_cause, "pages: {} got SIGBUS on page {}, which no expelled node had a reason to take",
                 process.name(), page);
    KS_PROBE("sim: SIGBUS on a lost page");
    if (!was_touched) KS_PROBE("sim: a page was lost that its writer had not asked for");
  }

  // A releasing call. In a strict segment, what the process wrote before it is then safe, and so is what
  // anybody on its node can know that its neighbours wrote.
  Task publish(Process& process, SegmentInfo segment, sysv::Request request) {
    Writer& writer = writers_[&process];
    if (writer.other && random_.percent(mixing_))
      co_await process.touch(*writer.other, random_.below(kOtherPages), Access::Write);
    std::map<const Process*, Instant> knowable;  // stores up to then
    for (const auto& [other, neighbour] : writers_) {
      if (!lazy_ && &other->programs() == &process.programs())
        knowable[other] = std::min(std::max(neighbour.seen, other->last_system_call()), sim_.now() - 1ns);
    }
    const sysv::Result result = co_await process.call(std::move(request));
    if (result.value != 0) co_return unexpected(process, "pages: a releasing semop", result);
    writer.pages.clear();
    for (const auto& known : knowable) {
      std::erase_if(writers_.at(known.first).pages,
                    [&](const auto& entry) { return entry.second <= known.second; });
      restores_.on_announced(*known.first, known.second);
    }
    check_risk(process.programs(), segment);
    check_restore(process.programs(), segment);
  }

  // As in a detach. The shards then have each page to which this process was the last to store.
  Task leave(Process& process, SegmentInfo segment) {
    co_await process.save_for_leaving();
    if (has_lost_shards()) co_return;
    for (const auto& [page, storer] : last_storers_) {
      const std::optional<std::string> saved =
          storer == &process ? saved_copy(cluster_, segment, page) : std::nullopt;
      for (size_t i = 0; saved && i < kOffsets.size(); ++i)
        sim_.require(std::memcmp(&(*saved)[kOffsets[i]], &truth_.at(page)[i], sizeof(uint64_t)) == 0,
                     "pages: {} has left page {} unsaved", process.name(), page);
    }
    std::erase_if(last_storers_, [&](const auto& entry) { return entry.second == &process; });
  }

  // The steps of a stencil whose slabs share their end pages, each with an update under a lock. Nothing keeps
  // the seats in step, so every forecast is sometimes wrong.
  Task iterate(Process& process, SegmentInfo segment, int seat) {
    const PageIndex slab = page_count_ > 200 ? 20 : 2;
    const PageIndex first = page_count_ / 3 + seat * slab;
    for (int left = random_.between(4, 16); left > 0 && carries_on(); --left) {
      for (PageIndex page = first - std::min<PageIndex>(first, 2);
           page < first + slab + 3 && page < page_count_; ++page)
        co_await touch(process, segment, page, page - first <= slab ? Access::Write : Access::Read);
      co_await publish(process, segment, operate(set_, op(0, 1, SEM_UNDO)));
      co_await lock(process);
      for (PageIndex page = page_count_ - std::min<PageIndex>(page_count_, 3); page < page_count_; ++page) {
        co_await touch(process, segment, page, Access::Write);
      }
      co_await publish(process, segment, operate(set_, op(1, -1, SEM_UNDO)));
      co_await process.sleep(random_.spread(10us, 3ms));
    }
  }

  Task lock(Process& process) {
    const Ops exclude{op(1, 0), op(1, 1, SEM_UNDO)};
    const sysv::Result locked = co_await process.call(operate(set_, exclude));
    if (locked.value != 0) unexpected(process, "pages: a lock", locked);
  }

  // Critical sections that are short enough to run at the shard.
  Task count_under_lock(Process& process, SegmentInfo segment) {
    for (int left = random_.between(4, 24); left > 0 && carries_on(); --left) {
      const PageIndex page = random_.below(3) * (page_count_ / 3);
      co_await lock(process);
      co_await count(process, segment, page, random_.percent(90));
      co_await publish(process, segment, operate(set_, op(1, -1, SEM_UNDO)));
      co_await process.sleep(random_.spread(10us, 30ms));
    }
  }

  // Forgets what writers have had time to save, or to hand back.
  void sweep() {
    if (!cluster_.calm_for(kSavedAfter)) return;
    for (auto& [process, writer] : writers_) {
      const Programs& programs = process->programs();
      const bool is_trying = writer.trying && process->died_at() > sim_.now() - kSavedAfter;
      if (writer.returned || !programs.agent().alive() || writer.last_write >= sim_.now() - kSavedAfter ||
          is_trying)
        continue;
      writer.returned = programs.ended();
      if (writer.returned) last_return_ = sim_.now();
      writer.pages.clear();
    }
  }

  // A new segment reads as zeros, whatever was freed before it.
  Task use_scratch(Process& process) {
    const sysv::Result made =
        co_await process.call(get(sysv::Kind::Segment, IPC_PRIVATE, 2 * kPageSize, kCreate));
    if (made.value < 0) co_return unexpected(process, "pages: shmget", made);
    const auto id = static_cast<int32_t>(made.value);
    const sysv::Result attached = co_await process.call(attach(id));
    if (attached.value < 0) co_return unexpected(process, "pages: shmat", attached);
    const sysv::Result removed = co_await process.call(control(sysv::Kind::Segment, id, IPC_RMID));
    if (removed.value < 0) co_return unexpected(process, "pages: IPC_RMID", removed);
    char* bytes = co_await process.touch(attached.segment, random_.below(2), Access::Write);
    sim_.require(bytes == nullptr ? cluster_.audit().pages_lost() : std::exchange(bytes[0], 1) == 0,
                 "pages: a new segment does not read as zeros");
  }

  const int writing_seats_;
  const PageIndex page_count_;
  const int hammering_;  // percent
  const int iterating_;
  const int computing_;
  const int asked_saves_;
  const bool lazy_;
  const int mixing_;  // percent of releases that follow a write to the other segment
  int32_t other_id_ = 0;
  int32_t id_ = 0;
  int32_t set_ = 0;
  std::optional<SegmentInfo> segment_;
  bool checks_line_ = false;  // soon
  uint64_t stores_ = 0;
  std::map<PageIndex, std::array<uint64_t, kOffsets.size()>> truth_;
  std::map<PageIndex, Counter> counters_;
  std::set<PageIndex> with_data_;
  std::map<PageIndex, const Process*> last_storers_;
  std::map<const Process*, Writer> writers_;
  RestoreAudit restores_;
  Instant last_return_{};  // an access that began before a hand-back may still fail
};

}  // namespace

std::unique_ptr<Workload> make_page_workload(Cluster& cluster, const Tempo& tempo) {
  return std::make_unique<PageWorkload>(cluster, tempo);
}

}  // namespace keyspan::sim
