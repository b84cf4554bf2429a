#pragma once

#include <memory>

struct gcm_key_data;
struct IMB_MGR;

namespace keyspan::transport {

// libipsec-mb's functions for this processor. Only that table is used, so threads may share it. Throws
// if it has none.
IMB_MGR* cipher_routines();

struct EraseGcmKey {
  void operator()(gcm_key_data* key) const;
};

// Room for an expanded AES-GCM key.
using GcmKey = std::unique_ptr<gcm_key_data, EraseGcmKey>;
GcmKey allocate_gcm_key();

}  // namespace keyspan::transport
