#include "transport/gcm_provider.hpp"

#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/params.h>
#include <openssl/provider.h>

#include <algorithm>
#include <cstdint>
#include <new>
#include <utility>

#include "transport/gcm.hpp"
#include "transport/openssl.hpp"

namespace farheap::transport {
namespace {

constexpr std::size_t kKeyBytes = std::tuple_size_v<Gcm::Key>;
constexpr std::size_t kNonceBytes = std::tuple_size_v<Gcm::Nonce>;
constexpr std::size_t kRecordHeaderBytes = 5;

/// What stands behind one EVP_CIPHER_CTX.
struct Operation {
  enum class Stage : std::uint8_t { kNeedsNonce, kNeedsHeader, kNeedsText, kDone };

  static Operation& of(void* context) { return *static_cast<Operation*>(context); }

  std::unique_ptr<Gcm> gcm;
  Gcm::Nonce nonce{};
  std::array<char, kRecordHeaderBytes> header{};
  std::array<char, kTagBytes> tag{};
  Stage stage = Stage::kNeedsNonce;
  bool sealing = false;
  bool tag_given = false;
};

void* new_operation(void* /*provider*/) { return new (std::nothrow) Operation; }
void free_operation(void* context) { delete static_cast<Operation*>(context); }

int set_operation_params(void* context, const OSSL_PARAM* params) {
  Operation& self = Operation::of(context);
  if (const OSSL_PARAM* length = OSSL_PARAM_locate_const(params, OSSL_CIPHER_PARAM_AEAD_IVLEN)) {
    std::size_t bytes = 0;
    if (OSSL_PARAM_get_size_t(length, &bytes) != 1 || bytes != kNonceBytes) return 0;
  }
  if (const OSSL_PARAM* tag = OSSL_PARAM_locate_const(params, OSSL_CIPHER_PARAM_AEAD_TAG)) {
    if (self.sealing || tag->data == nullptr || tag->data_size != kTagBytes) return 0;
    std::copy_n(static_cast<const char*>(tag->data), kTagBytes, self.tag.begin());
    self.tag_given = true;
  }
  return 1;
}

/// Succeeds if `name` was not asked for.
bool answer(OSSL_PARAM* params, const char* name, std::size_t value) {
  OSSL_PARAM* asked = OSSL_PARAM_locate(params, name);
  return asked == nullptr || OSSL_PARAM_set_size_t(asked, value) == 1;
}

int get_cipher_params(OSSL_PARAM* params) {
  return static_cast<int>(answer(params, OSSL_CIPHER_PARAM_IVLEN, kNonceBytes) &&
                          answer(params, OSSL_CIPHER_PARAM_KEYLEN, kKeyBytes) &&
                          answer(params, OSSL_CIPHER_PARAM_AEAD_TAGLEN, kTagBytes) &&
                          answer(params, OSSL_CIPHER_PARAM_BLOCK_SIZE, 1) &&
                          answer(params, OSSL_CIPHER_PARAM_MODE, EVP_CIPH_GCM_MODE) &&
                          answer(params, OSSL_CIPHER_PARAM_AEAD, 1) &&
                          answer(params, OSSL_CIPHER_PARAM_CUSTOM_IV, 1));
}

int get_operation_params(void* context, OSSL_PARAM* params) {
  const Operation& self = Operation::of(context);
  OSSL_PARAM* tag = OSSL_PARAM_locate(params, OSSL_CIPHER_PARAM_AEAD_TAG);
  if (tag == nullptr) return get_cipher_params(params);
  if (!self.sealing || self.stage != Operation::Stage::kDone) return 0;
  return OSSL_PARAM_set_octet_string(tag, self.tag.data(), kTagBytes);
}

template <bool kSealing>
int start_operation(void* context, const unsigned char* key, std::size_t key_bytes,
                    const unsigned char* nonce, std::size_t nonce_bytes, const OSSL_PARAM* params) {
  Operation& self = Operation::of(context);
  self.sealing = kSealing;
  self.stage = Operation::Stage::kNeedsNonce;
  self.tag_given = false;
  if (key != nullptr) {
    self.gcm = nullptr;
    if (key_bytes != kKeyBytes) return 0;
    Gcm::Key copy;
    std::copy_n(key, kKeyBytes, copy.begin());
    try {
      self.gcm = Gcm::make(copy);
    } catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): reported below, as C would.
    }
    OPENSSL_cleanse(copy.data(), copy.size());
    if (!self.gcm) return 0;
  }
  if (nonce != nullptr) {
    if (nonce_bytes != kNonceBytes) return 0;
    std::copy_n(nonce, kNonceBytes, self.nonce.begin());
    self.stage = Operation::Stage::kNeedsHeader;
  }
  return set_operation_params(context, params);
}

/// With no output, the input is the header. A failure, like a success, uses the nonce up.
int update_operation(void* context, unsigned char* output, std::size_t* output_bytes,
                     std::size_t room, const unsigned char* input, std::size_t input_bytes) {
  Operation& self = Operation::of(context);
  const auto stage = std::exchange(self.stage, Operation::Stage::kNeedsNonce);
  const std::string_view text(reinterpret_cast<const char*>(input), input_bytes);
  if (output == nullptr) {
    if (stage != Operation::Stage::kNeedsHeader || text.size() != self.header.size()) return 0;
    std::ranges::copy(text, self.header.begin());
    self.stage = Operation::Stage::kNeedsText;
  } else {
    if (stage != Operation::Stage::kNeedsText || !self.gcm || room < text.size()) return 0;
    const std::string_view header(self.header.data(), self.header.size());
    char* result = reinterpret_cast<char*>(output);
    if (self.sealing) {
      self.gcm->seal(self.nonce, header, text, result, self.tag.data());
    } else if (!self.tag_given ||
               !self.gcm->open(self.nonce, header, text, result, self.tag.data())) {
      return 0;
    }
    self.stage = Operation::Stage::kDone;
  }
  *output_bytes = input_bytes;
  return 1;
}

int finish_operation(void* context, unsigned char* /*output*/, std::size_t* output_bytes,
                     std::size_t /*room*/) {
  *output_bytes = 0;
  return static_cast<int>(Operation::of(context).stage == Operation::Stage::kDone);
}

/// `Signature` is OpenSSL's type for the function, so that the compiler checks it.
template <class Signature>
OSSL_DISPATCH entry(int id, Signature* function) {
  return {id, reinterpret_cast<void (*)()>(function)};
}

const OSSL_ALGORITHM* list_algorithms(void* /*provider*/, int operation, int* no_store) {
  static const std::array kFunctions = {
      entry<OSSL_FUNC_cipher_newctx_fn>(OSSL_FUNC_CIPHER_NEWCTX, new_operation),
      entry<OSSL_FUNC_cipher_freectx_fn>(OSSL_FUNC_CIPHER_FREECTX, free_operation),
      entry<OSSL_FUNC_cipher_encrypt_init_fn>(OSSL_FUNC_CIPHER_ENCRYPT_INIT, start_operation<true>),
      entry<OSSL_FUNC_cipher_decrypt_init_fn>(OSSL_FUNC_CIPHER_DECRYPT_INIT,
                                              start_operation<false>),
      entry<OSSL_FUNC_cipher_update_fn>(OSSL_FUNC_CIPHER_UPDATE, update_operation),
      entry<OSSL_FUNC_cipher_final_fn>(OSSL_FUNC_CIPHER_FINAL, finish_operation),
      entry<OSSL_FUNC_cipher_get_params_fn>(OSSL_FUNC_CIPHER_GET_PARAMS, get_cipher_params),
      entry<OSSL_FUNC_cipher_get_ctx_params_fn>(OSSL_FUNC_CIPHER_GET_CTX_PARAMS,
                                                get_operation_params),
      entry<OSSL_FUNC_cipher_set_ctx_params_fn>(OSSL_FUNC_CIPHER_SET_CTX_PARAMS,
                                                set_operation_params),
      OSSL_DISPATCH{}};
  static const std::array kCiphers = {
      OSSL_ALGORITHM{"AES-128-GCM:id-aes128-GCM:2.16.840.1.101.3.4.1.6", "provider=farheap",
                     kFunctions.data(), nullptr},
      OSSL_ALGORITHM{}};
  *no_store = 0;
  return operation == OSSL_OP_CIPHER ? kCiphers.data() : nullptr;
}

int start_provider(const OSSL_CORE_HANDLE* /*handle*/, const OSSL_DISPATCH* /*core*/,
                   const OSSL_DISPATCH** functions, void** provider) {
  static const std::array kFunctions = {entry<OSSL_FUNC_provider_query_operation_fn>(
                                            OSSL_FUNC_PROVIDER_QUERY_OPERATION, list_algorithms),
                                        OSSL_DISPATCH{}};
  *functions = kFunctions.data();
  *provider = nullptr;
  return 1;
}

}  // namespace

bool load_gcm_provider(OSSL_LIB_CTX* library) {
  return OSSL_PROVIDER_add_builtin(library, "farheap", start_provider) == 1 &&
         OSSL_PROVIDER_load(library, "farheap") != nullptr;
}

}  // namespace farheap::transport
