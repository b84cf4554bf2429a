#include "pages/prefetch/passes.h"

#include "base/probe.h"

namespace keyspan::pages {
namespace {

constexpr Duration kPassMemory = 200ms;  // a thread that comes more rarely can afford to try again
constexpr unsigned kMostPages = 64;

}  // namespace

Footprint::Part Passes::on_fault(const Fault& fault, bool missed, Time now) {
  const ExtentId extent = ExtentId::of(fault.segment, fault.page);
  const unsigned place = place_of(fault.page);
  Thread& thread = threads_[fault.thread];
  if (thread.extent != extent || now - thread.active > kPassMemory) {
    thread = {.extent = extent, .began = now};
  } else if (now - thread.active > kPause || (missed && thread.present.with(fault.access).has(place))) {
    Footprint::Part last = thread.present;
    const bool mended = thread.repeats && !thread.mended && !last.used.covers(thread.last.used);
    if (mended) last = {last.used | thread.last.used, last.written | thread.last.written};
    thread = {.extent = extent, .last = last, .began = now, .mended = mended};
  }
  thread.active = now;
  thread.awaited = missed ? std::optional(place) : std::nullopt;
  const unsigned count = thread.last.used.count();
  if (!missed || thread.repeats || !thread.last.with(fault.access).has(place) || count < 2 ||
      count > kMostPages)
    return {};
  KS_PROBE("pages: a pass is repeated");
  thread.repeats = true;
  return thread.last;
}

void Passes::on_grant(const ExtentId& extent, const PageSet& pages) {
  for (auto& [id, thread] : threads_) {
    if (thread.repeats && thread.extent == extent) thread.granted |= pages & thread.asked;
  }
}

void Passes::on_mapped(const Fault& fault, const PageSet& pages, Access access, Time now) {
  const auto found = threads_.find(fault.thread);
  if (found == threads_.end() || found->second.extent != ExtentId::of(fault.segment, fault.page)) return;
  Thread& thread = found->second;
  thread.present.used |= pages;
  if (access == Access::Write) thread.present.written |= pages;
  thread.active = now;
  thread.awaited.reset();
}

}  // namespace keyspan::pages
