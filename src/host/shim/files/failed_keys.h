#pragma once

// Many old programs do not check ftok's result, and so take -1 for a key. That is right if ftok would have
// failed on one machine too, since all their processes then share it. Otherwise it splits the job.

namespace keyspan::shim {

// ftok did not find this local file.
void note_missing_file(const char* path);

// ftok could give no key for a file that is there.
void note_keyless_file();

// A get has found an object under the key -1, or may create one. Ends the program if that key may come from
// an ftok that would not have failed on one machine.
void review_failed_key();

}  // namespace keyspan::shim
