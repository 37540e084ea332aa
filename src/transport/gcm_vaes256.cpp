// Gcm for processors that have VAES but no AVX-512, such as AMD's Zen 3. Neither library has code
// for those, and this is twice as fast as what they fall back on. See journal/cipher.md.
//
// No branch or address depends on a key or a text. GHASH works on blocks with their bytes reversed,
// which makes it POLYVAL: RFC 8452, appendix A.
#include "transport/gcm.hpp"

#if defined(__x86_64__)

#include <immintrin.h>
#include <openssl/crypto.h>

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <utility>

// NOLINTBEGIN(portability-simd-intrinsics)
#define FARHEAP_VAES gnu::target("avx2,aes,pclmul,vaes,vpclmulqdq")

namespace farheap::transport {
namespace {

using GcmBlock = long long __attribute__((vector_size(16)));  // NOLINT(google-runtime-int)
using GcmPair = long long __attribute__((vector_size(32)));   // NOLINT(google-runtime-int)

constexpr std::size_t kAesRounds = 10;
/// A stride is encrypted at once, and hashed with one reduction.
constexpr std::size_t kPairsInStride = 8;
constexpr std::size_t kStrideBytes = kPairsInStride * sizeof(GcmPair);
/// The last stride is hashed together with the lengths.
constexpr std::size_t kHashPowers = (2 * kPairsInStride) + 1;

[[FARHEAP_VAES, gnu::always_inline]] inline GcmPair load_pair(const void* from) {
  return _mm256_loadu_si256(static_cast<const __m256i_u*>(from));
}

[[FARHEAP_VAES, gnu::always_inline]] inline void store_pair(void* to, GcmPair pair) {
  _mm256_storeu_si256(static_cast<__m256i_u*>(to), pair);
}

[[FARHEAP_VAES, gnu::always_inline]] inline GcmPair twice(GcmBlock block) {
  return _mm256_broadcastsi128_si256(block);
}

[[FARHEAP_VAES, gnu::always_inline]] inline GcmPair reverse_bytes(GcmPair pair) {
  return _mm256_shuffle_epi8(pair, twice(GcmBlock{0x08090a0b0c0d0e0f, 0x0001020304050607}));
}

[[FARHEAP_VAES, gnu::always_inline]] inline GcmPair swap_halves(GcmPair pair) {
  return _mm256_shuffle_epi32(pair, 0x4e);
}

/// GCC would copy what it knows to be short by `rep movs`, which takes longer than the cipher.
inline void copy_short(char* to, const char* from, std::size_t bytes) {
  __asm__("" : "+r"(from), "+r"(bytes));
  if (bytes != 0) std::memcpy(to, from, bytes);
}

/// A sum of carry-less products, by Karatsuba's rule.
struct ProductSum {
  /// `folded` has the sum of `factor`'s halves.
  [[FARHEAP_VAES, gnu::always_inline]] void add(GcmPair pair, GcmPair factor, GcmPair folded) {
    low ^= _mm256_clmulepi64_epi128(pair, factor, 0x00);
    high ^= _mm256_clmulepi64_epi128(pair, factor, 0x11);
    middle ^= _mm256_clmulepi64_epi128(pair ^ swap_halves(pair), folded, 0x00);
    // Or the compiler would keep all of a stride's products on the stack, to add them at its end.
    __asm__("" : "+x"(low), "+x"(middle), "+x"(high));
  }

  /// The sum over x^128, modulo the field's polynomial. The second block is zero.
  [[FARHEAP_VAES, gnu::always_inline]] GcmPair reduced() const {
    const GcmPair sum = high ^ over_x64(middle ^ low ^ high ^ over_x64(low));
    return _mm256_zextsi128_si256(_mm256_castsi256_si128(sum) ^ _mm256_extracti128_si256(sum, 1));
  }

  [[FARHEAP_VAES, gnu::always_inline]] static GcmPair over_x64(GcmPair pair) {
    return swap_halves(pair) ^
           _mm256_clmulepi64_epi128(pair, _mm256_set1_epi64x(kPolynomial), 0x00);
  }

  /// Its terms from x^64 to x^127. It also has 1 and x^128.
  static constexpr auto kPolynomial = static_cast<std::int64_t>(0xc200000000000000);

  GcmPair low{};
  GcmPair middle{};
  GcmPair high{};
};

template <int kRoundConstant>
[[FARHEAP_VAES]] GcmBlock next_round_key(GcmBlock key) {
  const GcmBlock mixed = _mm_shuffle_epi32(_mm_aeskeygenassist_si128(key, kRoundConstant), 0xff);
  key ^= _mm_slli_si128(key, 4);
  return key ^ _mm_slli_si128(key, 8) ^ mixed;
}

class VaesGcm final : public Gcm {
 public:
  explicit VaesGcm(const Key& key) {
    static_assert(sizeof(VaesGcm) <= kFootprintBytes);
    expand(key, std::integer_sequence<int, 1, 2, 4, 8, 0x10, 0x20, 0x40, 0x80, 0x1b, 0x36>());
    raise_hash_key();
  }
  ~VaesGcm() override { OPENSSL_cleanse(&keys_, sizeof keys_); }

  void seal(const Nonce& nonce, std::string_view header, std::string_view input, char* output,
            char* tag) override {
    run<true>(nonce, header, input, output, tag);
  }

  bool open(const Nonce& nonce, std::string_view header, std::string_view input, char* output,
            const char* tag) override {
    std::array<char, kTagBytes> expected{};
    run<false>(nonce, header, input, output, expected.data());
    return CRYPTO_memcmp(expected.data(), tag, kTagBytes) == 0;
  }

 private:
  /// A message's next two counter blocks and its hash so far, with their bytes reversed.
  struct Progress {
    GcmPair counters;
    GcmPair hash;
  };
  /// What is left after the last whole stride, with room for padding and the lengths.
  using Rest = std::array<char, kStrideBytes + (2 * sizeof(GcmPair))>;

  template <int... kRoundConstants>
  [[FARHEAP_VAES]] void expand(const Key& key, std::integer_sequence<int, kRoundConstants...>) {
    GcmBlock* at = keys_.rounds.data();
    std::memcpy(at, key.data(), key.size());
    ((at[1] = next_round_key<kRoundConstants>(at[0]), ++at), ...);
  }

  [[FARHEAP_VAES]] GcmBlock encrypt(GcmBlock block) const {
    block ^= keys_.rounds.front();
    for (std::size_t round = 1; round < kAesRounds; ++round) {
      block = _mm_aesenc_si128(block, keys_.rounds[round]);
    }
    return _mm_aesenclast_si128(block, keys_.rounds.back());
  }

  [[FARHEAP_VAES]] void raise_hash_key() {
    const GcmPair plain = reverse_bytes(_mm256_zextsi128_si256(encrypt(GcmBlock{})));
    const GcmPair overflows = _mm256_srai_epi32(_mm256_shuffle_epi32(plain, 0xff), 31);
    const GcmPair times_x = _mm256_slli_epi64(plain, 1) ^
                            _mm256_slli_si256(_mm256_srli_epi64(plain, 63), 8) ^
                            (overflows & GcmPair{1, ProductSum::kPolynomial});
    GcmPair power = times_x;
    for (std::size_t place = kHashPowers; place-- != 0;) {
      keys_.powers[place] = _mm256_castsi256_si128(power);
      keys_.folded[place] = _mm256_castsi256_si128(power ^ swap_halves(power));
      ProductSum next;
      next.add(power, times_x, times_x ^ swap_halves(times_x));
      power = next.reduced();
    }
  }

  /// Adds the pair that is `pair` pairs into a text of so many blocks.
  [[FARHEAP_VAES, gnu::always_inline]] void hash_pair(ProductSum& sum, GcmPair earlier,
                                                      const char* text, std::size_t blocks,
                                                      std::size_t pair) const {
    const std::size_t place = kHashPowers - blocks + (2 * pair);
    sum.add(reverse_bytes(load_pair(text + (pair * sizeof(GcmPair)))) ^ earlier,
            load_pair(&keys_.powers[place]), load_pair(&keys_.folded[place]));
  }

  /// With an odd number of blocks, it reads one more, and ignores it.
  [[FARHEAP_VAES, gnu::always_inline]] void hash(Progress& progress, const char* text,
                                                 std::size_t blocks) const {
    ProductSum sum;
    for (std::size_t pair = 1; 2 * pair < blocks; ++pair)
      hash_pair(sum, GcmPair{}, text, blocks, pair);
    hash_pair(sum, progress.hash, text, blocks, 0);
    progress.hash = sum.reduced();
  }

  /// Encrypts or decrypts. Between the rounds it hashes a stride, since other units do that.
  template <std::size_t kPairs, bool kHashes>
  [[FARHEAP_VAES, gnu::always_inline]] void crypt(Progress& progress, const char* input,
                                                  char* output, const char* hashed) const {
    std::array<GcmPair, kPairs> pads;  // NOLINT(*-member-init)
#pragma GCC unroll 8
    for (GcmPair& pad : pads) {
      pad = reverse_bytes(progress.counters) ^ twice(keys_.rounds.front());
      progress.counters = _mm256_add_epi32(progress.counters, GcmPair{2, 0, 2, 0});
    }
    ProductSum sum;
#pragma GCC unroll 9
    for (std::size_t round = 1; round < kAesRounds; ++round) {
      const GcmPair key = twice(keys_.rounds[round]);
#pragma GCC unroll 8
      for (GcmPair& pad : pads) pad = _mm256_aesenc_epi128(pad, key);
      if (kHashes && round <= kPairsInStride) {
        const std::size_t pair = kPairsInStride - round;
        hash_pair(sum, pair == 0 ? progress.hash : GcmPair{}, hashed, 2 * kPairsInStride, pair);
      }
    }
    if (kHashes) progress.hash = sum.reduced();
#pragma GCC unroll 8
    for (std::size_t pair = 0; pair < kPairs; ++pair) {
      const std::size_t at = pair * sizeof(GcmPair);
      const GcmPair last = twice(keys_.rounds.back()) ^ load_pair(input + at);
      store_pair(output + at, _mm256_aesenclast_epi128(pads[pair], last));
    }
  }

  /// Hashes the first bytes of `rest`, padded to whole blocks, and then `lengths` if given.
  [[FARHEAP_VAES, gnu::always_inline]] void hash_rest(Progress& progress, Rest& rest,
                                                      std::size_t bytes,
                                                      const GcmPair* lengths) const {
    const std::size_t blocks = (bytes + sizeof(GcmBlock) - 1) / sizeof(GcmBlock);
    store_pair(&rest[bytes], GcmPair{});
    if (lengths != nullptr) store_pair(&rest[blocks * sizeof(GcmBlock)], *lengths);
    hash(progress, rest.data(), blocks + (lengths != nullptr ? 1 : 0));
  }

  template <bool kSeals>
  [[FARHEAP_VAES]] void run(const Nonce& nonce, std::string_view header, std::string_view input,
                            char* output, char* tag) const {
    GcmBlock first{0, std::int64_t{1} << 56};
    std::memcpy(&first, nonce.data(), nonce.size());
    const GcmBlock tag_pad = encrypt(first);
    Progress progress{_mm256_add_epi32(reverse_bytes(twice(first)), GcmPair{1, 0, 2, 0}), {}};
    const GcmPair lengths = reverse_bytes(GcmPair{8 * std::ssize(input), 8 * std::ssize(header)});

    alignas(GcmPair) Rest rest;    // NOLINT(*-member-init)
    alignas(GcmPair) Rest result;  // NOLINT(*-member-init)
    while (!header.empty()) {
      const std::size_t bytes = std::min(header.size(), kStrideBytes);
      copy_short(rest.data(), header.data(), bytes);
      hash_rest(progress, rest, bytes, nullptr);
      header.remove_prefix(bytes);
    }

    // The hash is of the sealed text, so in sealing it lags by a stride.
    const std::size_t whole_bytes = input.size() / kStrideBytes * kStrideBytes;
    const bool lags = kSeals && whole_bytes != 0;
    if (lags) crypt<kPairsInStride, false>(progress, input.data(), output, nullptr);
    for (std::size_t at = lags ? kStrideBytes : 0; at < whole_bytes; at += kStrideBytes) {
      crypt<kPairsInStride, true>(progress, &input[at], output + at,
                                  kSeals ? output + at - kStrideBytes : &input[at]);
    }
    if (lags) hash(progress, output + whole_bytes - kStrideBytes, 2 * kPairsInStride);

    const std::size_t bytes = input.size() - whole_bytes;
    copy_short(rest.data(), input.data() + whole_bytes, bytes);
    // What lies beyond those bytes is encrypted too, and never used.
    for (std::size_t at = 0; at < bytes; at += kStrideBytes / 2) {
      crypt<kPairsInStride / 2, false>(progress, &rest[at], &result[at], nullptr);
    }
    copy_short(output + whole_bytes, result.data(), bytes);
    hash_rest(progress, kSeals ? result : rest, bytes, &lengths);
    const GcmBlock sum = _mm256_castsi256_si128(reverse_bytes(progress.hash)) ^ tag_pad;
    std::memcpy(tag, &sum, kTagBytes);
  }

  struct {
    /// Of the hash key, from the highest down to the first, and then zero.
    std::array<GcmBlock, kHashPowers + 1> powers;
    std::array<GcmBlock, kHashPowers + 1> folded;
    std::array<GcmBlock, kAesRounds + 1> rounds;
  } keys_{};
};

}  // namespace

std::unique_ptr<Gcm> Gcm::from_vaes256(const Key& key) {
  const bool can_run = __builtin_cpu_supports("avx2") && __builtin_cpu_supports("aes") &&
                       __builtin_cpu_supports("pclmul") && __builtin_cpu_supports("vaes") &&
                       __builtin_cpu_supports("vpclmulqdq");
  return can_run ? std::make_unique<VaesGcm>(key) : nullptr;
}

bool Gcm::has_avx512() { return __builtin_cpu_supports("avx512f"); }

}  // namespace farheap::transport
#undef FARHEAP_VAES
// NOLINTEND(portability-simd-intrinsics)

#else

namespace farheap::transport {

std::unique_ptr<Gcm> Gcm::from_vaes256(const Key& /*key*/) { return nullptr; }
bool Gcm::has_avx512() { return false; }

}  // namespace farheap::transport

#endif
