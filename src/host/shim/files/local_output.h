#pragma once

namespace keyspan::shim {

// For a file that has just been opened. What a spread worker writes to its machine's own file systems stays
// there, so its runner hears of the first such file on each.
void review_output(int descriptor);

// For a process that may just have moved to another node.
void review_outputs_afresh();

}  // namespace keyspan::shim
