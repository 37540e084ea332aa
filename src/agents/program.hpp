// Expressions as a straight-line program. Instruction i fills register i with one column, from
// earlier registers, so a program cannot loop and its cost is known before it runs.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "farheap/batch.hpp"
#include "protocol/wire.hpp"

namespace farheap::agents {

inline constexpr std::size_t kMaxInstructions = 4096;
inline constexpr std::size_t kMaxConstantBytes = 4096;

/// The numbers are on the wire: add new ones at the end.
enum class Op : std::uint8_t {
  kLoad,      // The input column `number`.
  kConstant,  // `number`, its bits as a double, or `text`.
  kRowNumber,
  kAdd,
  kSubtract,
  kMultiply,
  kDivide,
  kModulo,
  kNegate,
  kAbs,
  kSqrt,
  kFloor,
  kSin,
  kCos,
  kAsin,
  kLog,
  kExp,
  kToFloat,
  kToInt,
  kEqual,
  kNotEqual,
  kLess,
  kLessEqual,
  kAnd,
  kOr,
  kNot,
  kIsNull,
  kFillNull,
  kIfElse,
  kYear,
  kMonth,
  kDay,
  kWeekday,
  kHour,
  kMinute,
  kSecondsBetween,
  kLength,
  kStartsWith,
  kContains,
  kIsIn,  // The values are in `text`: see value_set.hpp.
  kMicroseconds,
  kToTimestamp,
  kLast = kToTimestamp,
};

/// As the `number` of an operation on integers. With any other, they wrap or are rounded.
inline constexpr std::int64_t kRefuseOverflow = 1;

using Register = std::uint32_t;

struct Instruction {
  Op op = Op::kConstant;
  ColumnType type = ColumnType::kInt64;
  std::array<Register, 3> operands{};
  std::int64_t number = 0;
  std::string text;
  FARHEAP_FIELDS(op, type, operands, number, text)

  bool operator==(const Instruction&) const = default;
  /// The operands that the operation uses.
  std::span<const Register> inputs() const;
};

using Program = std::vector<Instruction>;

/// As a user writes it.
std::string_view op_name(Op op);
/// Empty if the operation does not take these types. Nothing is converted implicitly.
std::optional<ColumnType> result_type(Op op, std::span<const ColumnType> operands);
/// Whether each instruction reads only earlier registers, and has the types that it claims.
bool is_well_typed(const Program& program);
/// Whether this operand is a text constant that the instruction needs just once, and not for each
/// row.
bool takes_as_scalar(const Program& program, const Instruction& instruction, std::size_t operand);
/// The registers that computing `wanted` takes, in order.
std::vector<Register> dependencies(const Program& program, std::span<const Register> wanted);

}  // namespace farheap::agents
