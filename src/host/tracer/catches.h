#pragma once

#include <map>
#include <optional>
#include <span>

#include "tracer/guest.h"

namespace keyspan::tracer {

// False if the runner has gone.
bool tell_runner(int runner, const Guest::Note& note, std::span<const int> descriptors = {});

// Stops a spread worker's thread on its way out of a call on a forwarded file:
//
//     runner: Catch            answers the request            Release, with the result to give
//     tracer:        Caught                          Out, or Gone
//
// The thread sleeps in its request until it is Caught, so its next stop is the end of that call. It is traced
// no longer than this, unless it is for another reason.
class Catches {
 public:
  Catches(int runner, long options) : runner_(runner), options_(options) {}

  // After the Release of a traced thread, gives the stop that was kept.
  std::optional<int> hear(const Guest::Note& note, bool is_traced);

  // Whether the status is a stop that must wait for a Release.
  bool keeps(pid_t thread, int status);

  bool has(pid_t thread) const { return stops_.contains(thread); }

 private:
  const int runner_;
  const long options_;
  std::map<pid_t, int> stops_;  // 0 until the thread is out
};

}  // namespace keyspan::tracer
