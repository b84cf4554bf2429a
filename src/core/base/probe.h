#pragma once

// Marks for the simulator. In a running agent each costs an increment or a null test.

#include <cstdint>
#include <vector>

namespace keyspan {

// A counter for one rare path. Every probe in a program registers before main, reached or not.
struct Probe {
  explicit Probe(const char* label) : name(label) { all().push_back(this); }
  static std::vector<Probe*>& all();

  const char* name;
  uint64_t hits = 0;
};

template <class Label>
inline Probe probe_for{Label::text()};

// Set only by the simulator: says whether the named place takes its unusual branch this time.
inline bool (*bad_luck)(const char* place) = nullptr;
inline bool (*shared_bad_luck)(const char* place, int64_t draw) = nullptr;

}  // namespace keyspan

// Counts a pass through a rare path, so that the simulator can report the ones it never reached.
#define KS_PROBE(label)                           \
  do {                                            \
    struct Label {                                \
      static const char* text() { return label; } \
    };                                            \
    ++::keyspan::probe_for<Label>.hits;           \
  } while (false)

// True now and then in the simulator, never elsewhere. Guards something legal but unusual.
#define KS_BAD_LUCK(place) (::keyspan::bad_luck != nullptr && ::keyspan::bad_luck(place))

// The same inside a shard's Step, where every copy must take the same branch.
#define KS_BAD_LUCK_IN(step, place)         \
  (::keyspan::shared_bad_luck != nullptr && \
   ::keyspan::shared_bad_luck(place, (step).moment.time.time_since_epoch().count()))
