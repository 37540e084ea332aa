#include "agents/plan.hpp"

#include <algorithm>
#include <bit>
#include <functional>

namespace farheap::agents {
namespace {

using detail::FieldEncoding;

bool is_valid(const FieldLayout& field) {
  switch (field.encoding) {
    case FieldEncoding::kSigned:
    case FieldEncoding::kUnsigned:
      return std::has_single_bit(field.bytes) && field.bytes <= sizeof(std::int64_t);
    case FieldEncoding::kFloat:
      return field.bytes == sizeof(float) || field.bytes == sizeof(double);
    case FieldEncoding::kBool:
      return field.bytes == sizeof(bool);
    case FieldEncoding::kTimestamp:
      return field.bytes == sizeof(std::int64_t);
    default:
      return true;
  }
}

bool loads_match(const Layout& layout, const Program& program) {
  return std::ranges::all_of(program, [&](const Instruction& instruction) {
    if (instruction.op != Op::kLoad || layout.shape == Shape::kRowGroups) return true;
    const auto column = static_cast<std::size_t>(instruction.number);
    return column < layout.columns.size() && is_valid(layout.columns[column]) &&
           layout.columns[column].type() == instruction.type;
  });
}

bool suits(const Select& /*select*/, const Types& /*outputs*/) { return true; }

bool suits(const GroupBy& group_by, const Types& outputs) {
  if (group_by.folds.size() > outputs.size()) return false;
  std::size_t output = outputs.size() - group_by.folds.size();
  return std::ranges::all_of(group_by.folds, [&](Fold fold) {
    const ColumnType type = outputs[output++];
    return fold != Fold::kSum || type == ColumnType::kInt64 || type == ColumnType::kFloat64;
  });
}

bool suits(const TopK& top, const Types& outputs) {
  return top.k > 0 && !top.order.empty() && top.order.size() <= outputs.size() &&
         std::ranges::all_of(top.order, [&](OrderKey key) { return key.column < outputs.size(); });
}

}  // namespace

ColumnType FieldLayout::type() const {
  switch (encoding) {
    case FieldEncoding::kSigned:
    case FieldEncoding::kUnsigned:
      return ColumnType::kInt64;
    case FieldEncoding::kFloat:
      return ColumnType::kFloat64;
    case FieldEncoding::kBool:
      return ColumnType::kBool;
    case FieldEncoding::kTimestamp:
      return ColumnType::kTimestamp;
    default:
      return ColumnType::kString;
  }
}

Types Plan::output_types() const {
  Types types;
  types.reserve(outputs.size());
  for (const Register output : outputs) types.push_back(program[output].type);
  return types;
}

std::vector<Register> Plan::used_registers() const {
  std::vector<Register> wanted = outputs;
  wanted.insert(wanted.end(), filters.begin(), filters.end());
  return dependencies(program, wanted);
}

void Plan::prune() {
  Program used;
  std::vector<Register> places(program.size());
  for (const Register reg : used_registers()) {
    places[reg] = static_cast<Register>(used.size());
    Instruction& moved = used.emplace_back(std::move(program[reg]));
    for (Register& input : std::span(moved.operands).first(moved.inputs().size())) {
      input = places[input];
    }
  }
  program = std::move(used);
  for (Register& reg : filters) reg = places[reg];
  for (Register& reg : outputs) reg = places[reg];
}

std::vector<std::uint32_t> Plan::loaded_columns() const {
  std::vector<std::uint32_t> columns;
  for (const Register reg : used_registers()) {
    if (program[reg].op != Op::kLoad) continue;
    columns.push_back(static_cast<std::uint32_t>(program[reg].number));
  }
  std::ranges::sort(columns);
  columns.erase(std::ranges::unique(columns).begin(), columns.end());
  return columns;
}

bool is_valid(const Plan& plan) {
  const auto exists = [&](Register reg) { return reg < plan.program.size(); };
  const auto is_test = [&](Register reg) {
    return exists(reg) && plan.program[reg].type == ColumnType::kBool;
  };
  if (!is_well_typed(plan.program) || !loads_match(plan.layout, plan.program) ||
      plan.layout.chunk_records == 0 || plan.outputs.empty() ||
      plan.outputs.size() > kMaxInstructions || plan.filters.size() > kMaxFilters ||
      !std::ranges::all_of(plan.outputs, exists) || !std::ranges::all_of(plan.filters, is_test)) {
    return false;
  }
  if (plan.rows &&
      std::ranges::adjacent_find(*plan.rows, std::greater_equal()) != plan.rows->end()) {
    return false;
  }
  const Types outputs = plan.output_types();
  return std::visit([&](const auto& reduction) { return suits(reduction, outputs); },
                    plan.reduction);
}

}  // namespace farheap::agents
