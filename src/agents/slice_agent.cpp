#include "agents/slice_agent.hpp"

#include <algorithm>
#include <optional>

namespace farheap::agents {
namespace {

class SliceAgent final : public Agent {
 public:
  explicit SliceAgent(SliceArguments range) : range_(range) {}

  void feed(std::string_view key, std::string_view value) override {
    const std::string_view part =
        value.substr(std::min<std::uint64_t>(range_.offset, value.size()), range_.length);
    slices_.push_back({std::string(key), std::string(part)});
    bytes_ += sizeof(Slice) + key.size() + part.size();
  }
  std::size_t result_bytes() const override { return bytes_; }
  std::string finish() override { return protocol::encode(slices_); }

 private:
  SliceArguments range_;
  SliceResult slices_;
  std::size_t bytes_ = 0;
};

}  // namespace

std::unique_ptr<Agent> start_slice_agent(std::string_view arguments) {
  const std::optional<SliceArguments> range = protocol::decode<SliceArguments>(arguments);
  if (!range) throw InvalidArgument("the slice agent takes an offset and a length");
  return std::make_unique<SliceAgent>(*range);
}

}  // namespace farheap::agents
