#include <farheap/farheap.hpp>
#include <iostream>
#include <sstream>
using farheap::ColumnType;

int main(int, char** argv) try {
  const bool guards = std::string(argv[1]) == "true";
  auto heap = farheap::Heap::open("h");
  auto frame = heap.temporary<farheap::DataFrame>(
      farheap::Schema{{"Section, clause", ColumnType::kString}, {"Amount ", ColumnType::kInt64}});
  frame.append_row({"1.10", 5});
  frame.append_row({"1.1", 6});
  std::stringstream text;
  farheap::write_csv(frame, text, {.guard_formulas = guards});
  auto back = heap.temporary<farheap::DataFrame>();
  const auto notes = farheap::read_csv(back, text, {.guard_formulas = guards}).notes;
  const farheap::Batch rows = back.to_batch();
  for (const farheap::Field& field : rows.schema)
    std::cout << '[' << field.name << "] is " << type_name(field) << ", ";
  std::cout << "the two codes " << (rows.row(0)[0] == rows.row(1)[0] ? "are equal" : "differ")
            << ", " << notes.size() << " notes\n";
  return rows.schema == frame.schema() && rows.row(0) == frame.to_batch().row(0) ? 0 : 10;
} catch (const farheap::InvalidArgument& error) {
  std::cout << "refused: " << error.what() << '\n';
}
