#pragma once

// What the agent and page_refs.bpf.c share. The second is C.

#include <linux/types.h>

enum { kPagesPerCall = 512, kUnknownRefs = 1 << 30 };

struct PageRefs {
  __u64 folio;        // its address in the kernel, or 0 if the page is absent or in swap
  __s32 extra;        // references that nothing accounts for
  __u16 held_for_io;  // some are from pin_user_pages
  __u16 large;        // it has several pages, so mappings that come and go can make `extra` too low
};

struct PageRefsCall {
  __s32 fd;  // or -1, to look again at the folios in `pages`, which have left their file
  __u32 count;
  __u64 first;
  __u64 failed;
  struct PageRefs pages[kPagesPerCall];
};
