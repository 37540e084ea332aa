// Decimals, durations, nanosecond times and binary. Each is stored as a plain type, and only
// schemas know of it: columns, row groups, plans and servers never do.
#pragma once

#include <cstdint>
#include <optional>

#include "farheap/batch.hpp"

namespace farheap::agents {

inline constexpr int kMaxScale = 18;

/// Whether its values are counts of 10^-scale.
inline bool is_counted(LogicalType type) { return type.kind >= LogicalType::Kind::kDecimal; }
/// Whether a field may have this logical type, with this stored one.
bool has_valid_type(const Field& field);
/// From 0 to `kMaxScale`.
std::int64_t power_of_ten(int exponent);

/// What the field's values count. An integer is a decimal of scale 0, a timestamp is a time of
/// scale 6, and other plain types stay plain.
LogicalType unit_of(const Field& field);
/// The field, with no name, that holds such counts.
Field field_for(LogicalType unit);
/// The same for a cell that is not null.
Field field_of(const Cell& cell);

/// Empty if the value would change.
std::optional<std::int64_t> rescale(std::int64_t count, int from_scale, int to_scale);
/// What the field would store for this cell. Empty if it is of another kind, or would change.
std::optional<std::int64_t> exact_count(const Cell& cell, const Field& field);
/// A stored value as what it stands for.
Cell as_logical(Cell stored, LogicalType type);

/// Whether the two differ at most in their columns' scales, or in what is binary.
bool can_convert(const Schema& from, const Schema& to);
/// For such a schema. Throws `InvalidArgument` if a value would change.
void convert(Batch& batch, const Schema& to);

}  // namespace farheap::agents
