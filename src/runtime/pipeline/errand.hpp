// A visit, as the pipeline that is to run it knows it.
#pragma once

#include <cstdint>
#include <string_view>

#include "runtime/pipeline/circle.hpp"
#include "runtime/pipeline/ring.hpp"

namespace farheap::runtime {

struct Errand {
  bool has_long_key() const { return key_bytes > kShortKeyBytes; }
  /// A long one's bytes may be read only while the visit is claimed.
  std::string_view key() const {
    const char* const bytes = has_long_key()
                                  ? reinterpret_cast<const char*>(key_word)  // NOLINT(*-int-to-ptr)
                                  : reinterpret_cast<const char*>(&key_word);
    return {bytes, key_bytes};
  }
  /// Whether its sender's earlier visits of the key have been made. It must not run until then.
  bool has_turn() const {
    const Receipt* const receipts = receipt - (number % kVisitPlaces);
    const VisitNumber earlier = number - after;
    const bool follows_none = after == 0;
    const bool is_let_run = receipts[earlier % kVisitPlaces].lets_next_run(earlier);
    return follows_none || is_let_run;
  }
  bool try_claim() const { return receipt->try_claim(number); }
  void let_go() const { receipt->release(number, VisitStage::kQueued); }

  Receipt* receipt;
  VisitNumber number;
  std::uint64_t key_word;
  std::uint64_t note;
  std::uint64_t hash;
  std::uint16_t key_bytes;
  std::uint16_t after;
  bool writes;
  MemberIndex from;
  std::uint8_t fetches;
};

}  // namespace farheap::runtime
