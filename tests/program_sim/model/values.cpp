#include "program_sim/model/values.hpp"

#include <algorithm>
#include <cstring>

namespace farheap::sim {
namespace {

std::uint64_t hash_of_tag(Tag tag) { return (tag * 0x9E3779B97F4A7C15ULL) >> 32; }

}  // namespace

std::size_t length_of_text(Tag tag, std::size_t most_bytes) {
  const std::uint64_t hash = hash_of_tag(tag);
  const std::size_t bound = hash % 32 == 0 ? 120'000 : (hash % 4 == 0 ? 6000 : 200);
  return sizeof tag + ((hash >> 8) % std::min(bound, most_bytes));
}

std::string text_of(Tag tag, std::size_t most_bytes) {
  std::string text(length_of_text(tag, most_bytes), static_cast<char>(hash_of_tag(tag) >> 5));
  std::memcpy(text.data(), &tag, sizeof tag);
  return text;
}

Block block_of(Tag tag) {
  Block block{};
  block.words.fill(tag);
  return block;
}

Tag tag_in(std::string_view text, std::size_t most_bytes) {
  Tag tag = kAbsent;
  if (text.size() < sizeof tag) return kTorn;
  std::memcpy(&tag, text.data(), sizeof tag);
  return tag != kAbsent && text == text_of(tag, most_bytes) ? tag : kTorn;
}

Tag tag_in(const Block& block) {
  const Tag tag = block.words.front();
  return tag != kAbsent && block.words == block_of(tag).words ? tag : kTorn;
}

}  // namespace farheap::sim
