#include "agents/slice_agent.hpp"

#include <algorithm>
#include <optional>

#include "agents/registry.hpp"
#include "agents/stored_value.hpp"

namespace farheap::agents {
namespace {

/// It builds the encoded `SliceResult` as it goes, so one part is copied only once.
class SliceAgent final : public SelectiveAgent {
 public:
  SliceAgent(SliceArguments range, bool gives_sizes)
      : range_(range), size_bytes_(gives_sizes ? sizeof(std::uint64_t) : 0) {}

  void feed(std::string_view key, std::string_view value) override {
    const ByteRange part = part_of(value.size());
    start_slice(key, part, value.size());
    result_ += value.substr(part.offset, part.bytes);
  }
  bool feed_stored(std::string_view key, StoredValue& value, MayUse may_use) override {
    const ByteRange part = part_of(value.size());
    if (!may_use(result_.size() + room_with(key, part))) return false;
    start_slice(key, part, value.size());
    value.append_to(result_, part);
    return true;
  }
  void prefetch(StoredValue& /*value*/) override {}
  std::size_t result_bytes() const override { return result_.size(); }
  std::string finish() override {
    protocol::store(result_.data(), slices_);
    return std::move(result_);
  }

 private:
  ByteRange part_of(std::size_t value_bytes) const {
    const std::size_t offset = std::min<std::uint64_t>(range_.offset, value_bytes);
    return {offset, std::min<std::uint64_t>(range_.length, value_bytes - offset)};
  }
  std::size_t room_with(std::string_view key, ByteRange part) const {
    return result_.size() + key.size() + size_bytes_ + part.bytes + kResultFramingBytes;
  }
  /// All but the part's bytes.
  void start_slice(std::string_view key, ByteRange part, std::uint64_t value_bytes) {
    result_.reserve(std::max(result_.capacity(), room_with(key, part)));
    protocol::WireWriter out(result_);
    out.put(key);
    out.put(static_cast<std::uint32_t>(size_bytes_ + part.bytes));
    if (size_bytes_ != 0) out.put(value_bytes);
    ++slices_;
  }

  SliceArguments range_;
  std::size_t size_bytes_;
  std::uint32_t slices_ = 0;
  std::string result_ = protocol::encode(SliceResult());
};

}  // namespace

std::unique_ptr<Agent> start_slice_agent(std::string_view arguments) {
  if (const auto outline = protocol::decode<OutlineArguments>(arguments)) {
    return std::make_unique<SliceAgent>(SliceArguments{0, outline->length}, /*gives_sizes=*/true);
  }
  const std::optional<SliceArguments> range = protocol::decode<SliceArguments>(arguments);
  if (!range) throw InvalidArgument("the slice agent takes an offset and a length");
  return std::make_unique<SliceAgent>(*range, /*gives_sizes=*/false);
}

}  // namespace farheap::agents
