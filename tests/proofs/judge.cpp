// Preloaded into a System V program on the bare kernel, this sees the first write to each page of a segment
// after each semop. A write to a page that no proof has claimed is a *wait*, and may start a proof. A page
// that is claimed, and not written between then and the next semop, is *wrong*. It prints its counts at exit.
//   JUDGE_EVERY=N  also proves at one in N of the other first writes
//   JUDGE_TRACE=1  prints each proof, and where in its file the code ended it

#include <cpuid.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/rseq.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/single_threaded.h>
#include <sys/syscall.h>
#include <ucontext.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstdio>
#include <cstring>
#include <fstream>
#include <mutex>
#include <random>
#include <utility>

#include "x86/lookahead/lookahead.h"
#include "x86/lookahead/pace.h"
#include "x86/lookahead/regions.h"

namespace {

using namespace keyspan::x86::ahead;
using keyspan::x86::kPageSize;

uint64_t setting(const char* name) { return getenv(name) == nullptr ? 0 : std::stoul(getenv(name)); }

ThreadStart start_of(const ucontext_t& context) {
  const greg_t* saved = context.uc_mcontext.gregs;
  ThreadStart start{.flags = static_cast<uint64_t>(saved[REG_EFL]),
                    .rip = static_cast<uint64_t>(saved[REG_RIP]),
                    .fs_base = reinterpret_cast<uint64_t>(__builtin_thread_pointer())};
  start.rseq = {start.fs_base + __rseq_offset, start.fs_base + __rseq_offset + sizeof(rseq)};
  size_t number = 0;
  for (const int name : {REG_RAX, REG_RCX, REG_RDX, REG_RBX, REG_RSP, REG_RBP, REG_RSI, REG_RDI, REG_R8,
                         REG_R9, REG_R10, REG_R11, REG_R12, REG_R13, REG_R14, REG_R15})
    start.general[number++] = saved[name];
  start.known_vectors = UINT16_MAX;
  std::memcpy(&start.vectors, context.uc_mcontext.fpregs->_xmm, sizeof(start.vectors) / 2);
  const auto* area = reinterpret_cast<const uint8_t*>(context.uc_mcontext.fpregs);
  constexpr unsigned kHeaderAt = 512, kHighVectors = 7;
  if (unsigned size = 0, offset = 0, unused = 0;
      __builtin_cpu_supports("avx512f") && (area[kHeaderAt] >> kHighVectors & 1) != 0) {
    __get_cpuid_count(0xd, kHighVectors, &size, &offset, &unused, &unused);
    for (size_t i = 0; i < 16; ++i) std::memcpy(&start.vectors[16 + i], area + offset + 64 * i, 16);
    start.known_vectors = UINT32_MAX;
  }
  const auto handler_of = [](int signal) {
    struct sigaction action{};
    sigaction(signal, nullptr, &action);
    return action.sa_handler == SIG_IGN ? 0 : reinterpret_cast<uint64_t>(action.sa_handler);
  };
  for (int signal = 1; signal < SIGSYS; ++signal) {
    const uint64_t handler = handler_of(signal);
    if (signal != SIGSEGV && handler != 0) start.add_handler(signal, handler);  // that is the judge's
  }
  return start;
}

// It knows one segment.
class Judge final : public Process {
 public:
  void attach(int id, uint64_t start, uint64_t bytes) {
    id_ = id;
    pages_.resize((bytes + kPageSize - 1) / kPageSize);
    segment_ = {start, start + pages_.size() * kPageSize, Region::Kind::Segment, true};
    release();
  }

  void on_write(uint64_t address, const ucontext_t& context) {
    const std::lock_guard lock(mutex_);
    Page& page = page_at(address);
    const bool waits = !page.claimed && !page.written;
    waits_ += waits ? 1 : 0;
    if (waits || (every_ != 0 && !page.written && random_() % every_ == 0))
      prove(start_of(context), address, waits);
    written_ += page.written ? 0 : 1;
    page = {.written = true};
    protect(address, 1, PROT_READ | PROT_WRITE);
  }

  void release() {
    for (Page& page : pages_) wrong_ += std::exchange(page, {}).claimed ? 1 : 0;
    syscall(SYS_shmat, id_, segment_.start, SHM_REMAP);  // joins the pieces
    protect(segment_.start, pages_.size(), PROT_READ);
    regions_.clear();
  }

  void begin_counting() { written_ = waits_ = steps_ = 0; }
  void report() const {
    fprintf(stderr, "written=%lu waits=%lu claims=%lu wrong=%lu steps=%lu\n", written_, waits_, claims_,
            wrong_, steps_);
  }

 private:
  struct Page {
    bool written = false;
    bool claimed = false;  // since its last write
  };

  static void protect(uint64_t address, uint64_t pages, int access) {
    if (mprotect(reinterpret_cast<void*>(address / kPageSize * kPageSize), pages * kPageSize, access) != 0)
      abort();
  }

  Page& page_at(uint64_t address) { return pages_.at((address - segment_.start) / kPageSize); }

  Region region(uint64_t address) override {
    if (address >= segment_.start && address < segment_.end) return segment_;
    if (regions_.empty()) {
      std::ifstream maps("/proc/self/maps");
      regions_ = parse_regions({std::istreambuf_iterator(maps), {}}, __libc_single_threaded != 0);
    }
    const auto found = std::ranges::upper_bound(regions_, address, {}, &Region::end);
    return found == regions_.end() ? Region() : *found;
  }

  bool read_page(uint64_t address, char* out) override {
    return pread(memory_, out, kPageSize, static_cast<off_t>(address)) == kPageSize;
  }

  void prove(const ThreadStart& start, uint64_t address, bool waits) {
    const std::optional<Pace::Plan> plan =
        waits ? pace_.on_miss(start.rip, start.general[keyspan::x86::kRsp], address, true)
              : Pace::Plan{{.budget = 30'000, .haste = static_cast<Haste>(random_() % 2)}};
    if (!plan) return;
    const Proof proof = ahead_.prove(*this, start, address, plan->effort);
    uint64_t fresh = 0;
    for (const Span span : proof.writes) {
      for (uint64_t next = span.start; next < span.end; next += kPageSize, ++claims_) {
        Page& page = page_at(next);
        if (page.written) protect(next, 1, PROT_READ);
        fresh += std::exchange(page.claimed, true) || page.written ? 0 : 1;
      }
    }
    steps_ += proof.steps;
    if (waits) pace_.on_proof(proof, std::max<uint64_t>(fresh, 1) - 1);
    if (traces_)
      printf("at %lx: %lu pages, %lu steps, stop %d at %lx\n", start.rip - region(start.rip).file_start,
             fresh, proof.steps, static_cast<int>(proof.stop),
             proof.stop_rip - region(proof.stop_rip).file_start);
  }

  const uint64_t every_ = setting("JUDGE_EVERY");
  const bool traces_ = setting("JUDGE_TRACE") != 0;
  const int memory_ = open("/proc/self/mem", O_RDONLY);
  std::mutex mutex_;
  int id_ = -1;
  Region segment_;
  std::vector<Page> pages_;
  std::vector<Region> regions_;
  LookAhead ahead_;
  Pace pace_;
  std::minstd_rand random_;
  uint64_t written_ = 0, waits_ = 0, claims_ = 0, wrong_ = 0, steps_ = 0;
};

Judge& judge = *new Judge;

[[gnu::destructor]] void report() { judge.report(); }

}  // namespace

extern "C" [[gnu::visibility("default")]] void* shmat(int id, const void* address, int flags) noexcept {
  static std::array<char, 8 << 20> room;
  const stack_t stack{room.data(), 0, room.size()};
  sigaltstack(&stack, nullptr);
  struct sigaction action{};
  action.sa_sigaction = [](int /*signal*/, siginfo_t* info, void* context) {
    judge.on_write(reinterpret_cast<uint64_t>(info->si_addr), *static_cast<ucontext_t*>(context));
  };
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  sigfillset(&action.sa_mask);
  sigaction(SIGSEGV, &action, nullptr);

  shmid_ds about{};
  const long start = syscall(SYS_shmat, id, address, flags);
  if (start == -1 || shmctl(id, IPC_STAT, &about) != 0) abort();
  judge.attach(id, start, about.shm_segsz);
  return reinterpret_cast<void*>(start);
}

// The first one ends the program's set-up.
extern "C" [[gnu::visibility("default")]] int semop(int id, sembuf* operations, size_t count) noexcept {
  static bool began = false;
  judge.release();
  if (!std::exchange(began, true)) judge.begin_counting();
  return static_cast<int>(syscall(SYS_semop, id, operations, count));
}
