// Preloaded, it makes libipsec-mb choose its routines as on a processor without AES-NI.

#include <dlfcn.h>
#include <intel-ipsec-mb.h>

typedef void (*Init)(IMB_MGR*, IMB_ARCH*);

__attribute__((visibility("default"))) void init_mb_mgr_auto(IMB_MGR* state, IMB_ARCH* arch) {
  Init real = NULL;
  *(void**)&real = dlsym(RTLD_NEXT, "init_mb_mgr_auto");
  state->features &= ~IMB_FEATURE_AESNI;
  real(state, arch);
}
