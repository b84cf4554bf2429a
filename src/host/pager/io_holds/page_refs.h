#pragma once

// Finds out whether the kernel is using a page of a memfd behind the page tables' back.
//
// Direct I/O, process_vm_writev and drivers take a reference to a page and then use it, even after it has
// been write-protected or discarded. Only the page's reference count shows them all, and only a BPF program
// can read it. Any thread may call these. Failures throw.

#include <span>

#include "pager/io_holds/page_refs_call.h"
#include "pages/memory.h"

namespace keyspan::pager {

// Loads the program and tries it on pages whose counts are known. Throws, with a remedy, if it does not work.
void check_page_refs();

// At most kPagesPerCall pages. The result lasts until the thread's next call.
std::span<const PageRefs> count_refs(int fd, pages::PageRange range);

// The same for folios that have been punched from their file. One that has been freed is not held, and
// its count means nothing.
std::span<const PageRefs> recount_refs(std::span<const PageRefs> folios);

// Whether each of these pages from `first` on is a folio by itself, with no extra reference.
bool are_unheld(int fd, pages::PageIndex first, const pages::PageSet& pages);

// Each core keeps references to a few pages that it has yet to move between LRU lists, for any length of
// time, and they count as extra. These make it let go. The second can take milliseconds.
void drain_this_core();
void drain_every_core();

}  // namespace keyspan::pager
