# Links Intel's ipsec-mb into the library, for its AES-GCM. It exists only for x86-64, and without
# it OpenSSL gives the same bytes more slowly.
if(FARHEAP_USE_IPSEC_MB)
  # Not cached, so that a build folder notices the package being installed or removed.
  try_compile(FARHEAP_HAVE_IPSEC_MB SOURCE_FROM_CONTENT ipsec_mb.cpp [[
    #include <intel-ipsec-mb.h>
    static_assert(IMB_VERSION_NUM >= IMB_VERSION(1, 3, 0));
    int main() { return imb_get_version() == 0; }
  ]] LINK_LIBRARIES IPSec_MB NO_CACHE)
endif()

if(FARHEAP_HAVE_IPSEC_MB)
  target_link_libraries(farheap PRIVATE IPSec_MB)
  set_source_files_properties(src/transport/gcm_ipsec_mb.cpp PROPERTIES
                              COMPILE_DEFINITIONS FARHEAP_HAVE_IPSEC_MB)
  string(APPEND FARHEAP_PKG_CONFIG_LIBS " -lIPSec_MB")
else()
  message(STATUS "farheap: no ipsec-mb, so AES-GCM comes from OpenSSL")
endif()
