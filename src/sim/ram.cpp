#include "sim/ram.h"

#include "base/probe.h"

namespace keyspan::sim {

using pages::Access;
using pages::kPageSize;
using pages::PageIndex;
using pages::PageRange;
using pages::SegmentId;

char* Ram::access(uint32_t thread, SegmentId segment, PageIndex index, Access access) {
  auto& pages = segments_[segment];
  const auto page = pages.find(index);
  if (page == pages.end()) return nullptr;
  const auto right = page->second.mapped.find(thread);
  return right != page->second.mapped.end() && right->second >= access ? page->second.bytes.data() : nullptr;
}

bool Ram::is_mapped_beside(uint32_t thread, SegmentId segment, PageIndex page) {
  const auto& mapped = filled(segment, page).mapped;
  return mapped.size() > mapped.count(thread);
}

void Ram::unmap(uint32_t thread, SegmentId segment) {
  for (auto& [index, page] : segments_[segment]) page.mapped.erase(thread);
}

Ram::Page& Ram::add(SegmentId segment, PageIndex index) {
  const auto [page, is_new] = segments_[segment].try_emplace(index);
  sim_.require(is_new, "memory: page {} was filled while present", index);
  page->second.bytes.resize(kPageSize);
  return page->second;
}

Ram::Page& Ram::filled(SegmentId segment, PageIndex index) {
  auto& pages = segments_[segment];
  const auto page = pages.find(index);
  sim_.require(page != pages.end(), "memory: page {} was used while absent", index);
  return page->second;
}

void Ram::fill(SegmentId segment, PageIndex first, const Bytes& data) {
  sim_.require(data.size() % kPageSize == 0, "memory: a fill with part of a page");
  for (size_t offset = 0; offset < data.size(); offset += kPageSize) {
    copy_out(data.Subcord(offset, kPageSize), add(segment, first + offset / kPageSize).bytes.data());
  }
}

void Ram::fill_zeros(SegmentId segment, PageRange range) {
  for (PageIndex index = range.first; index < range.end(); ++index) add(segment, index);
}

void Ram::resume(const pages::Fault& fault, std::span<const PageRange> ranges, Access access) {
  if (threads_ == nullptr || !threads_->exists(fault.thread)) return;
  for (const PageRange& range : ranges) {
    for (PageIndex index = range.first; index < range.end(); ++index) {
      Access& right = filled(fault.segment, index).mapped[fault.thread];
      right = std::max(right, access);
    }
  }
  threads_->end_fault(fault.thread, false);
}

pages::Prospect Ram::foresee(const pages::Fault& fault) {
  if (threads_ == nullptr || KS_BAD_LUCK("ram: a thread's code cannot be read")) return {};
  pages::Prospect prospect;
  for (const PageRange range : threads_->bound_writes(fault.thread))
    prospect.writes.push_back({fault.segment, range});
  return prospect;
}

void Ram::fail(const pages::Fault& fault) {
  if (threads_ != nullptr && threads_->exists(fault.thread)) threads_->end_fault(fault.thread, true);
}

// A busy page may also have kept its writers.
pages::Busy Ram::secure(const pages::Leaving& leaving) {
  pages::Busy busy{.retry = 200us};
  if (leaving.reason != pages::Leaving::Reason::Final && KS_BAD_LUCK("ram: pages are busy with I/O")) {
    const pages::PageSet all = leaving.written | leaving.dropped;
    busy.pages = all & pages::PageSet::span(0, all.next(0) + 2);
  }
  (leaving.written - busy.pages).for_each_run([&](unsigned first, unsigned end) {
    for (PageIndex index = leaving.first + first; index < leaving.first + end; ++index) {
      for (auto& [thread, right] : filled(leaving.segment, index).mapped) right = Access::Read;
    }
  });
  return busy;
}

void Ram::drop(SegmentId segment, PageRange range) {
  auto& pages = segments_[segment];
  pages.erase(pages.lower_bound(range.first), pages.lower_bound(range.end()));
}

pages::PageSet Ram::copy(SegmentId segment, PageRange range, char* out) {
  for (PageIndex index = range.first; index < range.end(); ++index) {
    const Page& page = filled(segment, index);
    for (const auto& [thread, right] : page.mapped) {
      sim_.require(right == Access::Read, "memory: page {} was copied while a thread could write it", index);
    }
    out += page.bytes.copy(out, kPageSize);
  }
  return {};
}

std::shared_ptr<pages::Background> Ram::salvage(const pages::Leaving& leaving, const Block& out) {
  secure(leaving);
  leave_now(leaving, out);
  return nullptr;
}

std::string_view Ram::peek(SegmentId segment, PageRange range) {
  peeked_.clear();
  for (PageIndex index = range.first; index < range.end(); ++index) peeked_ += filled(segment, index).bytes;
  return peeked_;
}

bool Ram::begin_silence(const pages::Fault& fault) {
  if (threads_ == nullptr || !threads_->exists(fault.thread)) return false;
  silences_[fault.process] = {fault.thread, threads_->system_calls(fault.thread)};
  return true;
}

bool Ram::is_silent(uint32_t process) {
  const Silence& silence = silences_.at(process);
  return threads_ != nullptr && threads_->system_calls(silence.thread) == silence.system_calls;
}

void Ram::forget(SegmentId segment) { segments_.erase(segment); }

}  // namespace keyspan::sim
