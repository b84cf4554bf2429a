#pragma once

// How a forked child moves to another node; see journal/decisions/moving-forked-children.md. Needs no C++
// runtime.
//
// 1. The child blocks its signals, and notes in its own memory what else the kernel knows of it. It connects
// to
//    its agent, and starts a *mover*: keyspan-spread, with copies of its descriptors.
// 2. The mover surveys the child as a stand-in would itself, and serves its pages to the runner. The runner's
//    child becomes a copy of it, attaches its segments, and is held. The copy has run none of the program.
// 3. The mover gives its Verdict. Up to here nothing has changed for the child, so it can just go on.
// 4. The child executes keyspan-spread, which keeps its pid and pending signals. As its stand-in, it has the
// copy
//    let go.

#include <cstdint>

namespace keyspan::spread {

// The first variable of a mover, and of the stand-in. Each is followed by a descriptor: of a socket from the
// child, and of the child's connection to the agent.
inline constexpr char kMoverMark[] = "KEYSPAN_MOVER=";
inline constexpr char kMovedMark[] = "KEYSPAN_MOVED=";

// The copy's mappings are put together in this range, which Linux's layouts leave free. It unmaps the range.
inline constexpr uint64_t kStage = 0x3000'0000'0000;
inline constexpr uint64_t kStageSize = 0x2000'0000'0000;

// The child's one packet for its mover.
struct Departure {
  // The copy goes on at `code` with this stack, and with a descriptor in rax. It writes there why it has
  // failed, or closes that and stops itself.
  uint64_t stack;
  uint64_t code;
  uint64_t thread_pointer;
  uint64_t heap_end;
  int32_t pid;
  int32_t parent;
  int32_t group;
  int32_t session;
  int32_t agent;  // these two are descriptors
  int32_t memory;
  uint32_t attachments;
  uint32_t read_only_attachments;
  bool has_strict_saves;
  char master[256];
  char obstacle[127];  // why it must stay, if it knows
};

// The mover's one packet. By then it has said why a child stays, and closed its copies of the child's files.
enum class Verdict : uint8_t { Stay, Move };

}  // namespace keyspan::spread
