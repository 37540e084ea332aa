// Built with -O0 -ffinite-math-only, so its copy of any inline function has no test for NaN. The
// library must not be linked to that copy.
#include <array>
#include <cstdint>

#include "farheap/arrow.hpp"

int main() {
  farheap::Column own{.type = farheap::ColumnType::kFloat64};
  own.push_float(1);

  const std::uint64_t nan_bits = 0x7FF8'0000'0000'0000;
  std::array<const void*, 2> buffers{nullptr, &nan_bits};
  ArrowSchema field{.format = "g", .name = "x"};
  ArrowArray column{.length = 1, .n_buffers = 2, .buffers = buffers.data()};
  ArrowSchema* fields = &field;
  ArrowArray* columns = &column;
  const auto release = [](auto* structure) { structure->release = nullptr; };
  ArrowSchema schema{.format = "+s", .n_children = 1, .children = &fields, .release = release};
  ArrowArray rows{.length = 1, .n_children = 1, .children = &columns, .release = release};
  return farheap::import_arrow(&schema, &rows).columns.front().is_null(0) ? 0 : 1;
}
