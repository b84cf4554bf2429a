#include "pages/cache/delegates.h"

#include "base/overloaded.h"
#include "base/probe.h"

namespace keyspan::pages {
namespace {

constexpr Duration kSweepPeriod = 5s;      // a delegation that is idle for so long ends
constexpr uint64_t kCacheToDelegated = 4;  // a delegate keeps its own copy of each page

}  // namespace

// A delegated page has two copies, and no more.
void Delegates::begin(const Origin& self, Domain domain) {
  self_ = self;
  domain_ = options_.delegate && !options_.strict_saves && settings_.copies == 2 ? domain : kNoDomain;
}

std::vector<Departure> Delegates::end() {
  std::vector<Departure> held;
  for (const auto& [key, entry] : std::exchange(entries_, {}))
    held.push_back({Return{.extent = key.first, .settlement = entry.delegate.settlement()}});
  sessions_.clear();
  stirred_.clear();
  stats_.delegated_pages = 0;
  return held;
}

uint64_t Delegates::most_pages() const { return options_.capacity / kPageSize / kCacheToDelegated; }

void Delegates::on_delegation(ShardId shard, const Delegation& delegation, bool wanted) {
  const Key key{delegation.extent, delegation.id};
  if (entries_.empty()) next_sweep_ = clock_.now() + kSweepPeriod;
  Entry& entry = entries_.try_emplace(key, Entry{{self_, delegation}}).first->second;
  stats_.delegated_pages += delegation.pages.count();
  if (!wanted || stats_.delegated_pages > most_pages()) end(key, entry);
  Session& session = sessions_[shard];
  session.last = delegation.id;
  for (Early& early : std::exchange(session.early, {}))
    on_transfer(early.from, shard, std::move(early.transfer));
}

void Delegates::on_revocation(const Revocation& revocation) {
  const auto found = entries_.find({revocation.extent, revocation.id});
  if (found != entries_.end()) end(found->first, found->second);
}

void Delegates::on_transfer(const Origin& from, ShardId shard, Transfer transfer) {
  const auto found = entries_.find({transfer.extent, transfer.id});
  if (found != entries_.end() && found->second.delegate.partner() == from) {
    found->second.delegate.receive(transfer);
    found->second.used = true;
    stirred_.insert(found->first);
  } else if (Session& session = sessions_[shard]; transfer.id > session.last) {
    KS_PROBE("pages: a transfer overtakes its delegation");
    session.early.push_back({from, std::move(transfer)});
  }
}

void Delegates::on_shard_lost(ShardId shard) {
  for (auto next = entries_.begin(); next != entries_.end();) {
    auto& [key, entry] = *next++;
    if (shard_of(settings_, key.first) != shard) continue;
    for (const Outbox::Ticket ticket : entry.delegate.take_tickets()) outbox_.close_ticket(key.first, ticket);
    erase(key);
  }
}

void Delegates::detach(SegmentId segment) {
  for (auto next = entries_.lower_bound({{segment, 0}, {}});
       next != entries_.end() && next->first.first.segment == segment; ++next)
    end(next->first, next->second);
}

void Delegates::end(const Key& key, Entry& entry) {
  entry.delegate.end();
  stirred_.insert(key);
}

void Delegates::erase(const Key& key) {
  const auto found = entries_.find(key);
  stats_.delegated_pages -= found->second.delegate.pages().count();
  stirred_.erase(key);
  entries_.erase(found);
}

template <class Take>
void Delegates::offer(const ExtentId& extent, const PageSet& pages, Take take) {
  for (auto next = entries_.lower_bound({extent, {}}); next != entries_.end() && next->first.first == extent;
       ++next) {
    if ((next->second.delegate.pages() & pages).none()) continue;
    take(next->second.delegate);
    stirred_.insert(next->first);
  }
}

bool Delegates::divert(Command& command, Outbox::Ticket ticket) {
  const auto divert_pages = [&](auto& asking) {
    offer(asking.extent, asking.pages, [&](Delegate& delegate) { delegate.take(asking); });
    return asking.pages.none();
  };
  return std::visit(Overloaded{
                        [&](Request& request) {
                          request.domain =
                              !request.contended && stats_.delegated_pages + kExtentPages / 32 <= most_pages()
                                  ? domain_
                                  : kNoDomain;
                          offer(request.extent, request.needed | request.guessed,
                                [&](Delegate& delegate) { delegate.take(request); });
                          return (request.needed | request.guessed).none();
                        },
                        [&](Withdraw& withdraw) { return divert_pages(withdraw); },
                        [&](Insist& insist) { return divert_pages(insist); },
                        [&](Return& returned) {
                          offer(returned.extent, returned.rights | returned.dropped, [&](Delegate& delegate) {
                            if ((delegate.pages() & returned.rights).any())
                              outbox_.open_ticket(returned.extent, ticket);
                            delegate.take(returned, ticket);
                          });
                          return (returned.rights | returned.dropped).none();
                        },
                        [](auto&) { return false; },
                    },
                    command);
}

Time Delegates::next_deadline() const {
  if (!stirred_.empty()) return {};
  return entries_.empty() ? kNever : next_sweep_;
}

void Delegates::sweep() {
  next_sweep_ = clock_.now() + kSweepPeriod;
  uint64_t kept = 0;
  for (auto& [key, entry] : entries_) {
    const bool used = std::exchange(entry.used, false);
    if (used) kept += entry.delegate.pages().count();
    if (!used || kept > most_pages()) end(key, entry);
  }
}

std::vector<Notice> Delegates::tick() {
  if (!entries_.empty() && next_sweep_ <= clock_.now()) sweep();
  std::vector<Notice> notices;
  for (const Key& key : std::exchange(stirred_, {})) {
    const ExtentId& extent = key.first;
    Delegate& delegate = entries_.at(key).delegate;
    Delegate::Output output = delegate.advance();
    std::ranges::move(output.notices, std::back_inserter(notices));
    if (output.transfer) {
      stats_.pages_transferred += output.transfer->data.pages.count();
      outbox_.send_direct(delegate.partner(), *output.transfer);
    }
    if (output.settlement) {
      output.saved = delegate.take_tickets();
      outbox_.settle(extent, std::move(*output.settlement),
                     output.saved.empty() ? outbox_.present_ticket() : std::ranges::min(output.saved));
      erase(key);
    }
    for (const Outbox::Ticket ticket : output.saved) outbox_.close_ticket(extent, ticket);
  }
  return notices;
}

}  // namespace keyspan::pages
