// A query as the `query` agent takes it, and the partial result that the agent gives back.
//
// Objects become rows by the layout. Rows pass the filters, the outputs are computed for those that
// remain, and the reduction decides what is kept. Client and server run the same plan.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "agents/columns.hpp"
#include "agents/program.hpp"
#include "farheap/record_field.hpp"

namespace farheap::agents {

inline constexpr std::size_t kMaxFilters = 64;

enum class Shape : std::uint8_t {
  kRowGroups,
  /// A vector: the key is a chunk's number, and the value an array of records.
  kChunks,
  /// A map: each object is one row.
  kEntries,
  kLast = kEntries,
};

struct FieldLayout {
  bool in_key = false;
  detail::FieldEncoding encoding = detail::FieldEncoding::kSigned;
  std::uint32_t offset = 0;
  std::uint32_t bytes = 0;
  FARHEAP_FIELDS(in_key, encoding, offset, bytes)

  ColumnType type() const;
};

struct Layout {
  Shape shape = Shape::kRowGroups;
  std::vector<FieldLayout> columns;  // Row groups describe themselves, and need none.
  /// For row groups, anything above one lets the rows that a `Select` keeps of several objects
  /// share a piece.
  std::uint32_t chunk_records = 1;
  std::uint64_t records = 0;  // The vector's size, past which a chunk holds garbage.
  FARHEAP_FIELDS(shape, columns, chunk_records, records)
};

/// Keeps every row: filter, projection and gather.
struct Select {
  FARHEAP_FIELDS()
};

/// Each skips nulls.
enum class Fold : std::uint8_t { kCount, kSum, kMin, kMax, kLast = kMax };

/// The outputs are the keys, and then one input for each fold. With no keys this is an aggregate,
/// and with no folds it is `distinct`.
struct GroupBy {
  std::vector<Fold> folds;
  FARHEAP_FIELDS(folds)
};

struct OrderKey {
  std::uint32_t column = 0;
  bool descending = false;
  FARHEAP_FIELDS(column, descending)
};

struct TopK {
  std::uint64_t k = 0;
  std::vector<OrderKey> order;
  /// Rows with a larger prefix (see row_order.hpp) are already known to be beaten.
  std::uint64_t worst_prefix = UINT64_MAX;
  FARHEAP_FIELDS(k, order, worst_prefix)
};

struct Plan {
  Layout layout;
  /// If set, only these rows are read. They ascend.
  std::optional<std::vector<std::uint64_t>> rows;
  Program program;
  std::vector<Register> filters;
  std::vector<Register> outputs;
  std::variant<Select, GroupBy, TopK> reduction;
  /// Once its result is this large, an agent declines further objects.
  std::uint64_t max_result_bytes = UINT64_MAX;
  FARHEAP_FIELDS(layout, rows, program, filters, outputs, reduction, max_result_bytes)

  Types output_types() const;
  std::vector<Register> used_registers() const;
  /// Drops the other instructions, such as the loads of a wide frame's unused columns.
  void prune();
  /// The input columns that its filters and outputs need, in order.
  std::vector<std::uint32_t> loaded_columns() const;
};

/// Whether it is safe to run, whoever wrote it.
bool is_valid(const Plan& plan);

struct Piece {
  std::string key;  // Of the object that these rows come from, where that is just one.
  std::string group;
  FARHEAP_FIELDS(key, group)
};

struct Partial {
  std::vector<Piece> pieces;
  /// Objects that the agent did not read, and that the caller must process itself.
  std::vector<std::string> declined;
  std::uint64_t objects_read = 0;
  std::uint64_t bytes_read = 0;
  FARHEAP_FIELDS(pieces, declined, objects_read, bytes_read)
};

}  // namespace farheap::agents
