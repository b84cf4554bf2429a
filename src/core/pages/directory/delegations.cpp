#include "pages/directory/delegations.h"

#include "base/probe.h"

namespace keyspan::pages {

Delegations::Party* Delegations::Record::unsettled(const Origin& origin) {
  const auto party = std::ranges::find(parties, origin, &Party::origin);
  return party == parties.end() || party->settled ? nullptr : &*party;
}

void Delegations::begin(const DelegationId& id, const PageSet& pages, const Origin& writer,
                        const Origin& partner) {
  records_.push_back({.id = id, .pages = pages, .unknown = pages, .parties = {{{writer}, {partner}}}});
}

Delegations::Outcome Delegations::settle(const Origin& from, const Settlement& settlement) {
  const auto record = std::ranges::find(records_, settlement.id, &Record::id);
  Party* party = record == records_.end() ? nullptr : record->unsettled(from);
  if (party == nullptr) return {};
  party->settled = record->ending = true;
  const bool first = record->versions.empty();
  record->versions.resize(kExtentPages);
  const PageSet newer = record->unknown.where(
      [&](unsigned place) { return settlement.versions[place] > record->versions[place]; });
  const Outcome outcome{newer, record->unknown & settlement.exclusive, first ? record->pages : PageSet(),
                        record->parties[party == record->parties.data() ? 1 : 0].origin.node};
  if (!first && (record->unknown - settlement.current).any())
    KS_PROBE("pages: tokens were on their way as a delegation ended");
  record->versions = settlement.versions;
  record->shared = (record->unknown & settlement.current) - settlement.exclusive;
  record->unknown -= first ? settlement.current : record->pages;
  tidy();
  return outcome;
}

void Delegations::settle_unseen(const Origin& writer, GrantNumber last_grant) {
  for (Record& record : records_) {
    Party& party = record.parties[0];
    if (party.origin != writer || party.settled || record.id.grant <= last_grant) continue;
    KS_PROBE("pages: a delegation never reached its writer");
    party.settled = true;
    record.unknown = {};
  }
  tidy();
}

void Delegations::revoke(const PageSet& pages, Revoke tell) {
  for (Record& record : records_) {
    record.ending |= (record.pages & pages).any();
    for (Party& party : record.parties) {
      if (record.ending && party.is_active() && !std::exchange(party.asked, true))
        tell(party.origin, record.id);
    }
  }
}

void Delegations::suspect(const Origin& origin) {
  for (Record& record : records_) record.ending |= record.unsettled(origin) != nullptr;
}

void Delegations::expel(const Origin& origin) {
  for (Record& record : records_) {
    if (Party* party = record.unsettled(origin)) party->expelled = record.ending = true;
  }
  tidy();
}

void Delegations::forget(const PageSet& pages) {
  for (Record& record : records_) record.unknown -= pages;
  tidy();
}

void Delegations::tidy() {
  std::erase_if(records_, [](const Record& record) { return record.unknown.none() && !record.is_active(); });
}

PageSet Delegations::pages() const {
  PageSet pages;
  for (const Record& record : records_) pages |= record.pages;
  return pages;
}

size_t Delegations::count_between(const Origin& one, const Origin& other) const {
  return std::ranges::count_if(records_, [&](const Record& record) {
    return std::ranges::all_of(
        record.parties, [&](const Party& party) { return party.origin == one || party.origin == other; });
  });
}

PageSet Delegations::pages_of(const Origin& origin) const {
  PageSet pages;
  for (const Record& record : records_) {
    for (const Party& party : record.parties) {
      if (party.origin == origin && !party.settled) pages |= record.pages;
    }
  }
  return pages;
}

PageSet Delegations::out() const {
  PageSet pages;
  for (const Record& record : records_) {
    if (record.is_active()) pages |= record.unknown;
  }
  return pages;
}

PageSet Delegations::maybe_copied() const {
  PageSet pages;
  for (const Record& record : records_) {
    if (record.is_active()) pages |= record.unknown | record.shared;
  }
  return pages;
}

std::vector<std::pair<Origin, PageSet>> Delegations::lost() const {
  std::vector<std::pair<Origin, PageSet>> lost;
  for (const Record& record : records_) {
    if (!record.is_active())
      lost.emplace_back(record.parties[record.parties[0].settled ? 1 : 0].origin, record.unknown);
  }
  return lost;
}

}  // namespace keyspan::pages
