// Watches a program's own `Codec` for owning fields, which it may reach where the library cannot.
#pragma once

#include <cstdint>
#include <string_view>

#include "farheap/object_id.hpp"

namespace farheap::detail {

enum class CodecStep : std::uint8_t {
  kNone,
  /// Of a value that shows no field with a local claim.
  kEncodeUnlisted,
  /// The result is a copy, so a field that is made meanwhile owns nothing and names nothing.
  kDecode,
};

class CodecCall {
 public:
  explicit CodecCall(CodecStep step) noexcept;
  CodecCall(const CodecCall&) = delete;
  CodecCall& operator=(const CodecCall&) = delete;
  ~CodecCall() { *current_ = outer_; }

  /// That of the caller's innermost one.
  static CodecStep step() noexcept;

 private:
  CodecStep* current_;
  CodecStep outer_;
};

/// A field that is encoded unseen would keep its claim, and so free a stored object. These throw
/// `UsageError` for one whose object the codec asks for, and for one whose bytes it has copied.
void refuse_if_unlisted(ObjectId field);
void refuse_unlisted_fields(std::string_view encoded);

}  // namespace farheap::detail
