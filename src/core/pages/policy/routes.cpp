#include "pages/policy/routes.h"

#include <algorithm>

#include "base/probe.h"

namespace keyspan::pages {
namespace {

constexpr unsigned kFewestRuns = 40;  // or contested pages
constexpr size_t kMostRoutes = 32;
constexpr size_t kMostLegs = 16384;  // of a route, and half those of a thread

// Faults that must fit a route before it is followed: fewer if it came next the last time too.
constexpr unsigned kMatches = 8;
constexpr unsigned kMatchesIfDue = 2;
constexpr unsigned kMismatch = 2;  // undoes so many

constexpr uint64_t kDetour = 4;
constexpr uint64_t kFirstCredit = 32;
constexpr uint64_t kCreditToTrust = 64;
constexpr uint64_t kMostCredit = 512;

// The window, by weight.
constexpr uint64_t kFirstWindow = 64;
constexpr uint64_t kNarrowest = 256;
constexpr uint64_t kWidest = 512;
constexpr uint64_t kWindowsPerRoute = 4;
constexpr size_t kMostLegsAhead = 128;
constexpr uint64_t kReadsPerWrite = 4;

constexpr size_t kShortestLag = 2;
constexpr size_t kLagsPerRoute = 16;
constexpr uint64_t kPrecision = 8;

constexpr unsigned kPagesOfAnInstruction = 4;
constexpr int kWaitsKept = 16;
constexpr Duration kShortestKeep = 2ms;
constexpr Duration kLongestKeep = 20ms;

uint64_t weight_of(const Routes::Leg& leg) {
  return 1 + leg.mapped.written.count() + (leg.sure.used - leg.mapped.written).count() / kReadsPerWrite;
}

// Pages that are mapped together say nothing of their use, so ever more rarely each is left to fault.
// A page that is wrongly taken for written is at risk, and so is looked for sooner.
bool is_checked(unsigned lap, Access access) {
  return lap % 128 == 63 || (lap % 8 == 7 && access == Access::Write);
}

void add(Footprint::Part& part, const PageSet& pages, Access access) {
  part.used |= pages;
  if (access == Access::Write) part.written |= pages;
}

}  // namespace

const Routes::Leg* Routes::Route::find(const ExtentId& extent) const {
  const auto found = index.find(extent);
  return found == index.end() ? nullptr : &legs[found->second];
}

const Routes::Leg* Routes::Route::at(const Fault& fault) const {
  const Leg* leg = find(ExtentId::of(fault.segment, fault.page));
  return leg != nullptr && leg->mapped.with(fault.access).has(place_of(fault.page)) ? leg : nullptr;
}

// Only writes count. Reads that leave small gaps are quicker with the gaps fetched and mapped too.
bool Routes::Route::is_scattered() const {
  unsigned runs = 0;
  for (const Leg& leg : legs) {
    const Leg* before =
        leg.mapped.written.has(0) ? find({leg.extent.segment, leg.extent.index - 1}) : nullptr;
    runs += leg.mapped.written.runs() -
            (before != nullptr && before->mapped.written.has(kExtentPages - 1) ? 1 : 0);
  }
  return runs >= kFewestRuns;
}

// It may have fewer pages, since private ones do not fault.
bool Routes::Route::retraces(const Route& old) const {
  size_t common_legs = 0;
  uint64_t pages = 0;
  uint64_t new_pages = 0;
  for (const Leg& leg : legs) {
    const Leg* before = old.find(leg.extent);
    common_legs += before != nullptr ? 1 : 0;
    pages += leg.sure.used.count();
    new_pages += (before == nullptr ? leg.sure.used : leg.sure.used - before->mapped.used).count();
  }
  return 2 * common_legs > old.legs.size() && kPrecision * new_pages <= pages;
}

// Two phases of a step may share a route, so pages that one check did not see are looked for once more.
void Routes::Route::doubt(const Route& old) {
  for (Leg& leg : legs) {
    const Leg* before = old.find(leg.extent);
    if (before == nullptr) continue;
    leg.mapped.used |= before->sure.used;
    leg.mapped.written |= before->sure.written;
  }
}

// One fault far from the rest may be for a header, so it takes two to move the thread there.
bool Routes::Lap::move_to(size_t leg) {
  const std::optional<size_t> before = std::exchange(stray, {});
  if (!is_near(leg)) {
    stray = leg;
    if (!before || *before == leg || std::max(*before, leg) - std::min(*before, leg) > route->lag)
      return before != leg;
    went_back |= leg < position;
    frontier = leg + 1;
  } else if (leg <= position) {
    return before.has_value();
  }
  position = leg;
  weight += weight_of(route->legs[leg]);
  return true;
}

// A read of a page that the route writes is no evidence: it may be the other half of a double buffer.
Routes::Route* Routes::recognise(Thread& thread, const Fault& fault) {
  Route* best = nullptr;
  for (Route& route : thread.routes) {
    // Any thread that writes at random makes a route once, and its hottest pages are all on it.
    if (route.laps == 0) continue;
    const Leg* leg = route.at(fault);
    if (leg == nullptr) route.score -= std::min(route.score, kMismatch);
    if (leg == nullptr || (fault.access == Access::Read && leg->mapped.written.has(place_of(fault.page))))
      continue;
    const bool due = route.id == thread.routes.front().next;
    if (++route.score >= (due ? kMatchesIfDue : kMatches) && (best == nullptr || due)) best = &route;
  }
  return best;
}

Routes::Progress Routes::on_fault(const Fault& fault, Time now) {
  Thread& thread = threads_[fault.thread];
  std::optional<Lap>& lap = thread.lap;
  const ExtentId extent = ExtentId::of(fault.segment, fault.page);
  if (lap) {
    lap->faulting = lap->route->at(fault) != nullptr;
    if (lap->faulting) lap->until = now + kLongestKeep;
    if (lap->faulting) return {true, lap->move_to(lap->route->index.at(extent))};
    if (fault.access == Access::Write && lap->credit < kDetour) {
      KS_PROBE("pages: a thread leaves its route");
      lap->route->laps = 0;
      lap.reset();
      return {false, true};
    }
    if (fault.access == Access::Write) lap->credit -= kDetour;
  }
  Route* route = recognise(thread, fault);
  if (route == nullptr) return {};
  KS_PROBE("pages: a thread sets out on a known route");
  const size_t leg = route->index.at(extent);
  lap = {.route = route,
         .position = leg,
         .frontier = leg,
         .credit = kFirstCredit,
         .faulting = true,
         .until = now + kLongestKeep};
  for (Route& known : thread.routes) known.score = 0;
  return {true, true};
}

const Routes::Leg* Routes::leg_at(const Fault& fault) const {
  return is_following(fault.thread) ? threads_.at(fault.thread).lap->route->at(fault) : nullptr;
}

bool Routes::is_following(uint32_t id) const {
  const auto thread = threads_.find(id);
  return thread != threads_.end() && thread->second.lap.has_value();
}

// The window is a part of the route, or the next tile down would wait all that time for its halo.
void Routes::for_each_ahead(uint32_t id, absl::FunctionRef<bool(const Leg&, bool)> ask) {
  Lap& lap = *threads_.at(id).lap;
  const Route& route = *lap.route;
  uint64_t window = std::clamp(route.weight / kWindowsPerRoute, kNarrowest, kWidest);
  if (route.laps == 0) window = std::min(window, kFirstWindow + 2 * lap.weight);
  const size_t end = std::min(route.legs.size(), lap.position + kMostLegsAhead);
  uint64_t weight = 0;
  for (size_t leg = std::min(lap.position + 1, lap.frontier); leg < end && weight < window; ++leg) {
    if (!ask(route.legs[leg], leg >= lap.frontier)) break;
    lap.frontier = std::max(lap.frontier, leg + 1);
    if (leg > lap.position) weight += weight_of(route.legs[leg]);
  }
  lap.frontier = std::max(lap.frontier, lap.position + 1);
}

Trail::Shown Routes::show(const Fault& fault, const PageSet& readable, const PageSet& writable,
                          const PageSet& unmoved) const {
  const Thread& thread = threads_.at(fault.thread);
  const Leg& leg = *thread.lap->route->at(fault);
  const unsigned place = place_of(fault.page);
  const auto usable = [&](Access access) { return access == Access::Read ? readable : writable; };
  const Leg* so_far = thread.present.find(leg.extent);
  const unsigned laps = thread.lap->route->laps;
  for (const Access access : {Access::Write, fault.access}) {
    // On its first lap, a route must be borne out before more is mapped than nodes write in turn.
    const bool doubted = laps == 1 && thread.lap->credit < kCreditToTrust;
    const PageSet sure = (is_checked(laps, access) ? PageSet()
                          : doubted                ? leg.in_turn
                                                   : leg.sure.with(access)) &
                         usable(access);
    if (!sure.has(place)) continue;
    const PageSet shown = so_far == nullptr ? PageSet() : so_far->mapped.with(access) & unmoved;
    return {(sure - shown) | sure.run_around(place), access};
  }
  const unsigned behind =
      so_far == nullptr ? 0 : place - (so_far->sure.with(fault.access) | PageSet::of(place)).run_start(place);
  const unsigned end = (leg.mapped.with(fault.access) & usable(fault.access)).run_end(place);
  return {PageSet::span(place, std::min<unsigned>(end, place + 1 + behind / kPrecision)), fault.access};
}

void Routes::note(uint32_t id, const ExtentId& extent, const Trail::Shown& shown, const PageSet& sure,
                  const PageSet& in_turn) {
  Route& present = threads_[id].present;
  if (present.legs.size() == kMostLegs) return;
  const auto [entry, added] = present.index.try_emplace(extent, present.legs.size());
  Leg& leg = added ? present.legs.emplace_back(Leg{extent}) : present.legs[entry->second];
  add(leg.mapped, shown.pages, shown.access);
  add(leg.sure, shown.pages & sure, shown.access);
  leg.in_turn |= leg.sure.written & in_turn;
}

// Getting the window back would cost a few waits, so it is worth a few more.
void Routes::on_resumed(uint32_t id, unsigned pages, Duration usual_wait, Time now) {
  Lap& lap = *threads_.at(id).lap;
  lap.faulting = false;
  lap.credit = std::min(lap.credit + pages, kMostCredit);
  lap.until = now + std::clamp(kWaitsKept * usual_wait, kShortestKeep, kLongestKeep);
}

bool Routes::end(uint32_t id, bool locked) {
  Thread& thread = threads_[id];
  Route route = std::exchange(thread.present, {});
  const std::optional<Lap> lap = std::exchange(thread.lap, {});
  for (Route& known : thread.routes) known.score = 0;
  // A thread that comes last has no pages taken from it.
  const bool retraced = lap && route.retraces(*lap->route);
  if (retraced && lap->route->contested >= kFewestRuns) {
    uint64_t in_turn = 0;
    for (const Leg& leg : route.legs) in_turn += leg.in_turn.count();
    route.contested = std::max({route.contested, in_turn, lap->route->contested / 4 * 3});
  }
  const bool scattered = !locked && (route.contested >= kFewestRuns || route.is_scattered());
  if (lap) {
    Route& old = *lap->route;
    if (retraced) {
      if (is_checked(old.laps, Access::Write)) route.doubt(old);
      route.id = old.id;
      route.next = old.next;
      route.laps = old.laps + 1;
      route.lag = std::min(lap->went_back ? 2 * old.lag : old.lag, route.legs.size());
      if (scattered) thread.routes.front().next = route.id;
      if (scattered && &old == &thread.routes.front()) route.next = route.id;
      thread.routes.remove_if([&](const Route& known) { return known.id == route.id; });
    } else {
      old.laps = 0;
    }
  }
  if (scattered && !retraced) {
    const auto earlier =
        std::ranges::find_if(thread.routes, [&](const Route& known) { return route.retraces(known); });
    if (earlier != thread.routes.end()) {
      route.laps = 1;
      thread.routes.erase(earlier);
    }
  }
  if (scattered) store(thread, std::move(route));
  return scattered;
}

void Routes::store(Thread& thread, Route route) {
  if (route.id == 0) {
    route.id = ++last_id_;
    if (!thread.routes.empty()) thread.routes.front().next = route.id;
  }
  route.lag = std::max({route.lag, kShortestLag, route.legs.size() / kLagsPerRoute});
  for (const Leg& leg : route.legs) route.weight += weight_of(leg);
  thread.routes.push_front(std::move(route));
  size_t count = 0;
  size_t legs = 0;
  thread.routes.remove_if([&](const Route& known) {
    legs += known.legs.size();
    return ++count > kMostRoutes || legs > 2 * kMostLegs;
  });
}

void Routes::on_recall(const ExtentId& extent, const PageSet& save, const PageSet& drop, bool outranked) {
  const PageSet pages = save | drop;
  for (auto& [id, thread] : threads_) {
    if (const Leg* leg = thread.present.find(extent))
      thread.present.contested += (leg->mapped.written & drop).count();
    if (!thread.lap || thread.lap->route->find(extent) == nullptr) continue;
    PageSet& claimed = thread.lap->claimed[extent];
    claimed = outranked ? claimed | pages : claimed - pages;
  }
}

void Routes::for_each_kept(const ExtentId& extent, const PageSet& wanted,
                           absl::FunctionRef<bool(uint32_t)> is_waiting,
                           absl::FunctionRef<void(const PageSet&, Time)> keep) const {
  for (const auto& [id, thread] : threads_) {
    if (!thread.lap) continue;
    const Lap& lap = *thread.lap;
    const auto found = lap.route->index.find(extent);
    if (found == lap.route->index.end() || !(lap.is_near(found->second) || lap.stray == found->second))
      continue;
    const PageSet pages = lap.route->legs[found->second].sure.used & wanted;
    if (is_waiting(id)) {
      // One instruction may need them with a page that it keeps meanwhile, whatever its rank: see Holds.
      const bool lasting = lap.faulting && wanted.count() > kPagesOfAnInstruction;
      const auto claimed = lap.claimed.find(extent);
      keep(claimed == lap.claimed.end() ? pages : pages - claimed->second, lasting ? kNever : lap.until);
    } else {
      keep(pages, lap.until);
    }
  }
}

}  // namespace keyspan::pages
