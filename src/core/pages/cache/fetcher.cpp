#include "pages/cache/fetcher.h"

#include "base/check.h"
#include "base/probe.h"

namespace keyspan::pages {
namespace {

constexpr Duration kThreadMemory = 10min;  // what it has taught must outlast the computing between two uses

// A scan must have written this many pages before the extents behind it are saved without waiting for them to
// go quiet.
constexpr uint64_t kLengthToWriteBehind = 16 * uint64_t{kExtentPages};

constexpr size_t kRunsBeforeRows = 4;

constexpr unsigned kMostHaloMisses = 24;  // between two calls

// Pages from a fault.
constexpr uint64_t kMostTakenBack = 2 * uint64_t{kExtentPages};
constexpr uint64_t kNearProof = 2 * uint64_t{kExtentPages};
constexpr uint64_t kFurthestProof = 256 * uint64_t{kExtentPages};

}  // namespace

Fetcher::Fetcher(const CacheOptions& options, const Clock& clock, Memory& memory, Holdings& holdings,
                 Holds& holds, Outbox& outbox, Saver& saver, Requests& requests, Sharing& sharing,
                 WorkingSets& working_sets, Prefetcher& prefetcher, Releaser& releaser, CacheStats& stats)
    : options_(options),
      clock_(clock),
      memory_(memory),
      holdings_(holdings),
      holds_(holds),
      outbox_(outbox),
      saver_(saver),
      requests_(requests),
      sharing_(sharing),
      working_sets_(working_sets),
      prefetcher_(prefetcher),
      releaser_(releaser),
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
  FaultingThread& thread = thread_of(fault);
  if (fault.access == Access::Write && holding.kept.has(place)) {
    saver_.private_runs().on_write(holding, clock_.now());
    return mapper_.resume(holding, fault);
  }
  forget_old_writes(thread);
  const uint64_t saved_run = hit ? 0 : run_gone_back_to(holding, fault);
  const bool followed = mapper_.is_followed(holding, fault);
  const Forecast forecast =
      followed || !hit ? working_sets_.on_fault(fault, followed, thread.in_rows, clock_.now()) : Forecast();
  const Routes::Progress progress =
      followed || !hit ? holds_.routes().on_fault(fault, clock_.now()) : Routes::Progress();
  if (progress.moved || (!hit && holds_.routes().is_following(fault.thread))) saver_.reconsider_recalls();
  if (progress.on_route) return retrace(thread, holding, fault, progress.moved);
  const bool foreseen =
      working_sets_.trail(fault.thread).foreseen().has(fault.segment, fault.page, fault.access);
  // A fault that only measures a run tells a scan nothing.
  const bool measures = hit && thread.stops.erase({fault.segment, fault.page}) > 0;
  // Nor does one in a halo, which is too short for a scan, and is read in several places at once.
  const std::optional<PageRange> halo = halo_at(thread, fault);
  // Many runs of a usual length may be rows.
  const bool is_row = forecast.guessed.has(fault.segment, fault.page, fault.access) &&
                      working_sets_.trail(fault.thread).starts().size() >= kRunsBeforeRows;
  Scan* scan = (foreseen && !is_row) || measures || halo
                   ? nullptr
                   : &follow(thread, fault, hit || holding.asked().has(place));
  if (scan != nullptr && followed)
    thread.in_rows = scan->rows_to_map() > 0 || (thread.in_rows && scan->strided());
  thread.at_random = !hit && is_random_read(holding, fault, scan);
  if (thread.at_random) random_reads_.on_miss(holding.id);
  if (fault.access == Access::Write) random_reads_.on_write(holding.id);
  const Footprint::Part pass = holds_.passes().on_fault(fault, !hit, clock_.now());
  if (hit) {
    mapper_.resume(holding, fault);
  } else {
    thread.goes_back |=
        fault.access == Access::Write && holding.held.has(place) &&
        working_sets_.trail(fault.thread).used().has(fault.segment, fault.page, Access::Write);
    wait(thread, holding, fault);
    if (sharing_.migratory(holding.id).has(place)) holds_.routes().on_unforeseen(fault.thread);
    come_back_for_ends(holding);
    const bool will_write =
        scan != nullptr
            ? scan->access() == Access::Write
            : prefetcher_.writes_soon(fault.thread, forecast) && !prefetcher_.writes_later(fault) &&
                  working_sets_.trail(fault.thread).foreseen().has(fault.segment, fault.page, Access::Write);
    // A forecast's pages are asked for with such proof as there is. A copy shows that this was not enough.
    // Under a lock, a proof also spares the faults that would measure a habit's run while its rights are out.
    const bool by_habit = forecast.guessed.has(fault.segment, fault.page, Access::Write) &&
                          working_sets_.lock_of(fault.thread) != Lock();
    const bool worth_proving = !is_well_known(fault) && !holding.asked_to_write.has(place) &&
                               (!foreseen || by_habit || holding.held.has(place));
    demand(holding, fault, will_write ? Access::Write : fault.access);
    // Ahead of weaker guesses, which the shard would refuse for the record's hottest page.
    requests_.add(fault.thread, holding, pass.written, Access::Write, Requests::Basis::Expected);
    requests_.add(fault.thread, holding, pass.used, Access::Read, Requests::Basis::Expected);
    if (pass.used.any()) holds_.keep_nothing(fault.thread);
    // If the thread waited for each page of the run, the others would go quiet meanwhile, pass after pass.
    requests_.add(fault.thread, SegmentRange{fault.segment, {fault.page, saved_run}}, Access::Write,
                  Requests::Basis::Ahead);
    // The page that two slabs share is missed in any phase, even while the neighbour writes its own.
    if (halo && !foreseen && !sharing_.migratory(holding.id).has(place)) {
      ++thread.halo_misses;
      requests_.add(fault.thread, SegmentRange{fault.segment, *halo}, Access::Read,
                    Requests::Basis::Expected);
    }
    if (fault.access == Access::Write && worth_proving) prove(fault);
  }
  prefetcher_.on_fault(fault, !hit, forecast);
  if (scan != nullptr && !guess(fault.thread, *scan) &&
      std::ranges::find(hungry_, fault.thread) == hungry_.end())
    hungry_.push_back(fault.thread);
  if (fault.access == Access::Write && !foreseen) write_ahead(thread, fault);
  requests_.send(working_sets_.lock_of(fault.thread));
  if (thread.at_random) fetch_in_bulk();

  if (fault.access != Access::Write) return;
  if (place == 0) write_behind(thread, fault, foreseen);
  if (scan != nullptr && !scan->strided() && scan->length() >= kLengthToWriteBehind)
    forewarn(*scan, *segment);
}

void Fetcher::wait(FaultingThread& thread, Holding& holding, const Fault& fault) {
  ++stats_.misses;
  thread.waits_in_full = !holding.asked().has(place_of(fault.page));
  holds_.missed(fault, clock_.now());
  holding.faults.emplace_back(fault).contended = holds_.is_contended(fault.thread);
}

// For a fault on the thread's route. After a miss, whatever it has had to give up is asked for again.
void Fetcher::retrace(FaultingThread& thread, Holding& holding, const Fault& fault, bool moved) {
  const auto ask = [&](const Routes::Leg& leg, bool is_new) {
    using enum Requests::Basis;
    const auto add = [&](const PageSet& pages, Access access, Requests::Basis basis) {
      requests_.add(fault.thread, leg.extent, pages, access, basis);
    };
    add(leg.in_turn, Access::Write, InTurn);
    if (is_new) {
      add(leg.sure.written, Access::Write, Expected);
      add(leg.mapped.written, Access::Write, Ahead);
    }
    add(leg.sure.used - leg.sure.written, Access::Read, Expected);
    if (is_new) add(leg.mapped.used, Access::Read, Ahead);
  };
  const unsigned place = place_of(fault.page);
  const bool hit = holding.allowing(fault.access).has(place);
  thread.at_random = false;
  if (fault.access == Access::Write) random_reads_.on_write(holding.id);
  if (hit) {
    mapper_.resume(holding, fault);
  } else {
    const Routes::Leg& leg = *holds_.routes().leg_at(fault);
    const bool worth_proving =
        fault.access == Access::Write && !holding.asked_to_write.has(place) && !leg.in_turn.has(place);
    wait(thread, holding, fault);
    demand(holding, fault, leg.sure.written.has(place) ? Access::Write : fault.access);
    if (worth_proving) prove(fault);
    ask(leg, thread.waits_in_full);
  }
  if (moved || !hit) {
    holds_.routes().for_each_ahead(fault.thread, [&](const Routes::Leg& leg, bool is_new) {
      if (!requests_.has_room(Access::Read)) return false;
      ask(leg, is_new);
      return true;
    });
  }
  requests_.send(working_sets_.lock_of(fault.thread));
}

void Fetcher::end_route(const SyncCall& call) {
  FaultingThread& thread = threads_.at(call.thread);
  thread.in_rows = false;
  if (thread.halo_misses < kMostHaloMisses) thread.halo_misses = 0;
  if (holds_.routes().is_following(call.thread)) saver_.reconsider_recalls();
  if (holds_.routes().end(call.thread, working_sets_.unlocks(call)))
    working_sets_.trail(call.thread).teach_nothing();
}

// A thread that has once missed too often for that reads far beyond its slab, and is left to its scans.
std::optional<PageRange> Fetcher::halo_at(const FaultingThread& thread, const Fault& fault) const {
  if (fault.access != Access::Read || thread.halo_misses >= kMostHaloMisses) return std::nullopt;
  return sharing_.halo_at(fault);
}

// How many pages, from the fault on, were saved in the middle of the thread's work on them.
uint64_t Fetcher::run_gone_back_to(const Holding& holding, const Fault& fault) {
  if (fault.access != Access::Write || !holding.held.has(place_of(fault.page))) return 0;
  const Footprint& used = working_sets_.trail(fault.thread).used();
  const uint64_t in_this_interval = used.run_length(fault.segment, fault.page, Access::Write);
  // A private run is saved if its writer stays away for longer than it used to.
  const unsigned place = place_of(fault.page);
  const unsigned once_private =
      sharing_.rewritten(holding.id, holding.held, Sharing::kPrivateAfter + 1).run_end(place) - place;
  return std::min(
      std::max<uint64_t>(in_this_interval, once_private >= PrivateRuns::kShortest ? once_private : 0),
      kMostTakenBack);
}

// Asks for the first pages that the thread is bound to write. A scan will come to the rest.
void Fetcher::prove(const Fault& fault) {
  const auto within = [&](PageRange range, uint64_t distance) {
    const PageIndex first = std::max(range.first, fault.page - std::min(fault.page, distance));
    return PageRange{first, std::max(first, std::min(range.end(), fault.page + distance)) - first};
  };
  Footprint bound;
  Footprint near;
  for (const PageRange range : memory_.foresee_writes(fault)) {
    bound.add(fault.segment, within(range, kFurthestProof), Access::Write);
    near.add(fault.segment, within(range, kNearProof), Access::Write);
  }
  requests_.prove(fault.thread, bound);
  if (near.count() < 2) return;
  KS_PROBE("pages: a run of writes is proven");
  for (const auto& [extent, part] : near.parts())
    requests_.add(fault.thread, extent, part.written, Access::Write, Requests::Basis::Expected);
  if (near == bound) working_sets_.trail(fault.thread).foresee(bound, true);
}

// For the holding's latest fault. A loop over a page is no work for its shard.
void Fetcher::come_back_for_ends(Holding& holding) {
  Fault& fault = holding.faults.back();
  if (!working_sets_.is_between_calls(fault.thread) ||
      !(SharedEnds::is_end(working_sets_.trail(fault.thread).used(), fault) ||
        working_sets_.buffers(fault.thread).is_end(fault)))
    return;
  fault.may_exec_remotely = false;
  demand(holding, fault, Access::Write);
  const Footprint ends = saver_.shared_ends().on_miss(fault, clock_.now());
  for (const auto& [extent, part] : ends.parts())
    requests_.add(fault.thread, extent, part.used, Access::Write, Requests::Basis::Late);
}

// A scan loses track of a sweep that comes in rows, or waits long for other pages.
void Fetcher::write_ahead(FaultingThread& thread, const Fault& fault) {
  const bool is_scanned = std::ranges::any_of(thread.scans.all(), [&](const Scan& scan) {
    return scan.segment() == fault.segment && scan.access() == Access::Write &&
           fault.page - scan.position() < scan.ahead().count;
  });
  if (is_scanned || !requests_.has_room(Access::Write)) return;
  const uint64_t count = working_sets_.trail(fault.thread).write_ahead(fault, clock_.now());
  requests_.add(fault.thread, SegmentRange{fault.segment, {fault.page, count}}, Access::Write,
                Requests::Basis::Ahead);
}

// Pages that another node will read can travel while the thread is still writing the next ones.
void Fetcher::write_behind(const FaultingThread& thread, const Fault& fault, bool foreseen) {
  const Trail& trail = working_sets_.trail(fault.thread);
  const bool eager = foreseen && !thread.goes_back;
  if (!eager && trail.pages_used() < kLengthToWriteBehind) return;
  const ExtentId id{fault.segment, fault.page / kExtentPages - 2};
  Holding* behind = holdings_.find(id);
  if (behind == nullptr) return;
  if (trail.pages_used() >= kLengthToWriteBehind) return saver_.write_behind(*behind);
  const PageSet passed = trail.used().in(id).written & behind->open;
  if (passed.any() && sharing_.rewritten(id, passed, 0).none()) saver_.flush(*behind, passed);
}

// Pages that others keep writing are left to the working sets, unless the thread is far beyond them.
bool Fetcher::is_random_read(const Holding& holding, const Fault& fault, const Scan* scan) {
  const unsigned place = place_of(fault.page);
  return fault.access == Access::Read && scan != nullptr && scan->length() == 0 &&
         !holding.asked().has(place) &&
         (!sharing_.moving(holding.id).has(place) || working_sets_.trail(fault.thread).roams());
}

// Bulk leaves a quarter of the room in flight, and of the cache, to pages that are surer to be used.
void Fetcher::fetch_in_bulk() {
  while (holdings_.asked_pages() * kPageSize < options_.bytes_in_flight / 4 * 3) {
    const std::optional<ExtentId> extent = random_reads_.next();
    if (!extent) break;
    const uint64_t pages = stats_.resident_pages + holdings_.asked_pages() + kExtentPages;
    if (pages * kPageSize <= options_.capacity / 4 * 3)
      requests_.add(0, *extent, PageSet::all(), Access::Read, Requests::Basis::Guessed);
  }
  requests_.send();
}

// An extent of which this node has no copy is probably untouched.
void Fetcher::forewarn(Scan& scan, const SegmentInfo& segment) {
  while (const std::optional<uint64_t> index = scan.next_to_forewarn()) {
    const Holding* holding = holdings_.find({segment.id, *index});
    if (holding != nullptr && holding->writable.none()) outbox_.send(holding->shard, Forewarn{holding->id});
  }
}

FaultingThread& Fetcher::thread_of(const Fault& fault) {
  const Time now = clock_.now();
  if (now >= next_sweep_) {
    for (auto next = threads_.begin(); next != threads_.end();) {
      const auto& [id, thread] = *next++;
      if (now - thread.last_fault > kThreadMemory) forget_thread(id);
    }
    next_sweep_ = now + kThreadMemory;
  }
  FaultingThread& thread = threads_[fault.thread];
  thread.process = fault.process;
  thread.last_fault = now;
  return thread;
}

void Fetcher::forget_thread(uint32_t thread) {
  threads_.erase(thread);
  mapper_.ahead().forget(thread);
  requests_.forget_proof(thread);
  saver_.shared_ends().forget(thread);
  holds_.routes().forget_thread(thread);
  saver_.reconsider_recalls();
  prefetcher_.forget_thread(thread);
  releaser_.forget_thread(thread);
  working_sets_.forget_thread(thread);
}

Scan& Fetcher::follow(FaultingThread& thread, const Fault& fault, bool covered) {
  Scan& scan = thread.scans.follow(fault, covered);
  scan.active(clock_.now(), thread.released);
  return scan;
}

void Fetcher::release(uint32_t thread) {
  const auto found = threads_.find(thread);
  if (found != threads_.end()) found->second.released = clock_.now();
}

void Fetcher::pause_writing() {
  for (auto& [id, thread] : threads_) {
    for (Scan& scan : thread.scans.all()) scan.pause_writing();
  }
}

void Fetcher::stop_writing_ahead(uint32_t process) {
  for (auto& [id, thread] : threads_) {
    if (thread.process != process) continue;
    for (Scan& scan : thread.scans.all()) scan.pause_writing();
    prefetcher_.forget_thread(id);
  }
}

void Fetcher::forget_old_writes(FaultingThread& thread) const {
  const Time since = std::max(thread.released, clock_.now() - options_.quiet);
  for (Scan& scan : thread.scans.all()) scan.forget_writes_before(since);
}

void Fetcher::retry_faults(Holding& holding, const PageSet& lost) {
  for (const Fault& fault : std::exchange(holding.faults, {})) {
    const unsigned place = place_of(fault.page);
    if (lost.has(place)) {
      ++stats_.lost_faults;
      forget_fault(fault);
      memory_.fail(fault);
    } else if (holding.allowing(fault.access).has(place)) {
      if (const auto thread = threads_.find(fault.thread); thread != threads_.end()) {
        const Duration waited = clock_.now() - thread->second.last_fault;
        working_sets_.trail(fault.thread).waited(waited);
        // Or good forecasts would shorten the estimate until they were given up on before they came.
        if (thread->second.waits_in_full || waited > prefetcher_.usual_wait())
          prefetcher_.on_miss_answered(waited);
        saver_.shared_ends().on_answered(fault.thread, prefetcher_.usual_wait(), clock_.now());
        if (thread->second.at_random) random_reads_.on_wait(waited);
      }
      mapper_.resume(holding, fault);
      holds_.answered(fault, clock_.now());
    } else {
      holding.faults.push_back(fault);
      const bool was_asked = holding.asked().has(place);
      demand(holding, fault, fault.access);
      if (was_asked) continue;
      // Guesses that were refused alone may be granted with a page that is needed from the same writer.
      const Scan* scan = knows(fault.thread) ? threads_.at(fault.thread).scans.at(fault) : nullptr;
      if (scan != nullptr && scan->access() == Access::Read && !halo_at(threads_.at(fault.thread), fault))
        requests_.add(fault.thread, holding.id,
                      holding.id.clip({fault.page, std::max(scan->ahead().count, 2 * scan->length())}),
                      Access::Read, Requests::Basis::Guessed);
    }
  }
  requests_.send();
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
  sharing_.forget(segment);
  lost_waits_.forget(segment);
  random_reads_.forget(segment);
}

void Fetcher::clear() {
  lost_waits_.clear();
  mapper_.ahead().clear();
  random_reads_ = {};
}

void Fetcher::forget_faults(Holding& holding) {
  for (const Fault& fault : std::exchange(holding.faults, {})) forget_fault(fault);
}

void Fetcher::forget_fault(const Fault& fault) { holds_.forget(fault.thread); }

// A page that is already asked for is asked for again only if the answer does not do.
void Fetcher::demand(Holding& holding, const Fault& fault, Access access) {
  requests_.add(fault.thread, holding, PageSet::of(place_of(fault.page)), access, Requests::Basis::Needed);
}

// Returns false if the scan would have gone further, given room.
bool Fetcher::guess(uint32_t thread, Scan& scan) {
  if (holdings_.attached(scan.segment()) == nullptr) return true;
  const Access access = scan.access();
  // A sweep of new pages that has paused is no reader, and would read far into its neighbour's slab.
  const ExtentId here = ExtentId::of(scan.segment(), scan.position());
  if (access == Access::Read && !scan.strided() &&
      sharing_.rewritten(here, PageSet::of(place_of(scan.position())), 0).any())
    return true;
  const bool sure = access == Access::Read && !scan.strided() && scan.length() >= Scan::kLong;
  while (requests_.has_room(access)) {
    const std::optional<PageRange> next = scan.next_guess(options_.capacity / kPageSize / 8);
    if (!next) return true;
    requests_.add(thread, SegmentRange{scan.segment(), *next}, access,
                  sure ? Requests::Basis::Expected : Requests::Basis::Ahead);
  }
  KS_PROBE("pages: scan waits for room in flight");
  return false;
}

void Fetcher::feed_scans() {
  for (size_t turns = hungry_.size(); turns > 0 && requests_.has_room(Access::Read); --turns) {
    const uint32_t id = hungry_.front();
    hungry_.pop_front();
    auto thread = threads_.find(id);
    if (thread == threads_.end()) continue;
    bool fed = true;
    forget_old_writes(thread->second);
    for (Scan& scan : thread->second.scans.all()) fed &= guess(id, scan);
    if (!fed) hungry_.push_back(id);
    requests_.send();
  }
  fetch_in_bulk();
}

}  // namespace keyspan::pages
