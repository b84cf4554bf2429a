// Runs in the kernel, when the agent asks, and only reads. It counts the references to pages of a memfd that
// neither the file, a page table nor the kernel's LRU lists account for. See page_refs.h.

#include <linux/bpf.h>
// Those below need the one above.
#include <bpf/bpf_core_read.h>
#include <bpf/bpf_helpers.h>

#include "pager/io_holds/page_refs_call.h"

// The kernel lets no other program read its memory.
char terms[] SEC("license") = "Dual MIT/GPL";

// The fields that are used. The kernel finds them by name as it loads the program.
#pragma clang attribute push(__attribute__((preserve_access_index)), apply_to = record)
typedef struct {
  int counter;
} atomic_t;
struct xarray {
  void* xa_head;
};
struct xa_node {
  unsigned char shift;
  void* slots[64];
};
struct address_space {
  struct xarray i_pages;
};
struct file {
  struct address_space* f_mapping;
};
struct fdtable {
  struct file** fd;
};
struct files_struct {
  struct fdtable* fdt;
};
struct task_struct {
  struct files_struct* files;
};
struct page {
  atomic_t _mapcount;
};
struct folio {
  struct address_space* mapping;
  atomic_t _mapcount;
  atomic_t _refcount;
  unsigned long _flags_1;
  atomic_t _entire_mapcount;
  atomic_t _pincount;
};
#pragma clang attribute pop
enum pageflags { PG_lru, PG_head, PG_swapbacked };

enum { kSlotBits = 6, kSlots = 1 << kSlotBits, kDeepest = 11, kPinBias = 1024 };

struct PageRefsCall call SEC(".data.call");
static __u64 leaf[kSlots];

static void copy(void* to, __u32 size, const void* from) {
  if (bpf_probe_read_kernel(to, size, from) != 0) call.failed = 1;
}

static __u64 word_at(const void* address) {
  __u64 word = 0;
  copy(&word, sizeof(word), address);
  return word;
}

#define HAS_FLAG(flags, name) (((flags) >> bpf_core_enum_value(enum pageflags, name)) & 1)
#define WORD_OF(words, field) ((words)[bpf_core_field_offset(struct folio, field) / 8 % 8])

struct Tally {
  const struct folio* folio;
  int mappings;
};

static long tally_page(__u64 i, struct Tally* tally) {
  const struct page* page = (const void*)tally->folio + i * bpf_core_type_size(struct page);
  tally->mappings += BPF_CORE_READ(page, _mapcount.counter) + 1;
  return 0;
}

// Of a large folio: as a whole, and page by page.
static int mappings_of(const struct folio* folio, int pages) {
  struct Tally tally = {folio, BPF_CORE_READ(folio, _entire_mapcount.counter) + 1};
  bpf_loop(pages, tally_page, &tally, 0);
  return tally.mappings;
}

// A mapping takes its reference before it is counted and drops it afterwards, so the two counts must be read
// at one instant, or a fork or an exit could hide an I/O hold. A small folio has both in one word.
static void examine(const struct folio* folio, const struct address_space* file, struct PageRefs* out) {
  __u64 words[8];
  copy(words, sizeof(words), folio);
  const __u64 counts = WORD_OF(words, _mapcount);
  int unmapped = (int)(counts >> 32) - ((int)counts + 1);
  int pages = 1;
  out->held_for_io = unmapped >= kPinBias;
  if (HAS_FLAG(words[0], PG_head)) {
    pages = 1 << (BPF_CORE_READ(folio, _flags_1) & 0x1f);
    const int before = mappings_of(folio, pages);
    const int references = BPF_CORE_READ(folio, _refcount.counter);
    const int after = mappings_of(folio, pages);
    unmapped = references - (before < after ? before : after);
    out->held_for_io = BPF_CORE_READ(folio, _pincount.counter) > 0;
  }
  // Whoever keeps a folio off its LRU list holds one reference.
  const int off_list = !HAS_FLAG(words[0], PG_lru) && !HAS_FLAG(word_at(folio), PG_lru);
  out->folio = (__u64)folio;
  out->large = pages > 1;
  out->extra = unmapped - (file != NULL ? pages : 0) - off_list;
  // It is being moved, or has been freed and is now something else.
  if (WORD_OF(words, mapping) != (__u64)file || !HAS_FLAG(words[0], PG_swapbacked)) {
    out->extra = kUnknownRefs;
    out->held_for_io = 0;
  }
}

struct Walk {
  const struct address_space* file;
  int has_leaf;  // `leaf` has the slots around the last page
};

// The kinds of entry in an xarray. A large folio is in the first of its slots, and its siblings name that
// one.
static int is_internal(__u64 entry) { return (entry & 3) == 2; }
static int is_node(__u64 entry) { return is_internal(entry) && entry > 4096; }
static int is_sibling(__u64 entry) { return is_internal(entry) && entry >> 2 < kSlots; }

static __u64 in_leaf(__u64 page) {
  const __u64 entry = leaf[page % kSlots];
  __u64 first = entry >> 2;
  barrier_var(first);  // or the compiler drops the bound that the verifier needs
  return is_sibling(entry) ? leaf[first % kSlots] : entry;
}

static __u64 look_up(struct Walk* walk, __u64 page) {
  if (walk->has_leaf && page % kSlots != 0) return in_leaf(page);
  walk->has_leaf = 0;
  const struct address_space* file = walk->file;
  __u64 entry = word_at(&file->i_pages.xa_head);
  if (!is_node(entry)) return page == 0 ? entry : 0;
  for (int depth = 0; depth < kDeepest && is_node(entry); ++depth) {
    const struct xa_node* node = (const struct xa_node*)(entry - 2);
    const __u64* slots = (const __u64*)&node->slots;
    const unsigned shift = BPF_CORE_READ(node, shift) % 64;
    if (depth == 0 && page >> shift >= kSlots) return 0;
    if (shift == 0) {
      copy(leaf, sizeof(leaf), slots);
      walk->has_leaf = 1;
      return in_leaf(page);
    }
    entry = word_at(slots + (page >> shift) % kSlots);
    if (is_sibling(entry)) entry = word_at(slots + (entry >> 2));
  }
  return entry;
}

static long count_page(__u64 i, struct Walk* walk) {
  if (i >= kPagesPerCall) return 1;
  struct PageRefs* out = &call.pages[i];
  const __u64 entry = walk->file != NULL ? look_up(walk, call.first + i) : out->folio;
  if (i > 0 && entry != 0 && entry == out[-1].folio) {  // the same large folio
    *out = out[-1];
    return 0;
  }
  *out = (struct PageRefs){.extra = is_internal(entry) ? kUnknownRefs : 0};
  if (entry != 0 && (entry & 3) == 0) examine((const struct folio*)entry, walk->file, out);  // not in swap
  return 0;
}

// It is attached to nothing. Programs of this type can be run by a system call, and then run under RCU.
SEC("raw_tp/none") int count_refs(void* unused) {
  struct Walk walk = {};
  if (call.fd >= 0) {
    const struct task_struct* task = (const struct task_struct*)bpf_get_current_task();
    const struct file* file = (const struct file*)word_at(BPF_CORE_READ(task, files, fdt, fd) + call.fd);
    walk.file = (const struct address_space*)word_at(&file->f_mapping);
  }
  bpf_loop(call.count, count_page, &walk, 0);
  return 0;
}
