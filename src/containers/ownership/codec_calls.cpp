#include "farheap/detail/codec_calls.hpp"

#include <cstddef>
#include <cstring>
#include <utility>

#include "containers/ownership/local_claims.hpp"
#include "farheap/errors.hpp"
#include "runtime/interface/caller.hpp"

namespace farheap::detail {
namespace {

// For when no caller is running, so that nothing can yield.
constinit thread_local CodecStep codec_step_of_thread = CodecStep::kNone;

CodecStep& current_codec_step() {
  runtime::Caller* const caller = runtime::running_caller;
  const bool is_threads = caller == nullptr || codec_step_of_thread != CodecStep::kNone;
  return is_threads ? codec_step_of_thread : caller->codec_step();
}

void refuse_if_held(ObjectId field) {
  if (!containers::is_held_locally(object_of(field))) return;
  throw UsageError(
      "this value has an owning field that its class hides; list all of the class's fields with "
      "`void for_each_owned(auto visit) const { visit(fields_); }`");
}

}  // namespace

CodecCall::CodecCall(CodecStep step) noexcept
    : current_(&current_codec_step()), outer_(std::exchange(*current_, step)) {}

CodecStep CodecCall::step() noexcept { return current_codec_step(); }

void refuse_if_unlisted(ObjectId field) {
  if (CodecCall::step() == CodecStep::kEncodeUnlisted) refuse_if_held(field);
}

void refuse_unlisted_fields(std::string_view encoded) {
  if (!containers::has_had_local_claims()) return;
  constexpr auto kLastByte = static_cast<char>(kLocalBit >> 56);
  constexpr std::size_t kBefore = sizeof(ObjectId) - 1;
  for (std::size_t at = encoded.find(kLastByte, kBefore); at != std::string_view::npos;
       at = encoded.find(kLastByte, at + 1)) {
    ObjectId field;
    std::memcpy(&field, &encoded[at - kBefore], sizeof field);
    refuse_if_held(field);
  }
}

}  // namespace farheap::detail
