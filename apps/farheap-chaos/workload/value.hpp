// Values that say who wrote them. Every byte follows from the key and the token, so a value that is
// torn, cut short or another key's cannot pass for a good one.
#pragma once

#include <array>
#include <string>
#include <string_view>

#include "history/event.hpp"

namespace farheap::chaos {

/// Most values are a few hundred bytes, some span several packets, and a few need a stream.
std::string make_value(Key key, Token token);
/// The token, or `kTorn`.
Token token_of(Key key, std::string_view value);
/// The same with a chosen size, of at least 16 bytes.
std::string make_value(Key key, Token token, std::size_t bytes);
Token token_of(Key key, std::string_view value, std::size_t bytes);
/// Writes the value of `token` over `value`, and returns the token of that. Empty is `kAbsent`.
Token replace_value(Key key, std::string& value, Token token);
/// The token that a value names, with no check of its other bytes.
Token claimed_token(std::string_view value);
bool is_value_in(Container container, std::string_view bytes);

/// The same, for containers of fixed-size elements.
struct Cell {
  static Cell make(Key key, Token token);
  /// `kAbsent` for a cell of zeroes.
  Token token(Key key) const;

  std::array<char, 96> bytes{};
};
Token claimed_token(const Cell& cell);

}  // namespace farheap::chaos
