#pragma once

// Names the members of a struct that base/codec.h encodes, in order.
#define KS_FIELDS(...)               \
  template <class Archive>           \
  void serialize(Archive& archive) { \
    archive(__VA_ARGS__);            \
  }

#define KS_NO_FIELDS       \
  template <class Archive> \
  void serialize(Archive&) {}
