#include "agents/packed_ints.hpp"

#include <algorithm>
#include <bit>
#include <utility>

#include "agents/wide_vectors.hpp"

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

/// Of numbers above zero. The standard library's branches on which is larger, and mispredicts.
std::uint64_t branchless_gcd(std::uint64_t a, std::uint64_t b) {
  const int twos = std::countr_zero(a | b);
  a >>= std::countr_zero(a);
  b >>= std::countr_zero(b);
  while (a != b) {
    const int zeros = std::countr_zero(a - b);
    const std::uint64_t least = a < b ? a : b;
    b = ((a ^ b ^ least) - least) >> zeros;
    a = least;
  }
  return a << twos;
}

std::uint64_t common_step(std::span<const std::int64_t> values, std::uint64_t base,
                          std::uint64_t range) {
  if (range <= UINT8_MAX) return 1;
  // A few values nearly always settle it, and the rest are then only checked.
  constexpr std::size_t kFewValues = 12;
  std::uint64_t step = range;
  for (std::size_t i = 0; i < values.size(); ++i) {
    if (i == kFewValues) {
      const auto all_fit = [=, divisor = ExactDivisor(step)] {
        std::uint64_t misfits = 0;
        for (const std::int64_t value : values) {
          misfits += divisor.divides(static_cast<std::uint64_t>(value) - base) ? 0 : 1;
        }
        return misfits == 0;
      };
      if (with_wide_vectors(all_fit)) break;
    }
    const std::uint64_t rest = (static_cast<std::uint64_t>(values[i]) - base) % step;
    if (rest != 0) step = branchless_gcd(step, rest);
    if (step == 1) break;
  }
  return step;
}

void put_head(std::uint8_t code_bytes, std::uint64_t base, std::uint64_t step, std::string& out) {
  protocol::WireWriter writer(out);
  writer.put(code_bytes);
  writer.put(base);
  if (code_bytes != 0) writer.put(step);
}

}  // namespace

void pack_ints(std::span<const std::int64_t> values, std::string& out) {
  const auto [least, most] = with_wide_vectors([values] {
    std::int64_t low = values.empty() ? 0 : values.front();
    std::int64_t high = low;
    for (const std::int64_t value : values) {
      low = value < low ? value : low;
      high = value > high ? value : high;
    }
    return std::pair(low, high);
  });
  const auto base = static_cast<std::uint64_t>(least);
  const std::uint64_t range = static_cast<std::uint64_t>(most) - base;
  const std::uint64_t step = common_step(values, base, range);
  const auto code_bits = static_cast<unsigned>(std::bit_width(range / step));
  const auto code_bytes =
      static_cast<std::uint8_t>(range == 0 ? 0 : std::bit_ceil((code_bits + 7) / 8));

  put_head(code_bytes, base, step, out);
  if (code_bytes == 0) return;
  const std::size_t before = out.size();
  out.resize(before + values.size() * code_bytes);
  with_code_type(code_bytes, [=, start = out.data() + before]<class Code>(Code) {
    with_wide_vectors([=, divisor = ExactDivisor(step)] {
      char* __restrict to = start;
      const std::int64_t* from = values.data();
      for (std::size_t i = 0, count = values.size(); i < count; ++i) {
        const std::uint64_t distance = static_cast<std::uint64_t>(from[i]) - base;
        protocol::store(to + i * sizeof(Code), static_cast<Code>(divisor.quotient(distance)));
      }
    });
  });
}

bool PackedInts::parse(protocol::WireReader& input, std::size_t count) {
  if (!input.get(code_bytes_) || !input.get(base_)) return false;
  if (code_bytes_ == 0) return true;
  return std::has_single_bit(code_bytes_) && code_bytes_ <= sizeof base_ && input.get(step_) &&
         input.get_bytes(count * code_bytes_, codes_);
}

std::uint64_t PackedInts::operator[](std::size_t index) const {
  if (code_bytes_ == 0) return base_;
  std::uint64_t code = 0;
  with_code_type(code_bytes_, [&]<class Code>(Code) {
    code = protocol::load<Code>(codes_.data() + index * sizeof(Code));
  });
  return base_ + step_ * code;
}

void PackedInts::append_first(std::size_t count, std::string& out) const {
  put_head(code_bytes_, base_, step_, out);
  out += codes_.substr(0, count * code_bytes_);
}

template <class T, class Convert>
void PackedInts::convert_codes(Selection rows, T* out, Convert convert) const {
  if (code_bytes_ == 0) {
    std::fill_n(out, rows.count, convert(std::uint8_t{0}));
    return;
  }
  with_code_type(code_bytes_, [=, codes = codes_.data()]<class Code>(Code) {
    const auto code = [codes](std::size_t row) {
      return protocol::load<Code>(codes + row * sizeof(Code));
    };
    with_wide_vectors([=] {
      T* __restrict to = out;
      if (rows.picked == nullptr) {
        for (std::size_t i = 0; i < rows.count; ++i) to[i] = convert(code(i));
      } else {
        for (std::size_t i = 0; i < rows.count; ++i) to[i] = convert(code(rows.picked[i]));
      }
    });
  });
}

void PackedInts::unpack(Selection rows, std::int64_t* out) const {
  convert_codes(rows, out, [base = base_, step = step_](auto code) {
    return static_cast<std::int64_t>(base + step * code);
  });
}

void PackedInts::unpack(Selection rows, double divisor, double* out) const {
  const auto base = static_cast<double>(static_cast<std::int64_t>(base_));
  const auto step = static_cast<double>(step_);
  convert_codes(rows, out,
                [=](auto code) { return (base + step * static_cast<double>(code)) / divisor; });
}

void PackedInts::unpack_bits(Selection rows, double* out) const {
  convert_codes(rows, out, [base = base_, step = step_](auto code) {
    return std::bit_cast<double>(base + step * code);
  });
}

}  // namespace farheap::agents
