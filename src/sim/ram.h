#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <string>

#include "pages/memory.h"
#include "sim/simulation.h"

namespace keyspan::sim {

// An agent's pages, and each thread's access to them. It holds the cache to the contract of pages::Memory.
class Ram final : public pages::Memory {
 public:
  class Threads {
   public:
    virtual ~Threads() = default;
    virtual bool exists(uint32_t thread) = 0;
    virtual void end_fault(uint32_t thread, bool lost) = 0;
    virtual void begin_remote_exec(const pages::Fault& fault) = 0;
    virtual void end_remote_exec(uint32_t thread, const std::optional<x86::Registers>& registers) = 0;
    virtual std::vector<pages::PageRange> bound_writes(uint32_t thread) = 0;
    virtual bool has_run(uint32_t thread) = 0;
    virtual uint64_t system_calls(uint32_t thread) = 0;
    virtual bool deaths_committed() = 0;
  };

  explicit Ram(Simulation& sim) : sim_(sim) {}

  // Null between incarnations.
  void set_threads(Threads* threads) { threads_ = threads; }

  // The page's bytes, or null if the access would fault.
  char* access(uint32_t thread, pages::SegmentId segment, pages::PageIndex page, pages::Access access);
  bool is_mapped_beside(uint32_t thread, pages::SegmentId segment, pages::PageIndex page);
  void unmap(uint32_t thread, pages::SegmentId segment);

  void fill(pages::SegmentId segment, pages::PageIndex first, const Bytes& data) override;
  void fill_zeros(pages::SegmentId segment, pages::PageRange range) override;
  void resume(const pages::Fault& fault, std::span<const pages::PageRange> ranges,
              pages::Access access) override;
  pages::Prospect foresee(const pages::Fault& fault) override;
  void fail(const pages::Fault& fault) override;
  void begin_remote_exec(const pages::Fault& fault) override {
    if (threads_ != nullptr) threads_->begin_remote_exec(fault);
  }
  void end_remote_exec(const pages::Fault& fault, const std::optional<x86::Registers>& registers) override {
    if (threads_ != nullptr) threads_->end_remote_exec(fault.thread, registers);
  }
  pages::Busy secure(const pages::Leaving& leaving) override;
  void drop(pages::SegmentId segment, pages::PageRange range) override;
  std::shared_ptr<pages::Background> salvage(const pages::Leaving& leaving, const Block& out) override;
  pages::PageSet copy(pages::SegmentId segment, pages::PageRange range, char* out) override;
  std::string_view peek(pages::SegmentId segment, pages::PageRange range) override;
  void forget(pages::SegmentId segment) override;
  bool has_run(uint32_t thread) override { return threads_ == nullptr || threads_->has_run(thread); }
  bool begin_silence(const pages::Fault& fault) override;
  bool is_silent(uint32_t process) override;
  void end_silence(uint32_t process) override { silences_.erase(process); }
  bool deaths_committed() override { return threads_ == nullptr || threads_->deaths_committed(); }

 private:
  struct Page {
    std::string bytes;
    absl::btree_map<uint32_t, pages::Access> mapped;  // by thread
  };

  struct Silence {
    uint32_t thread = 0;
    uint64_t system_calls = 0;
  };

  Page& add(pages::SegmentId segment, pages::PageIndex index);
  Page& filled(pages::SegmentId segment, pages::PageIndex index);

  Simulation& sim_;
  Threads* threads_ = nullptr;
  std::map<pages::SegmentId, std::map<pages::PageIndex, Page>> segments_;
  std::map<uint32_t, Silence> silences_;  // by process
  std::string peeked_;
};

}  // namespace keyspan::sim
