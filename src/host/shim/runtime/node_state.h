#pragma once

// Marks a variable that starts as zeros, and describes this node or machine. A forked child that moves to
// another has it cleared. The resident shim never moves, and has no room for another section.
#ifdef KEYSPAN_RESIDENT
#define KS_OF_NODE
#else
#define KS_OF_NODE [[gnu::section("keyspan_of_node")]]
#endif
