#pragma once

// What a program says to the pager. The shim includes this too, so it is plain data.
//
// There are two channels. Requests that carry arguments or descriptors go over a short-lived connection to
// kSocketName, one at a time. The rest need no descriptor: the process faults on a page of its *door*, a
// small mapping that the pager guards, and the pager fills the page when it has done what that page stands
// for. Zero goes by neither, but as a call; see programs::Op::Pager.

#include <cstdint>

namespace keyspan::pager {

inline constexpr char kSocketName[] = "pager.sock";

// A segment's memfd is named this, followed by the key as 8 hex digits.
inline constexpr char kFilePrefix[] = "/SYSV";

// Names an address space, and proves that the sender can read it.
struct Token {
  uint64_t space;
  uint64_t secret;
};

// The first pages of the door.
enum class Bell : uint8_t {
  Settle,   // answered once the homes know of every change to the node's mappings
  Recount,  // the same, after looking for mappings that were split or merged
  Forked,   // the same, after finding the child that this thread has just made
  Release,  // the same, and then once the key space's written pages are saved
  Save,     // the same, with those that a release may leave unsaved under the cluster's settings
};
inline constexpr uint64_t kBells = 5;

// The other pages list the process's attachments in order of address, as they were when the page was touched.
// The process discards them after a change, and a child of fork finds the whole door empty.
struct alignas(4096) Listing {
  struct Piece {
    uint64_t start;
    uint64_t end;
    uint64_t segment;
    uint64_t page : 63;  // of the segment, at `start`
    uint64_t read_only : 1;
    uint64_t view;  // where its view shows that page, or 0; see attach_steps.h
  };
  static constexpr uint64_t kPieces = 101;

  Token token;
  uint64_t version;      // pages of one version belong together
  uint64_t total;        // pieces on all pages
  uint64_t unused_view;  // one whose attachment has gone, which the process should unmap
  uint64_t unused_view_length;
  Piece pieces[kPieces];
};
static_assert(sizeof(Listing) == 4096);

inline constexpr uint64_t kListingPages = 83;
inline constexpr uint64_t kMaxPieces = kListingPages * Listing::kPieces;
inline constexpr uint64_t kMaxAttachments =
    8192;  // in one process; the rest of the room is for munmap's splits
inline constexpr uint64_t kDoorSize = (kBells + kListingPages) * sizeof(Listing);

// Keyspan's own advice to madvise, for an address in an attachment. Each returns the descriptor of a file
// that holds an encoded pages::Report. The first two stand for pages::Cache::recover, and need a writable
// attachment.
inline constexpr int kAdviceClearLost = 0x4B530001;
inline constexpr int kAdviceRestoreLost = 0x4B530002;
inline constexpr int kAdviceReadSaved = 0x4B530003;  // pages::Cache::read_saved

enum class Verb : uint32_t {
  Device,     // the reply carries /dev/userfaultfd
  Guard,      // carries a new userfaultfd; `address` is the door
  Attach,     // `id`, `address` and `flags` are shmat's; the reply is the size, and carries the memfd
  Mapped,     // the memfd is mapped at `address`, with no access yet, and its view at `length` unless 0
  Cancel,     // it could not be mapped
  Zero,       // MADV_REMOVE of `length` bytes at `address`, within one mapping
  ClearLost,  // kAdviceClearLost at `address`
  Wake,  // wakes up to `length` sleepers of other nodes on the futex at `address`; `flags` is the bit set

  RestoreLost,  // these two are like ClearLost
  ReadSaved,

  // An Attach whose `length` is kInTwoSteps only replies with a number. This follows as a call, with that
  // number as its `length`, so the kernel holds the thread while the home counts it. The Attach's reply then
  // waits.
  Proceed,
};

inline constexpr uint64_t kInTwoSteps = 1;

// Added to the size in the reply to a read-only Attach whose memfd can be mapped shared.
inline constexpr int64_t kShareable = 1;

struct Request {
  Verb verb;
  int32_t id;
  int32_t flags;
  int32_t tid;  // of the caller, whose own capabilities count; or 0
  uint64_t address;
  uint64_t length;
  Token token;
  uint64_t image;  // as in programs::Hello
};

struct Reply {
  int64_t value;     // or -errno; -EAGAIN means ask again shortly, and -ESTALE on a new connection
  char reason[248];  // if not empty, this process can never be served, and should say so
};

}  // namespace keyspan::pager
