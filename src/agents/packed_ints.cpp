#include "agents/packed_ints.hpp"

#include <algorithm>
#include <bit>
#include <numeric>

namespace farheap::agents {
namespace {

/// Calls `visit` with a zero of the unsigned type that is `bytes` wide.
template <class Visit>
void with_code_type(std::uint8_t bytes, Visit visit) {
  switch (bytes) {
    case 1:
      return visit(std::uint8_t{});
    case 2:
      return visit(std::uint16_t{});
    case 4:
      return visit(std::uint32_t{});
    default:
      return visit(std::uint64_t{});
  }
}

/// Division by a constant without dividing: multiplying a multiple of an odd number by that
/// number's inverse modulo 2^64 gives the quotient, and anything else gives too large a result.
class ExactDivisor {
 public:
  explicit ExactDivisor(std::uint64_t divisor)
      : shift_(std::countr_zero(divisor)), inverse_(divisor >> shift_), most_(~0ULL / divisor) {
    for (int i = 0; i < 5; ++i) inverse_ *= 2 - (divisor >> shift_) * inverse_;
  }

  std::uint64_t quotient(std::uint64_t value) const { return std::rotr(value * inverse_, shift_); }
  bool divides(std::uint64_t value) const { return quotient(value) <= most_; }

 private:
  int shift_;
  std::uint64_t inverse_;
  std::uint64_t most_;
};

std::uint64_t common_step(std::span<const std::int64_t> values, std::uint64_t base,
                          std::uint64_t range) {
  if (range <= UINT8_MAX) return 1;
  std::uint64_t step = range;
  ExactDivisor divisor(step);
  for (const std::int64_t value : values) {
    const std::uint64_t distance = static_cast<std::uint64_t>(value) - base;
    if (divisor.divides(distance)) continue;
    step = std::gcd(step, distance);
    if (step == 1) break;
    divisor = ExactDivisor(step);
  }
  return step;
}

}  // namespace

void pack_ints(std::span<const std::int64_t> values, std::string& out) {
  std::int64_t least = values.empty() ? 0 : values.front();
  std::int64_t most = least;
  for (const std::int64_t value : values) {
    least = std::min(least, value);
    most = std::max(most, value);
  }
  const auto base = static_cast<std::uint64_t>(least);
  const std::uint64_t range = static_cast<std::uint64_t>(most) - base;
  const std::uint64_t step = common_step(values, base, range);
  const auto code_bits = static_cast<unsigned>(std::bit_width(range / step));
  const auto code_bytes =
      static_cast<std::uint8_t>(range == 0 ? 0 : std::bit_ceil((code_bits + 7) / 8));

  protocol::WireWriter writer(out);
  writer.put(code_bytes);
  writer.put(base);
  if (code_bytes == 0) return;
  writer.put(step);
  const std::size_t before = out.size();
  out.resize(before + values.size() * code_bytes);
  with_code_type(code_bytes, [=, start = out.data() + before]<class Code>(Code) {
    const ExactDivisor divisor(step);
    char* at = start;
    for (const std::int64_t value : values) {
      const std::uint64_t distance = static_cast<std::uint64_t>(value) - base;
      at = protocol::store(at, static_cast<Code>(divisor.quotient(distance)));
    }
  });
}

bool PackedInts::parse(protocol::WireReader& input, std::size_t count) {
  if (!input.get(code_bytes_) || !input.get(base_)) return false;
  if (code_bytes_ == 0) return true;
  return std::has_single_bit(code_bytes_) && code_bytes_ <= sizeof base_ && input.get(step_) &&
         input.get_bytes(count * code_bytes_, codes_);
}

template <class T, class Convert>
void PackedInts::convert_codes(Selection rows, std::vector<T>& out, Convert convert) const {
  if (code_bytes_ == 0) return out.assign(rows.count, convert(std::uint8_t{0}));
  out.resize(rows.count);
  with_code_type(code_bytes_, [&]<class Code>(Code) {
    T* __restrict to = out.data();
    const char* codes = codes_.data();
    if (rows.picked == nullptr) {
      for (std::size_t i = 0; i < rows.count; ++i) {
        to[i] = convert(protocol::load<Code>(codes + i * sizeof(Code)));
      }
      return;
    }
    for (std::size_t i = 0; i < rows.count; ++i) {
      to[i] = convert(protocol::load<Code>(codes + std::size_t{rows.picked[i]} * sizeof(Code)));
    }
  });
}

void PackedInts::unpack(Selection rows, std::vector<std::int64_t>& out) const {
  if (step_ == 1) {
    return convert_codes(
        rows, out, [base = base_](auto code) { return static_cast<std::int64_t>(base + code); });
  }
  convert_codes(rows, out, [base = base_, step = step_](auto code) {
    return static_cast<std::int64_t>(base + step * code);
  });
}

void PackedInts::unpack(Selection rows, double divisor, std::vector<double>& out) const {
  const auto base = static_cast<double>(static_cast<std::int64_t>(base_));
  const auto step = static_cast<double>(step_);
  convert_codes(rows, out,
                [=](auto code) { return (base + step * static_cast<double>(code)) / divisor; });
}

}  // namespace farheap::agents
