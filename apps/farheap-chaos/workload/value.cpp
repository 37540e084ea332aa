#include "workload/value.hpp"

#include <algorithm>
#include <cstring>
#include <random>
#include <span>

namespace farheap::chaos {
namespace {

using Stream = std::linear_congruential_engine<std::uint64_t, 6364136223846793005ULL, 1, 0>;

struct Header {
  Token token = kAbsent;
  std::uint64_t key = 0;
};

Stream stream_of(Key key, Token token) {
  Stream stream(token ^ (std::uint64_t{key.packed()} << 32));
  stream.discard(2);
  return stream;
}

std::size_t size_of(Key key, Token token) {
  const std::uint64_t draw = stream_of(key, token)() >> 32;
  const std::uint64_t rarity = draw % 2000;
  const std::size_t spread = rarity == 0 ? 120'000 : (rarity < 40 ? 6000 : 700);
  return sizeof(Header) + (draw / 2000) % spread;
}

void fill(Key key, Token token, std::span<char> bytes) {
  const Header header{token, key.packed()};
  std::memcpy(bytes.data(), &header, sizeof header);
  Stream stream = stream_of(key, token);
  std::uint64_t word = stream();
  for (bytes = bytes.subspan(sizeof header); bytes.size() >= sizeof word; word = stream()) {
    std::memcpy(bytes.data(), &word, sizeof word);
    bytes = bytes.subspan(sizeof word);
  }
  std::memcpy(bytes.data(), &word, bytes.size());
}

Header header_of(std::string_view value) {
  Header header;
  if (value.size() >= sizeof header) std::memcpy(&header, value.data(), sizeof header);
  return header;
}

}  // namespace

std::string make_value(Key key, Token token) { return make_value(key, token, size_of(key, token)); }

std::string make_value(Key key, Token token, std::size_t bytes) {
  std::string value(bytes, '\0');
  fill(key, token, value);
  return value;
}

Token token_of(Key key, std::string_view value) {
  return token_of(key, value, size_of(key, header_of(value).token));
}

Token token_of(Key key, std::string_view value, std::size_t bytes) {
  const Token token = header_of(value).token;
  return token != kAbsent && value == make_value(key, token, bytes) ? token : kTorn;
}

Token replace_value(Key key, std::string& value, Token token) {
  const Token seen = value.empty() ? kAbsent : token_of(key, value);
  value = make_value(key, token);
  return seen;
}

Token claimed_token(std::string_view value) { return header_of(value).token; }

Token claimed_token(const Cell& cell) {
  return claimed_token({cell.bytes.data(), cell.bytes.size()});
}

bool is_value_in(Container container, std::string_view bytes) {
  const Key key{container, static_cast<std::uint32_t>(header_of(bytes).key) & Key::kMaxIndex};
  return token_of(key, bytes) != kTorn;
}

Cell Cell::make(Key key, Token token) {
  Cell cell;
  fill(key, token, cell.bytes);
  return cell;
}

Token Cell::token(Key key) const {
  const Token claimed = claimed_token(*this);
  const Cell expected = claimed == kAbsent ? Cell{} : make(key, claimed);
  return bytes == expected.bytes ? claimed : kTorn;
}

}  // namespace farheap::chaos
