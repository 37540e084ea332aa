// A run of integers stored as base + step * code, with codes of 0, 1, 2, 4 or 8 bytes.
//
// Whole bytes keep decoding to a widening loop, and let a filter's survivors be read directly. The
// step makes timestamps in whole seconds, or prices in half dollars, as narrow as their counts.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "agents/columns.hpp"
#include "protocol/wire.hpp"

namespace farheap::agents {

/// Some of an object's rows, in ascending order: those `picked`, or else the first `count`.
struct Selection {
  std::size_t count = 0;
  const std::uint32_t* picked = nullptr;

  std::size_t operator[](std::size_t i) const { return picked == nullptr ? i : picked[i]; }
};

void pack_ints(std::span<const std::int64_t> values, std::string& out);

/// Borrows its input.
class PackedInts {
 public:
  /// False if the input does not hold `count` integers.
  [[nodiscard]] bool parse(protocol::WireReader& input, std::size_t count);

  std::uint64_t operator[](std::size_t index) const;
  /// `out` has room for the rows.
  void unpack(Selection rows, std::int64_t* out) const;
  /// Divides each by `divisor`. Exact for integers of up to 51 bits.
  void unpack(Selection rows, double divisor, double* out) const;
  /// Takes each as the bits of a double.
  void unpack_bits(Selection rows, double* out) const;

  /// Packs the first `count` again, with the same base, step and width.
  void append_first(std::size_t count, std::string& out) const;

 private:
  template <class T, class Convert>
  void convert_codes(Selection rows, T* out, Convert convert) const;

  std::uint8_t code_bytes_ = 0;
  std::uint64_t base_ = 0;
  std::uint64_t step_ = 0;
  std::string_view codes_;
};

}  // namespace farheap::agents
