// Gcm through Intel's ipsec-mb, which uses VAES where the processor has it. It exists only for
// x86-64, so a build may lack it.
#include "transport/gcm.hpp"

#ifdef FARHEAP_HAVE_IPSEC_MB

#define NO_COMPAT_IMB_API_053  // Or the header defines macros with names like SHA1.
#include <intel-ipsec-mb.h>
#include <openssl/crypto.h>

#include "transport/openssl.hpp"

namespace farheap::transport {
namespace {

/// The library's code for this processor. These functions use no state but their arguments.
struct GcmFunctions {
  aes_gcm_pre_t expand_key = nullptr;
  aes_gcm_enc_dec_t encrypt = nullptr;
  aes_gcm_enc_dec_t decrypt = nullptr;
};

GcmFunctions choose_functions() {
  const Owned<IMB_MGR, free_mb_mgr> manager(alloc_mb_mgr(0));
  if (!manager) throw std::bad_alloc();
  if ((manager->features & IMB_CPUFLAGS_SSE) != IMB_CPUFLAGS_SSE) return {};
  init_mb_mgr_auto(manager.get(), nullptr);
  // Starting a manager runs the library's known-answer tests.
  if (imb_get_errno(manager.get()) != 0) return {};
  return {manager->gcm128_pre, manager->gcm128_enc, manager->gcm128_dec};
}

const GcmFunctions& gcm_functions() {
  static const GcmFunctions kFunctions = choose_functions();
  return kFunctions;
}

class IpsecGcm final : public Gcm {
 public:
  explicit IpsecGcm(const Key& key) {
    static_assert(sizeof(IpsecGcm) <= kFootprintBytes);
    functions_.expand_key(key.data(), &key_);
  }
  ~IpsecGcm() override {
    OPENSSL_cleanse(&key_, sizeof key_);
    OPENSSL_cleanse(&scratch_, sizeof scratch_);
  }

  void seal(const Nonce& nonce, std::string_view header, std::string_view input, char* output,
            char* tag) override {
    run(functions_.encrypt, nonce, header, input, output, tag);
  }

  bool open(const Nonce& nonce, std::string_view header, std::string_view input, char* output,
            const char* tag) override {
    // A call that refuses its arguments writes no tag, and this one then cannot match.
    std::array<char, kTagBytes> expected{static_cast<char>(~tag[0])};
    run(functions_.decrypt, nonce, header, input, output, expected.data());
    return CRYPTO_memcmp(expected.data(), tag, kTagBytes) == 0;
  }

 private:
  void run(aes_gcm_enc_dec_t function, const Nonce& nonce, std::string_view header,
           std::string_view input, char* output, char* tag) {
    function(&key_, &scratch_, as_unsigned(output), as_unsigned(input.data()), input.size(),
             nonce.data(), as_unsigned(header.data()), header.size(), as_unsigned(tag), kTagBytes);
  }

  const GcmFunctions& functions_ = gcm_functions();
  gcm_context_data scratch_{};
  alignas(64) gcm_key_data key_{};
};

}  // namespace

bool Gcm::has_ipsec_mb() { return gcm_functions().encrypt != nullptr; }

std::unique_ptr<Gcm> Gcm::from_ipsec_mb(const Key& key) {
  return has_ipsec_mb() ? std::make_unique<IpsecGcm>(key) : nullptr;
}

}  // namespace farheap::transport

#else

namespace farheap::transport {

bool Gcm::has_ipsec_mb() { return false; }
std::unique_ptr<Gcm> Gcm::from_ipsec_mb(const Key& /*key*/) { return nullptr; }

}  // namespace farheap::transport

#endif
