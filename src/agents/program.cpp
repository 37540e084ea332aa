#include "agents/program.hpp"

#include <absl/container/inlined_vector.h>

namespace farheap::agents {
namespace {

/// A signature has a letter for each operand and one for the result: a type's initial, or `n` for
/// int64 or float64, `w` for any type held as an integer, or `*` for any type. Letters that repeat
/// stand for the same type.
struct Signature {
  std::string_view name;
  std::string_view operands;
  char result;
};

constexpr std::array<Signature, static_cast<std::size_t>(Op::kLast) + 1> kSignatures = {{
    {"col", "", '*'},
    {"a constant", "", '*'},
    {"row_number", "", 'i'},
    {"+", "nn", 'n'},
    {"-", "nn", 'n'},
    {"*", "nn", 'n'},
    {"/", "ff", 'f'},
    {"%", "ii", 'i'},
    {"-", "n", 'n'},
    {"abs", "n", 'n'},
    {"sqrt", "f", 'f'},
    {"floor", "f", 'f'},
    {"sin", "f", 'f'},
    {"cos", "f", 'f'},
    {"asin", "f", 'f'},
    {"log", "f", 'f'},
    {"exp", "f", 'f'},
    {"to_float", "w", 'f'},
    {"to_int", "*", 'i'},
    {"==", "**", 'b'},
    {"!=", "**", 'b'},
    {"< or >", "**", 'b'},
    {"<= or >=", "**", 'b'},
    {"&&", "bb", 'b'},
    {"||", "bb", 'b'},
    {"!", "b", 'b'},
    {"is_null", "*", 'b'},
    {"fill_null", "**", '*'},
    {"if_else", "b**", '*'},
    {"year", "t", 'i'},
    {"month", "t", 'i'},
    {"day", "t", 'i'},
    {"weekday", "t", 'i'},
    {"hour", "t", 'i'},
    {"minute", "t", 'i'},
    {"-", "tt", 'f'},
    {"length", "s", 'i'},
    {"starts_with", "ss", 'b'},
    {"contains", "ss", 'b'},
    {"is_in", "*", 'b'},
    {"time arithmetic", "t", 'i'},
    {"to_timestamp", "i", 't'},
}};

constexpr std::string_view kInitials = "ifstb";

const Signature& signature_of(Op op) { return kSignatures[static_cast<std::size_t>(op)]; }

bool matches(char letter, ColumnType type) {
  const char initial = kInitials[static_cast<std::size_t>(type)];
  if (letter == 'n') return initial == 'i' || initial == 'f';
  if (letter == 'w') return initial != 'f' && initial != 's';
  return letter == '*' || letter == initial;
}

}  // namespace

std::span<const Register> Instruction::inputs() const {
  return std::span(operands).first(signature_of(op).operands.size());
}

std::string_view op_name(Op op) { return signature_of(op).name; }

std::optional<ColumnType> result_type(Op op, std::span<const ColumnType> operands) {
  const Signature& signature = signature_of(op);
  if (operands.size() != signature.operands.size()) return std::nullopt;
  for (std::size_t i = 0; i < operands.size(); ++i) {
    const char letter = signature.operands[i];
    if (!matches(letter, operands[i])) return std::nullopt;
    if (operands[i] != operands[signature.operands.find(letter)]) return std::nullopt;
  }
  if (op == Op::kToInt && operands[0] == ColumnType::kString) return std::nullopt;
  const std::size_t fixed = kInitials.find(signature.result);
  if (fixed != std::string_view::npos) return static_cast<ColumnType>(fixed);
  if (operands.empty()) return std::nullopt;
  return operands.back();
}

bool is_well_typed(const Program& program) {
  if (program.size() > kMaxInstructions) return false;
  for (std::size_t index = 0; index < program.size(); ++index) {
    const Instruction& instruction = program[index];
    if (instruction.op != Op::kIsIn && instruction.text.size() > kMaxConstantBytes) return false;
    if (instruction.op == Op::kLoad || instruction.op == Op::kConstant) continue;
    absl::InlinedVector<ColumnType, 3> types;
    for (const Register input : instruction.inputs()) {
      if (input >= index) return false;
      types.push_back(program[input].type);
    }
    if (result_type(instruction.op, types) != instruction.type) return false;
  }
  return true;
}

bool takes_as_scalar(const Program& program, const Instruction& instruction, std::size_t operand) {
  const auto is_constant_text = [&](std::size_t i) {
    const Instruction& input = program[instruction.operands[i]];
    return input.op == Op::kConstant && input.type == ColumnType::kString;
  };
  return instruction.inputs().size() == 2 && is_constant_text(operand) &&
         !is_constant_text(1 - operand);
}

std::vector<Register> dependencies(const Program& program, std::span<const Register> wanted) {
  std::vector<bool> needed(program.size());
  for (const Register reg : wanted) needed[reg] = true;
  for (std::size_t reg = program.size(); reg-- > 0;) {
    if (!needed[reg]) continue;
    for (const Register input : program[reg].inputs()) needed[input] = true;
  }
  std::vector<Register> order;
  for (Register reg = 0; reg < program.size(); ++reg) {
    if (needed[reg]) order.push_back(reg);
  }
  return order;
}

}  // namespace farheap::agents
