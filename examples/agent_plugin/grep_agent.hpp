// An example agent: finds the keys of the objects that contain some text.
//
// Its arguments are the text. Its result is each such key, after its length in four bytes.
#pragma once

#include <cstdint>
#include <cstring>
#include <farheap/agent.hpp>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

namespace example {

class GrepAgent final : public farheap::Agent {
 public:
  explicit GrepAgent(std::string_view text) : text_(text) {}

  static std::unique_ptr<farheap::Agent> start(std::string_view arguments) {
    if (arguments.empty() || arguments.size() > kMaxTextBytes) {
      throw farheap::InvalidArgument("grep needs from 1 to 256 bytes of text to look for");
    }
    return std::make_unique<GrepAgent>(arguments);
  }

  /// Adds the keys in one partial result to `keys`.
  static void merge(std::string_view result, std::vector<std::string>& keys) {
    for (std::uint32_t length = 0; result.size() >= sizeof length;) {
      std::memcpy(&length, result.data(), sizeof length);
      keys.emplace_back(result.substr(sizeof length, length));
      result.remove_prefix(sizeof length + keys.back().size());
    }
  }

  void feed(std::string_view key, std::string_view value) override {
    if (value.find(text_) == std::string_view::npos) return;
    const auto length = static_cast<std::uint32_t>(key.size());
    result_.append(reinterpret_cast<const char*>(&length), sizeof length).append(key);
  }
  std::size_t result_bytes() const override { return result_.size(); }
  std::string finish() override { return std::move(result_); }

 private:
  static constexpr std::size_t kMaxTextBytes = 256;

  std::string text_;
  std::string result_;
};

}  // namespace example
