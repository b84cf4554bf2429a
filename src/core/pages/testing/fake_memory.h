#pragma once

// A Memory for tests and the simulator. It checks that the cache keeps its side of the contract. Each
// thread is a process of its own, with its own mappings.

#include <map>
#include <set>
#include <string>

#include "base/check.h"
#include "pages/cache/cache.h"
#include "pages/layout.h"

namespace keyspan::pages {

class FakeMemory final : public Memory {
 public:
  enum class State : uint8_t { Running, Waiting, Failed };
  enum class IoHold : uint8_t { None, Held };

  // Tries one access. Returns the page's bytes, to be used at once; or null, and then the thread has
  // faulted: try again once it is Running. It is Failed if it got SIGBUS.
  char* touch(Cache& cache, uint32_t thread, SegmentId segment, PageIndex page, Access access,
              uint16_t offset = 0) {
    KS_CHECK(state(thread) != State::Waiting);
    threads_[thread] = {State::Running, true};
    if (auto found = pages_.find({segment, page}); found != pages_.end()) {
      Page& stored = found->second;
      if ((access == Access::Read ? stored.readers : stored.writers).contains(thread))
        return stored.bytes.data();
    }
    threads_[thread].state = State::Waiting;
    Fault fault{segment, page, access, thread, 0, on_begin_remote_exec != nullptr, thread};
    fault.offset = offset;
    cache.fault(fault);
    return nullptr;
  }

  State state(uint32_t thread) const {
    auto found = threads_.find(thread);
    return found == threads_.end() ? State::Running : found->second.state;
  }

  // A fault of the thread may still be answered later, so its number must not be used again.
  void end_thread(uint32_t thread) { threads_.erase(thread); }

  // As the kernel does for I/O. The page's bytes may be used until it is let go.
  void set_io_hold(SegmentId segment, PageIndex page, IoHold io_hold) {
    filled(segment, page).io_hold = io_hold;
  }

  // As a hardware error does.
  void destroy(SegmentId segment, PageIndex page) {
    filled(segment, page) = {.bytes = std::string(kPageSize, 0), .destroyed = true};
  }

  void make_system_call(uint32_t process) { silent_.erase(process); }

  size_t filled_pages() const { return pages_.size(); }

  uint64_t ranges_mapped = 0;

  // What deaths_committed() says. Call Cache::on_deaths_committed after setting it again.
  bool committed = true;

  // If set, runs at the next such question, as the ends that it notices do.
  std::function<void()> on_deaths_asked;

  // A thread that faults in this range is bound to write the rest of it.
  PageRange bound_to_write;

  // If set, is what the next proof finds instead.
  std::optional<Prospect> next_prospect;

  // If set, is offered each departure, and says whether it will call finish() on it some time.
  std::function<bool(std::shared_ptr<Background>)> on_leave;

  // If set, is offered each save, and says whether its pages are to be copied first, and be busy meanwhile.
  std::function<bool(const ExtentId&)> on_save;

  // Faults may execute remotely only if these are set.
  std::function<void(const Fault&)> on_begin_remote_exec;
  std::function<void(const Fault&, const std::optional<x86::Registers>&)> on_end_remote_exec;

  void fill(SegmentId segment, PageIndex first, const Bytes& data) override {
    KS_CHECK(data.size() % kPageSize == 0);
    for (size_t offset = 0; offset < data.size(); offset += kPageSize) {
      add(segment, first + offset / kPageSize, std::string(data.Subcord(offset, kPageSize)));
    }
  }

  void fill_zeros(SegmentId segment, PageRange range) override {
    for (PageIndex page = range.first; page < range.end(); ++page)
      add(segment, page, std::string(kPageSize, 0));
  }

  void resume(const Fault& fault, std::span<const PageRange> ranges, Access access) override {
    KS_CHECK(ranges.front().first <= fault.page && fault.page < ranges.front().end());
    ranges_mapped += ranges.size();
    for (PageRange range : ranges) {
      for (PageIndex page = range.first; page < range.end(); ++page) {
        Page& stored = filled(fault.segment, page);
        stored.readers.insert(fault.thread);
        if (access == Access::Write) stored.writers.insert(fault.thread);
      }
    }
    wake(fault.thread, State::Running);
  }

  Prospect foresee(const Fault& fault) override {
    if (next_prospect) return *std::exchange(next_prospect, std::nullopt);
    const PageIndex first = std::max(bound_to_write.first, fault.page);
    if (first != fault.page || first >= bound_to_write.end()) return {};
    return {{{fault.segment, {first, bound_to_write.end() - first}}}};
  }

  void fail(const Fault& fault) override { wake(fault.thread, State::Failed); }

  void begin_remote_exec(const Fault& fault) override { on_begin_remote_exec(fault); }
  void end_remote_exec(const Fault& fault, const std::optional<x86::Registers>& registers) override {
    wake(fault.thread, State::Running);
    on_end_remote_exec(fault, registers);
  }

  Busy secure(const Leaving& leaving) override {
    Busy busy{.retry = 1ms};
    const PageSet all = leaving.written | leaving.dropped;
    for (unsigned place = all.next(0); place < kExtentPages; place = all.next(place + 1)) {
      Page& stored = filled(leaving.segment, leaving.first + place);
      if (leaving.written.has(place)) stored.writers.clear();
      if (leaving.reason == Leaving::Reason::Final) stored.io_hold = IoHold::None;
      if (stored.io_hold != IoHold::None) busy.pages |= PageSet::of(place);
    }
    copy_ = nullptr;
    const auto extent = ExtentId::of(leaving.segment, leaving.first);
    const bool was_offered = offered_.erase(extent) > 0;
    const bool may_wait =
        leaving.reason == Leaving::Reason::Chosen || leaving.reason == Leaving::Reason::Released;
    if (busy.pages.any() || leaving.dropped.any() || !may_wait || on_save == nullptr) return busy;
    if (was_offered) {
      copy_ = allocate_block(leaving.written.count() * kPageSize);
      if (leave_now(leaving, copy_).any()) copy_ = nullptr;
    } else if (on_save(extent)) {
      offered_.insert(extent);
      busy = {leaving.written, 50ms};
    }
    return busy;
  }

  Block take_copy() override { return std::exchange(copy_, nullptr); }

  void drop(SegmentId segment, PageRange range) override {
    for (PageIndex page = range.first; page < range.end(); ++page)
      KS_CHECK(filled(segment, page).io_hold == IoHold::None && pages_.erase({segment, page}) == 1);
  }

  PageSet copy(SegmentId segment, PageRange range, char* out) override {
    PageSet destroyed;
    for (PageIndex page = range.first; page < range.end(); ++page) {
      const Page& stored = filled(segment, page);
      KS_CHECK(stored.writers.empty() && stored.io_hold == IoHold::None);
      out += stored.bytes.copy(out, kPageSize);
      if (stored.destroyed) destroyed |= PageSet::of(place_of(page));
    }
    return destroyed;
  }

  std::shared_ptr<Background> leave_later(const Leaving& leaving, const Block& out) override {
    finish_leaving(leaving.segment, leaving.first);
    const auto work = std::make_shared<Departing>(*this, leaving, out);
    if (on_leave == nullptr || !on_leave(work)) return nullptr;
    return departing_[{leaving.segment, leaving.first}] = work;
  }

  // If on_leave takes it, `out` holds rubbish until the work is done.
  std::shared_ptr<Background> salvage(const Leaving& leaving, const Block& out) override {
    const size_t size = leaving.written.count() * kPageSize;
    const auto work = std::make_shared<Salvaging>();
    finish_leaving(leaving.segment, leaving.first);
    secure(leaving);
    work->unread = leave_now(leaving, out);
    if (size == 0) return nullptr;
    if (on_leave == nullptr || !on_leave(work)) return work;
    work->bytes.assign(out.get(), size);
    work->out = out;
    std::fill_n(out.get(), size, '?');
    return work;
  }

  std::string_view peek(SegmentId segment, PageRange range) override {
    peeked_.clear();
    for (PageIndex page = range.first; page < range.end(); ++page) peeked_ += filled(segment, page).bytes;
    pages_peeked += range.count;
    return peeked_;
  }

  std::string_view peek_part(SegmentId segment, PageIndex page, size_t offset, size_t size) override {
    return std::string_view(filled(segment, page).bytes).substr(offset, size);
  }

  uint64_t pages_peeked = 0;

  void forget(SegmentId segment) override {
    for (const auto& [extent, work] : departing_) {
      if (extent.first == segment) work->finish();
    }
    auto next = pages_.lower_bound({segment, 0});
    KS_CHECK(next == pages_.end() || next->first.first != segment);
  }

  bool has_run(uint32_t thread) override {
    auto found = threads_.find(thread);
    return found == threads_.end() || found->second.has_run;
  }

  bool begin_silence(const Fault& fault) override { return silent_.insert(fault.process).second; }
  bool is_silent(uint32_t process) override { return silent_.contains(process); }
  void end_silence(uint32_t process) override { silent_.erase(process); }

  bool deaths_committed() override {
    if (on_deaths_asked != nullptr) std::exchange(on_deaths_asked, nullptr)();
    return committed;
  }

 private:
  struct Page {
    std::string bytes;
    std::set<uint32_t> readers;
    std::set<uint32_t> writers;
    IoHold io_hold = IoHold::None;
    bool destroyed = false;
  };

  struct Thread {
    State state = State::Running;
    bool has_run = true;
  };

  struct Departing final : Background {
    Departing(FakeMemory& owner, const Leaving& pages, Block block)
        : memory(owner), leaving(pages), out(std::move(block)) {}

    bool done() const override { return finished; }
    void finish() override {
      if (!std::exchange(finished, true)) unread = memory.leave_now(leaving, out);
    }
    PageSet destroyed() const override { return unread; }

    FakeMemory& memory;
    Leaving leaving;
    Block out;
    bool finished = false;
    PageSet unread;
  };

  struct Salvaging final : Background {
    bool done() const override { return out == nullptr; }
    void finish() override {
      if (!done()) bytes.copy(std::exchange(out, nullptr).get(), bytes.size());
    }
    PageSet destroyed() const override { return unread; }

    std::string bytes;
    Block out;
    PageSet unread;
  };

  void finish_leaving(SegmentId segment, PageIndex page) {
    if (const auto found = departing_.extract({segment, page - place_of(page)})) found.mapped()->finish();
  }

  void add(SegmentId segment, PageIndex page, std::string bytes) {
    if (pages_.contains({segment, page})) finish_leaving(segment, page);
    KS_CHECK(pages_.try_emplace({segment, page}, Page{std::move(bytes)}).second);
  }

  Page& filled(SegmentId segment, PageIndex page) {
    auto found = pages_.find({segment, page});
    KS_CHECK(found != pages_.end());
    return found->second;
  }

  void wake(uint32_t thread, State state) {
    auto found = threads_.find(thread);
    if (found == threads_.end()) return;
    KS_CHECK(found->second.state == State::Waiting);
    found->second = {state, false};
  }

  std::map<std::pair<SegmentId, PageIndex>, Page> pages_;
  std::map<uint32_t, Thread> threads_;
  std::map<std::pair<SegmentId, PageIndex>, std::shared_ptr<Background>> departing_;  // by extent
  std::set<uint32_t> silent_;
  std::string peeked_;
  std::set<ExtentId> offered_;
  Block copy_;
};

}  // namespace keyspan::pages
