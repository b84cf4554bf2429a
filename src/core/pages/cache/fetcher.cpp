#include "pages/cache/fetcher.h"

#include "base/check.h"
#include "base/probe.h"

namespace keyspan::pages {
namespace {

constexpr Duration kThreadMemory = 10min;  // a habit must outlast the computing between two uses
constexpr size_t kMaxRanges = 64;          // mapped for one fault

// A scan must have written this many pages before the extents behind it are saved without waiting for them to
// go quiet.
constexpr uint64_t kLengthToWriteBehind = 16 * uint64_t{kExtentPages};

constexpr uint64_t kExtentsShown = 8;  // to a sweep, at one fault

}  // namespace

Fetcher::Fetcher(const CacheOptions& options, const Clock& clock, Memory& memory, Holdings& holdings,
                 Holds& holds, Outbox& outbox, Saver& saver, CacheStats& stats)
    : options_(options),
      clock_(clock),
      memory_(memory),
      holdings_(holdings),
      holds_(holds),
      outbox_(outbox),
      saver_(saver),
      stats_(stats) {}

void Fetcher::fault(const Fault& fault) {
  ++stats_.faults;
  const SegmentInfo* segment = holdings_.attached(fault.segment);
  KS_CHECK(segment != nullptr);
  if (fault.page >= page_count(*segment)) return memory_.fail(fault);

  Holding& holding = holdings_.get(ExtentId::of(fault.segment, fault.page));
  holdings_.touch(holding);
  const unsigned place = place_of(fault.page);
  const bool hit = holding.allowing(fault.access).has(place);
  Thread& thread = thread_of(fault);
  forget_old_writes(thread);
  const std::optional<Habits::Guess> habit = habits_.follow(fault, holding.held.has(place), clock_.now());
  // A fault that only measures a run tells a scan nothing.
  if (hit && std::exchange(thread.stop, {}) == std::pair(fault.segment, fault.page) &&
      fault.access == Access::Write)
    return resume(holding, fault);
  Scan* scan = habit ? nullptr : &follow(thread, fault, hit || holding.asked().has(place));
  Batch batch;
  if (hit) {
    resume(holding, fault);
  } else {
    ++stats_.misses;
    holds_.missed(fault, clock_.now());
    holding.faults.push_back(fault);
    demand(batch, holding, fault.page, habit ? habit->access : std::max(scan->access(), fault.access));
  }
  if (habit) {
    if (!hit) guess(batch, *segment, habit->range, habit->access);
    if (!hit && habit->access == Access::Write)
      waiting_to_write_[fault.thread] = {fault.segment, habit->range};
    return send(batch);
  }
  if (!fault.alone && !guess(batch, *scan) && std::ranges::find(hungry_, fault.thread) == hungry_.end())
    hungry_.push_back(fault.thread);
  if (!hit && scan->access() == Access::Write)
    waiting_to_write_[fault.thread] = {fault.segment, scan->ahead()};
  send(batch);

  if (fault.access == Access::Write && !scan->strided() && scan->length() >= kLengthToWriteBehind) {
    if (const Holding* behind = holdings_.find({fault.segment, holding.id.index - 2}))
      saver_.write_behind(*behind);
    forewarn(*scan, *segment);
  }
}

// An extent of which this node has no copy is probably untouched.
void Fetcher::forewarn(Scan& scan, const SegmentInfo& segment) {
  while (const std::optional<uint64_t> index = scan.next_to_forewarn()) {
    const Holding* holding = holdings_.find({segment.id, *index});
    if (holding != nullptr && holding->writable.none()) outbox_.send(holding->shard, Forewarn{holding->id});
  }
}

Fetcher::Thread& Fetcher::thread_of(const Fault& fault) {
  const Time now = clock_.now();
  if (now >= next_sweep_) {
    for (auto next = threads_.begin(); next != threads_.end();) {
      const auto& [id, thread] = *next++;
      if (now - thread.last_fault > kThreadMemory) forget_thread(id);
    }
    next_sweep_ = now + kThreadMemory;
  }
  Thread& thread = threads_[fault.thread];
  thread.last_fault = now;
  return thread;
}

void Fetcher::forget_thread(uint32_t thread) {
  habits_.forget_thread(thread);
  threads_.erase(thread);
  waiting_to_write_.erase(thread);
}

Scan& Fetcher::follow(Thread& thread, const Fault& fault, bool covered) {
  Scan& scan = thread.scans.follow(fault, covered);
  scan.active(clock_.now(), thread.released);
  return scan;
}

void Fetcher::release(uint32_t thread) {
  const auto found = threads_.find(thread);
  if (found == threads_.end()) return;
  found->second.released = clock_.now();
  waiting_to_write_.erase(thread);  // a signal handler may have left the fault
  for (const auto& [segment, range] : habits_.release(thread)) {
    for (PageIndex page = range.first; page < range.end(); page += kExtentPages - place_of(page)) {
      if (const Holding* holding = holdings_.find(ExtentId::of(segment, page)))
        saver_.pass_on(*holding, holding->id.clip(range));
    }
  }
}

// The others may have finished without a release of their own, so they ask for no more until they fault.
void Fetcher::save_writes() {
  for (uint32_t id : hungry_) {
    const auto thread = threads_.find(id);
    if (thread == threads_.end() || waiting_to_write_.contains(id)) continue;
    for (Scan& scan : thread->second.scans.all()) scan.pause_writing();
  }
  saver_.flush_all([&](const ExtentId& extent) {
    PageSet expected;
    for (const auto& [id, ahead] : waiting_to_write_) {
      if (ahead.segment == extent.segment) expected |= extent.clip(ahead.range);
    }
    return expected;
  });
}

void Fetcher::forget_old_writes(Thread& thread) const {
  const Time since = std::max(thread.released, clock_.now() - options_.quiet);
  for (Scan& scan : thread.scans.all()) scan.forget_writes_before(since);
}

void Fetcher::retry_faults(Holding& holding, const PageSet& lost) {
  Batch batch;
  for (const Fault& fault : std::exchange(holding.faults, {})) {
    const unsigned place = place_of(fault.page);
    if (lost.has(place)) {
      ++stats_.lost_faults;
      forget_fault(fault);
      memory_.fail(fault);
    } else if (holding.allowing(fault.access).has(place)) {
      resume(holding, fault);
      holds_.answered(fault, clock_.now());
    } else {
      holding.faults.push_back(fault);
      demand(batch, holding, fault.page, fault.access);
    }
  }
  send(batch);
}

void Fetcher::fail_for_memory(Holding& holding, const PageSet& pages) {
  saver_.drop_at_once(holding, pages);
  std::erase_if(holding.faults, [&](const Fault& fault) {
    const unsigned place = place_of(fault.page);
    if (!pages.has(place) || (fault.access == Access::Read && holding.asked_to_write.has(place)))
      return false;
    ++stats_.refused_faults;
    forget_fault(fault);
    memory_.fail_for_memory(fault);
    return true;
  });
}

void Fetcher::put_off_faults(Holding& holding, const PageSet& lost, const Origin& holder) {
  if (lost.none() || !outbox_.may_return(holder)) return;
  std::erase_if(holding.faults, [&](const Fault& fault) {
    if (!lost.has(place_of(fault.page)) || !lost_waits_.add(fault, holder, clock_.now())) return false;
    forget_fault(fault);
    return true;
  });
}

void Fetcher::tick() {
  for (const Fault& fault : lost_waits_.take_due(clock_.now())) {
    Holding& holding = holdings_.get(ExtentId::of(fault.segment, fault.page));
    holds_.missed(fault, clock_.now());
    holding.faults.push_back(fault);
    retry_faults(holding, {});
  }
}

void Fetcher::forget_segment(SegmentId segment) {
  habits_.forget_segment(segment);
  lost_waits_.forget(segment);
}

void Fetcher::forget_faults(Holding& holding) {
  for (const Fault& fault : std::exchange(holding.faults, {})) forget_fault(fault);
}

void Fetcher::forget_fault(const Fault& fault) {
  holds_.forget(fault.thread);
  habits_.forget_thread(fault.thread);
  waiting_to_write_.erase(fault.thread);
}

// Maps the whole run of usable pages around the fault, since a fault costs as much as mapping a hundred.
void Fetcher::resume(Holding& holding, const Fault& fault) {
  waiting_to_write_.erase(fault.thread);
  const unsigned place = place_of(fault.page);
  const PageSet& behind = fault.access == Access::Read ? holding.held : holding.open;
  const unsigned first = behind.run_start(place);
  const auto found = threads_.find(fault.thread);
  Scan* scan = found == threads_.end() ? nullptr : found->second.scans.at(fault);
  if (scan != nullptr) scan->active(clock_.now(), found->second.released);
  if (scan != nullptr && resume_sweep(holding, fault, *scan)) return;
  const PageIndex start = holding.id.first_page();
  unsigned usable = holding.allowing(fault.access).run_end(place);
  if (scan != nullptr) usable = std::min<PageIndex>(usable, scan->stop() - start);
  const unsigned end = std::min<PageIndex>(usable, habits_.resume(fault, clock_.now()) - start);
  holdings_.expose(holding, PageSet::span(first, end), fault.access);
  std::vector<PageRange> ranges{holding.id.range(first, end)};
  if (end < usable && found != threads_.end()) found->second.stop = {fault.segment, start + end};
  if (scan != nullptr) {
    scan->mapped(holding.id.range(first, usable));
    add_rows(*scan, fault.access, ranges);
  }
  memory_.resume(fault, ranges, fault.access);
}

// Memory needs time to make saved pages writable again, so a sweep that has come round is shown the extents
// ahead of it too. Every other one's first page is left out: its fault keeps the scan going.
bool Fetcher::resume_sweep(Holding& holding, const Fault& fault, Scan& scan) {
  if (fault.access != Access::Write || place_of(fault.page) != 0 || scan.strided() ||
      scan.length() < kExtentPages || !saver_.is_swept(holding))
    return false;
  std::vector<PageRange> ranges;
  std::optional<PageIndex> next_fault;
  ExtentId id = holding.id;
  for (Holding* next = &holding; next != nullptr && saver_.is_swept(*next); next = holdings_.find(id)) {
    const unsigned first = next != &holding && id.index % 2 == 0 ? 1 : 0;
    if (first != 0 && !next_fault) next_fault = id.first_page();
    const bool shown = next->open.covers(PageSet::span(1, kExtentPages));
    if (next == &holding || !shown) {
      const unsigned end = shown && !holding.open.has(0) ? 1 : kExtentPages;
      holdings_.expose(*next, PageSet::span(first, end), Access::Write);
      ranges.push_back(id.range(first, end));
    }
    if (++id.index == holding.id.index + kExtentsShown) break;
  }
  scan.mapped({fault.page, next_fault.value_or(id.first_page()) - fault.page});
  memory_.resume(fault, ranges, Access::Write);
  return true;
}

// Adds the scan's next rows, as far as they have arrived.
void Fetcher::add_rows(const Scan& scan, Access access, std::vector<PageRange>& ranges) {
  // Fewer faults also send requests in larger batches. But a page shown to a writer must be saved, used or
  // not.
  const uint64_t most = (access == Access::Read ? 4 : 1) * uint64_t{kExtentPages};
  uint64_t pages = ranges.front().count;
  for (uint64_t distance = 1; distance <= scan.rows_to_map(); ++distance) {
    for (PageRange row = scan.row_ahead(distance); row.count != 0;) {
      Holding* holding = holdings_.find(ExtentId::of(scan.segment(), row.first));
      if (holding == nullptr || ranges.size() >= kMaxRanges || pages >= most) return;
      const PageSet part = holding->id.clip(row);
      if (!holding->allowing(access).covers(part)) return;
      holdings_.expose(*holding, part, access);
      ranges.push_back({row.first, part.count()});
      pages += part.count();
      row = {row.first + part.count(), row.count - part.count()};
    }
  }
}

// A page that is already asked for is asked for again only if the answer does not do.
void Fetcher::demand(Batch& batch, Holding& holding, PageIndex page, Access access) {
  const PageSet pages = PageSet::of(place_of(page)) - holding.asked();
  if (pages.any()) ask(batch, holding, pages, access).needed |= pages;
}

bool Fetcher::has_room(Access access) const {
  return holdings_.asked_pages() * kPageSize < options_.bytes_in_flight &&
         (access == Access::Read || outbox_.unsaved_bytes() < options_.bytes_in_flight);
}

// Returns false if the scan would have gone further, given room.
bool Fetcher::guess(Batch& batch, Scan& scan) {
  const SegmentInfo* segment = holdings_.attached(scan.segment());
  if (segment == nullptr) return true;
  const Access access = scan.access();
  while (has_room(access)) {
    const std::optional<PageRange> next = scan.next_guess(options_.capacity / kPageSize / 8);
    if (!next) return true;
    guess(batch, *segment, *next, access);
  }
  KS_PROBE("pages: scan waits for room in flight");
  return false;
}

void Fetcher::guess(Batch& batch, const SegmentInfo& segment, PageRange range, Access access) {
  const PageIndex end = std::min(range.end(), page_count(segment));
  for (PageIndex page = range.first; page < end; page += kExtentPages - place_of(page)) {
    Holding& holding = holdings_.get(ExtentId::of(segment.id, page));
    const PageSet pages = holding.id.clip({page, end - page}) - holding.allowing(access) - holding.asked();
    if (pages.any()) ask(batch, holding, pages, access).guessed |= pages;
  }
}

void Fetcher::feed_scans() {
  for (size_t turns = hungry_.size(); turns > 0 && has_room(Access::Read); --turns) {
    const uint32_t id = hungry_.front();
    hungry_.pop_front();
    auto thread = threads_.find(id);
    if (thread == threads_.end()) continue;
    Batch batch;
    bool fed = true;
    forget_old_writes(thread->second);
    for (Scan& scan : thread->second.scans.all()) fed &= guess(batch, scan);
    if (!fed) hungry_.push_back(id);
    send(batch);
  }
}

Request& Fetcher::ask(Batch& batch, Holding& holding, const PageSet& pages, Access access) {
  holdings_.ask(holding, pages, access);
  const SegmentInfo& segment = *holdings_.attached(holding.id.segment);
  const Request request{
      .extent = holding.id, .born = segment.born, .access = access, .creator = segment.creator};
  return batch.try_emplace({holding.id, access}, request).first->second;
}

void Fetcher::send(Batch& batch) {
  for (auto& [key, request] : batch) {
    const Holding& holding = *holdings_.find(request.extent);
    request.remote_ok = request.needed;
    for (const Fault& fault : holding.faults) {
      if (!fault.may_exec_remotely) request.remote_ok -= PageSet::of(place_of(fault.page));
      if (fault.access == Access::Write) request.proven |= PageSet::of(place_of(fault.page));
    }
    if (options_.risky_write_ahead) request.proven = PageSet::all();
    outbox_.send(holding.shard, request);
  }
}

}  // namespace keyspan::pages
