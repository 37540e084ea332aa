#include "transport/sealing.hpp"

#include <algorithm>
#include <string>
#include <utility>

#include "base/check.hpp"
#include "transport/openssl.hpp"

namespace farheap::transport {
namespace {

ChannelKeys::Key derive_key(const ChannelKeys::Key& root, std::uint64_t generation) {
  const Sha256Digest digest = hmac_sha256(root, "generation " + std::to_string(generation));
  ChannelKeys::Key key{};
  std::copy_n(digest.begin(), key.size(), key.begin());
  return key;
}

}  // namespace

KeyGeneration::KeyGeneration(const ChannelKeys::Key& root, std::uint64_t generation)
    : number(generation), cipher(generation == 0 ? root : derive_key(root, generation)) {}

void Sealer::seal_as(std::uint64_t number, std::string_view message, char* train) {
  // At a million messages a second, the counter lasts for two years.
  FARHEAP_CHECK(message.size() <= kMaxReplyBytes && number < kCanRotate);
  const std::uint64_t counter = number | kCanRotate | kRotated;
  if (key_generation(counter) != key_.number) [[unlikely]]
    key_ = KeyGeneration(root_, key_generation(counter));
  PacketHeader header{.channel = channel_,
                      .counter = counter,
                      .count = static_cast<std::uint8_t>(fragment_count(message.size()))};
  char* sealed = train + kHeaderBytes;
  key_.cipher.seal(header.counter, message, sealed);
  // Spreading the fragments from the last one back leaves a gap for each header.
  for (std::size_t i = header.count - 1; i > 0; --i) {
    const std::size_t offset = i * kFragmentBytes;
    char* packet = train + (i * kPacketBytes);
    std::memmove(packet + kHeaderBytes, sealed + offset,
                 std::min(kFragmentBytes, message.size() + kTagBytes - offset));
    header.index = static_cast<std::uint8_t>(i);
    header.write(packet);
  }
  header.index = 0;
  header.write(train);
}

std::optional<std::string_view> Opener::open(std::uint64_t counter, std::span<char> sealed) {
  if (!is_fresh(counter) || sealed.size() < kTagBytes) return std::nullopt;
  const bool authentic = key_generation(counter) == key_.number
                             ? key_.cipher.open(counter, sealed)
                             : open_under_other_key(counter, sealed);
  if (!authentic) return std::nullopt;
  window_.accept(message_number(counter));
  return std::string_view(sealed.data(), sealed.size() - kTagBytes);
}

bool Opener::open_under_other_key(std::uint64_t counter, std::span<char> sealed) {
  const std::uint64_t generation = key_generation(counter);
  if (!other_key_ || other_key_->number != generation) other_key_.emplace(root_, generation);
  if (!other_key_->cipher.open(counter, sealed)) return false;
  if (generation > key_.number) std::swap(key_, *other_key_);
  return true;
}

}  // namespace farheap::transport
