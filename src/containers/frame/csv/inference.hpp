// Chooses each column's type, and the decimal mark, from every cell of a CSV file.
//
// A column gets a type only if all its cells fit it, and is otherwise text. It is an error if all
// but a few fit, because those few are usually a footer or a typing mistake.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <vector>

#include "containers/frame/csv/cells.hpp"

namespace farheap::frame {

class Inference {
 public:
  explicit Inference(std::size_t columns) : tallies_(columns) {}

  void observe(std::size_t column, CellKind kind, std::uint64_t line, std::string_view text) {
    Seen& seen = tallies_[column][static_cast<std::size_t>(kind)];
    if (seen.count++ > 0) return;
    seen.line = line;
    seen.text = text.substr(0, kExampleBytes);
  }
  /// Takes in the tally of other lines of the file. Each tally must see its own in order.
  void merge(const Inference& other);

  /// These throw `InvalidArgument` with a line, the value there, and the option that settles it.
  ColumnType type_of(std::size_t column, std::string_view name) const;
  char decimal_mark(const Schema& schema, char delimiter) const;

 private:
  static constexpr std::size_t kExampleBytes = 60;

  /// The cells of one kind, and the first of them.
  struct Seen {
    std::uint64_t count = 0;
    std::uint64_t line = UINT64_MAX;
    std::string text;
  };
  using Tally = std::array<Seen, static_cast<std::size_t>(CellKind::kLast) + 1>;

  std::vector<Tally> tallies_;
};

}  // namespace farheap::frame
